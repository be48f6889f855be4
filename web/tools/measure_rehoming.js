// Repeats a fault in a lesson, and prints the longest gap that each viewing browser saw.
// It needs an empty network namespace:
//
//   unshare --map-root-user --net node tools/measure_rehoming.js [--fault kill|drain|binding|address] [--count 20] [--path udp|nat|tcp] [--teacher chromium]

import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { parseArgs } from 'node:util';
import { getForwarderCandidate, joinMeeting, launchChromium, launchFirefox, waitForVideo } from '../test/support/browser.js';
import { getConnectionCount, recordConnections, recordFrames, summarizeFrames, waitForOtherForwarder } from '../test/support/rehoming.js';
import { createHomeNetwork, deploySite, runShell } from '../test/support/site.js';

const { values: options } = parseArgs({
  options: {
    fault: { type: 'string', default: 'kill' },
    count: { type: 'string', default: '20' },
    path: { type: 'string', default: 'udp' },
    teacher: { type: 'string', default: 'chromium' },
  },
});
const LAUNCHERS = { chromium: launchChromium, firefox: launchFirefox };

// Each forwarder then sees another source port of a client.
const NAT_RULES = `add table ip nat
  add chain ip nat postrouting { type nat hook postrouting priority 100; }
  add rule ip nat postrouting udp dport 10000-10099 masquerade fully-random`;

// As a NAT does that loses its bindings or its public address.
function dropExistingFlows(mark) {
  runShell(`nft 'add table ip flows
    add chain ip flows input { type filter hook input priority 0; }
    flush chain ip flows input
    add rule ip flows input udp dport 10000-10099 ct state new ct mark set ${mark}
    add rule ip flows input udp dport 10000-10099 ct mark != ${mark} drop
    add chain ip flows output { type filter hook output priority 0; }
    flush chain ip flows output
    add rule ip flows output udp sport 10000-10099 ct mark != ${mark} drop'`);
}

async function preparePage(page) {
  await recordConnections(page);
  if (options.path !== 'tcp') return;
  await page.evaluateOnNewDocument(() => {
    const { setRemoteDescription } = RTCPeerConnection.prototype;
    RTCPeerConnection.prototype.setRemoteDescription = function ({ type, sdp }) {
      return setRemoteDescription.call(this, { type, sdp: sdp.replaceAll(/^a=candidate:\S+ 1 udp .*\r\n/gm, '') });
    };
  });
}

test('re-homing', async (context) => {
  const homePrefix = await createHomeNetwork(context);
  // Firefox runs in the site's namespace.
  if (options.path === 'nat') for (const prefix of [homePrefix, []]) runShell(`nft '${NAT_RULES}'`, prefix);
  if (options.fault === 'binding') dropExistingFlows(0);
  const site = await deploySite(context, { nodeLease: '400ms' });
  const join = async (browser, claims, prefix) => joinMeeting(await LAUNCHERS[browser](context, prefix), site.createLink(claims), preparePage);
  const teacher = await join(options.teacher, { id: 'teacher', role: 'teacher' }, options.fault === 'address' ? [] : homePrefix);
  const viewers = await Promise.all(Object.keys(LAUNCHERS).map(async (id) => ({ id, page: await join(id, { id, role: 'viewer' }, homePrefix), results: [] })));
  await sleep(5000);

  for (let round = 0; round < Number(options.count); round++) {
    await Promise.all(viewers.map(({ page }) => waitForVideo(page, 'teacher').then(() => recordFrames(page, 'teacher'))));
    await sleep(300 + 250 * Math.random());
    const { address } = await getForwarderCandidate(teacher);
    const isMove = ['kill', 'drain'].includes(options.fault);
    if (isMove) site.killForwarder(address, options.fault === 'kill' ? 'SIGKILL' : 'SIGTERM');
    else if (options.fault === 'binding') dropExistingFlows(round + 1);
    else runShell(`ip address del 192.0.2.${100 + round}/24 dev home; ip address add 192.0.2.${101 + round}/24 dev home; ip route add default dev home`, homePrefix);
    await Promise.all(viewers.map(async ({ page, results }) => {
      await (isMove ? waitForOtherForwarder(page, address) : sleep(2000));
      results.push(await summarizeFrames(page, 2000));
    }));
    if (isMove) await site.restartForwarder(address);
  }
  for (const { id, page, results } of viewers) {
    await waitForVideo(page, 'teacher');
    const gapsMs = results.map(({ longestGapMs }) => longestGapMs).sort((first, second) => first - second);
    console.log(`${id}: longest gaps ${gapsMs.join(' ')} ms; heights ${results.map((result) => `${result.initialHeight}>${result.lowestHeight}`).join(' ')}; ${await getConnectionCount(page)} connections; ${(await getForwarderCandidate(page)).protocol}`);
  }
});
