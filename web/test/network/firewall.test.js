import { test } from 'node:test';
import { launchChromium } from '../support/browser.js';
import { LESSON_FRAME_RATE, runLesson } from '../support/lesson.js';
import { createHomeNetwork, deploySite, runShell } from '../support/site.js';

test('a whole lesson with only TCP port 443 open, and the forwarders behind NAT', async (context) => {
  const homePrefix = await createHomeNetwork(context);
  runShell(
    `nft 'add table inet firewall
      add chain inet firewall output { type filter hook output priority 0; policy drop; }
      add rule inet firewall output tcp dport 443 accept'`,
    homePrefix,
  );
  runShell(`nft 'add table ip nat
    add chain ip nat prerouting { type nat hook prerouting priority -100; }
    add rule ip nat prerouting dnat to ip daddr map { 198.51.100.3 : 192.0.2.3, 198.51.100.4 : 192.0.2.4 }'`);
  const site = await deploySite(context, { publicAddresses: ['198.51.100.3', '198.51.100.4'] });
  await runLesson(context, site, await launchChromium(context, homePrefix, LESSON_FRAME_RATE), 'tcp');
});
