import { test } from 'node:test';
import { getForwarderCandidate, getLocalCandidate, joinMeeting, launchChromium, launchFirefox, waitForVideo, waitUntil } from '../support/browser.js';
import { waitForOtherForwarder } from '../support/rehoming.js';
import { createHomeNetwork, deploySite, runShell } from '../support/site.js';

const FRAME_RATE = 10;

test('a class and a single member recover if their forwarder receives nothing from them', async (context) => {
  const homePrefix = await createHomeNetwork(context);
  const site = await deploySite(context);
  const chromium = await launchChromium(context, homePrefix, FRAME_RATE);
  const teacher = await joinMeeting(chromium, site.createLink({ id: 'teacher', role: 'teacher' }));
  const viewers = {
    chromium: await joinMeeting(chromium, site.createLink({ id: 'chromium', role: 'viewer' })),
    firefox: await joinMeeting(await launchFirefox(context, homePrefix), site.createLink({ id: 'firefox', role: 'viewer' })),
  };
  const waitForViewers = () => Promise.all(Object.values(viewers).map((page) => waitForVideo(page, 'teacher')));
  const dropPackets = async (name, condition, waitForNewPath) => {
    await waitForViewers();
    const startTime = performance.now();
    runShell(`nft add rule ip fault input iifname site ${condition} drop`);
    await waitForNewPath();
    context.diagnostic(`${name}: a new path after ${Math.round(performance.now() - startTime)} ms`);
    await waitForViewers();
  };
  runShell(`nft 'add table ip fault; add chain ip fault input { type filter hook input priority 0; }'`);

  for (const [id, page] of Object.entries(viewers)) {
    await waitForViewers();
    const { port } = await getLocalCandidate(page);
    await dropPackets(id, `udp sport ${port}`, () => waitUntil(`${id} has another port`, async () => ![port, undefined].includes((await getLocalCandidate(page))?.port)));
  }
  const { address } = await getForwarderCandidate(teacher);
  await dropPackets('the class', `ip daddr ${address}`, () => Promise.all([teacher, ...Object.values(viewers)].map((page) => waitForOtherForwarder(page, address))));
});
