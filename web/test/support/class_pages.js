import { joinMeeting, launchChromium } from './browser.js';
import { startCluster } from './cluster.js';
import { installDevices, installSlide } from './devices.js';
import { installSignalingFaults, joinWithoutMedia } from './members.js';

export const waitForJoin = (page) => page.waitForFunction(() => globalThis.session?.state === 'joined' && !document.querySelector('#meeting.outside'), { polling: 50 });
export const getText = (page, selector) => page.$eval(selector, (element) => element.textContent);
export const getValue = (page, selector) => page.$eval(selector, (element) => element.value);
export const moderate = (page, action, parameters) => page.evaluate((action, parameters) => session.moderate(action, parameters), action, parameters);

export async function reloadPage(page) {
  await page.reload();
  await waitForJoin(page);
}

// Starts a cluster and a browser. Each subtest of testClass has a meeting of its own, whose pages close with it.
export async function startClassPages(context, clusterArguments) {
  const [cluster, browser] = await Promise.all([startCluster(context, clusterArguments), launchChromium(context, [], 5)]);
  let meetingCount = 0;
  const testClass = (name, runTest) => context.test(name, (subtest) => {
    const meeting = `class-${++meetingCount}`;
    const joinAs = async (id, { role = id.startsWith('teacher') ? 'teacher' : 'student', preparePage, waitForState = waitForJoin, ...claims } = {}) => {
      const page = await joinMeeting(browser, cluster.createLink({ meeting, id, role, ...claims }), (page) => Promise.all([
        page.evaluateOnNewDocument(installSignalingFaults), page.evaluateOnNewDocument(installDevices, {}), page.evaluateOnNewDocument(installSlide), preparePage?.(page),
      ]));
      subtest.after(() => page.browserContext().close());
      await waitForState(page);
      return page;
    };
    const addMembers = async (page, ids, claims) => {
      await page.evaluate(joinWithoutMedia, ids.map((id) => cluster.createToken({ meeting, id, ...claims })));
      await page.waitForFunction((ids) => ids.every((id) => session.members.some((member) => member.id === id)), { polling: 50 }, ids);
    };
    return runTest({ meeting, joinAs, addMembers });
  });
  return { cluster, browser, testClass };
}
