import { test } from 'node:test';
import { launchChromium, openPage, waitForText } from './support/browser.js';
import { startCluster } from './support/cluster.js';

// Holds every request for a device until answerPrompt(isAllowed) is called in the page.
function holdPermissionPrompt() {
  const { promise: answer, resolve } = Promise.withResolvers();
  const getUserMedia = navigator.mediaDevices.getUserMedia.bind(navigator.mediaDevices);
  globalThis.answerPrompt = resolve;
  navigator.mediaDevices.getUserMedia = async (constraints) => {
    if (await answer) return getUserMedia(constraints);
    throw new DOMException('Permission denied', 'NotAllowedError');
  };
}

test('the meeting page handles late and denied permissions, and wrong links', async (context) => {
  const cluster = await startCluster(context);
  const browser = await launchChromium(context);
  const joinAndAnswerPrompt = async (id, isAllowed) => {
    const page = await openPage(browser, cluster.createLink({ id, role: 'teacher' }), (newPage) => newPage.evaluateOnNewDocument(holdPermissionPrompt));
    await page.locator('#join').click();
    await page.waitForFunction(() => globalThis.session?.state === 'joined');
    await page.evaluate((isAllowed) => globalThis.answerPrompt(isAllowed), isAllowed);
    return page;
  };

  await context.test('devices that are allowed after the join are published', async () => {
    const page = await joinAndAnswerPrompt('late', true);
    await page.waitForFunction(() => session.self.microphone && session.self.camera);
    await page.close();
  });

  await context.test('a denied permission names its remedy, and the participant stays', async () => {
    const page = await joinAndAnswerPrompt('denied', false);
    await page.waitForFunction(() => document.querySelector('#notice').textContent.includes('site settings') && session.state === 'joined');
  });

  await context.test('a link without a meeting token is explained', async () => {
    for (const token of ['', 'truncated', cluster.runCommand('token', '--api', 'portal')]) {
      const page = await openPage(browser, `${cluster.gateway_urls[0]}/#token=${token}`);
      await waitForText(page, '#ended-reason', 'complete meeting link');
    }
  });
});
