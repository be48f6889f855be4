import { test } from 'node:test';
import { joinMeeting, launchChromium, launchFirefox, waitForText, waitForVideo } from '../support/browser.js';
import { createHomeNetwork, deploySite, runShell } from '../support/site.js';

// Runs in a page. The fake camera of Firefox needs less than 200 kbps.
function installDetailedCamera() {
  const getUserMedia = navigator.mediaDevices.getUserMedia.bind(navigator.mediaDevices);
  navigator.mediaDevices.getUserMedia = async (constraints) => {
    if (constraints.audio) return getUserMedia(constraints);
    const canvas = Object.assign(document.createElement('canvas'), { width: 640, height: 360 });
    const context = canvas.getContext('2d');
    setInterval(() => {
      for (let index = 0; index < 30; index++) Object.assign(context, { fillStyle: `hsl(${Math.random() * 360} 60% 50%)` }).fillRect(Math.random() * 640, Math.random() * 360, 32, 18);
    }, 66);
    return canvas.captureStream();
  };
}

test("a publisher's indicator shows an uplink of 200 kbps, and its recovery", async (context) => {
  const homePrefix = await createHomeNetwork(context);
  const site = await deploySite(context);
  const student = await joinMeeting(await launchChromium(context), site.createLink({ id: 'student', role: 'viewer' }));
  for (const [id, launchBrowser] of [['chromium', launchChromium], ['firefox', launchFirefox]]) {
    const teacher = await joinMeeting(await launchBrowser(context, homePrefix), site.createLink({ id, role: 'teacher' }), (page) => page.evaluateOnNewDocument(installDetailedCamera));
    await waitForVideo(student, id, { isExpected: ({ height }) => height === 360 });
    for (const [rate, expectedText] of [['100mbit burst 60000', 'good'], ['200kbit burst 6000', 'poor when sending'], ['100mbit burst 60000', 'good']]) {
      runShell(`tc qdisc replace dev home root tbf rate ${rate} latency 200ms`, homePrefix);
      const startTime = performance.now();
      await waitForText(teacher, '#quality', expectedText);
      context.diagnostic(`${id}: ${expectedText} after ${Math.round(performance.now() - startTime)} ms`);
    }
    await teacher.evaluate(() => session.leave());
  }
});
