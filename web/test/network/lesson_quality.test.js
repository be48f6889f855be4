import assert from 'node:assert/strict';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { checkAccessibility } from '../support/axe.js';
import { getForwarderCandidate, joinMeeting, launchChromium, openPage, waitForVideo, waitUntil } from '../support/browser.js';
import { LimitedLink } from '../support/limited_link.js';
import { CONTROLLER_ADDRESS, createHomeNetwork, deploySite, FORWARDER_ADDRESSES, runShell } from '../support/site.js';

// An overloaded test machine really has these impairments. They name no link and no server.
const MACHINE_LOAD_PATTERN = /^The CPU of|^Video froze without/;

async function startLesson(site, meeting, teacherBrowser, studentBrowser, linksByStudent) {
  const createLink = (name, role) => site.createLink({ meeting, id: name.toLowerCase(), name, role });
  const pages = [await joinMeeting(teacherBrowser, createLink('Teacher', 'teacher'))];
  for (const [name, link] of Object.entries(linksByStudent)) {
    pages.push(await joinMeeting(studentBrowser, createLink(name, 'viewer'), (page) => link?.attach(page)));
    await waitForVideo(pages.at(-1), 'teacher');
  }
  const waitForReport = (isExpected) => waitUntil(`the report of ${meeting} satisfies ${isExpected}`, async () => {
    await sleep(1000);
    return isExpected(await site.readReport(meeting, await pages[0].evaluate(() => session.lessonID)));
  });
  const endLesson = async () => {
    const endUnixMs = Date.now();
    for (const page of pages.toReversed()) await page.evaluate(() => session.leave());
    const isComplete = ({ periods }) => periods.some((period) => period.start_unix_ms + period.duration_ms > endUnixMs - 5000);
    await waitForReport(({ sessions }) => sessions.filter(isComplete).length === pages.length);
    for (const page of pages) await page.close();
  };
  return { pages, waitForReport, endLesson };
}

async function findCauses(dashboard, meeting, expectedSessionCount) {
  await dashboard.locator('#lesson-meeting').fill(meeting.slice(0, 2));
  await dashboard.click('#lesson-search button');
  await dashboard.waitForFunction(() => document.querySelector('#lesson-message').textContent.includes('must end before a separator'));
  await dashboard.locator('#lesson-meeting').fill(meeting);
  await dashboard.click('#lesson-search button');
  await dashboard.waitForSelector('#lesson-report', { visible: true });
  assert.match(await dashboard.$eval('#lesson-selection', (select) => select.value), new RegExp(`to [\\d:]+, ${meeting}, ${expectedSessionCount} participants`));
  assert.equal((await dashboard.$$('#sessions path.reserved[d^="M"]')).length, expectedSessionCount);
  await checkAccessibility(dashboard);
  if (process.env.GALEMEET_TEST_SCREENSHOTS) await (await dashboard.$('#lessons')).screenshot({ path: `${process.env.GALEMEET_TEST_SCREENSHOTS}/${meeting}.png` });
  const causes = await dashboard.$$eval('#causes td:first-child', (cells) => cells.map((cell) => cell.textContent));
  return causes.filter((cause) => !MACHINE_LOAD_PATTERN.test(cause)).join('\n');
}

test("the dashboard names the cause of a past lesson's impairment", async (context) => {
  const homePrefix = await createHomeNetwork(context);
  const site = await deploySite(context);
  const [homeBrowser, siteBrowser] = [await launchChromium(context, homePrefix, 15), await launchChromium(context, [], 15)];
  const token = site.runCommand('token', '--api', 'dashboard', '--scope', 'read');
  const dashboard = await openPage(siteBrowser, `${site.gatewayURL}/dashboard.html#token=${token}`);
  // A synchronous command would stall the relay of LimitedLink.
  site.readReport = (meeting, lessonID) => dashboard.evaluate(
    async (path, token) => ({ causes: [], sessions: [], ...(await (await fetch(path, { headers: { Authorization: `Bearer ${token}` } })).json()) }),
    `/v1/meetings/${meeting}/quality?lesson_id=${lessonID}`, token,
  );

  await context.test("a teacher's throttled uplink, and no link of a simultaneous clean lesson", async () => {
    const clean = await startLesson(site, 'clean', siteBrowser, siteBrowser, { Wired: null });
    const throttled = await startLesson(site, 'throttled', homeBrowser, siteBrowser, { Wired: null });
    runShell('tc qdisc replace dev home root tbf rate 200kbit burst 6000 latency 200ms', homePrefix);
    await throttled.waitForReport(({ causes }) => causes.some(({ kind }) => kind === 'uplink'));
    runShell('tc qdisc delete dev home root', homePrefix);
    await Promise.all([clean.endLesson(), throttled.endLesson()]);
    assert.match(await findCauses(dashboard, 'throttled', 2), /^The uplink of Teacher \(teacher\) carried \d+% of the required rate.*$/);
    assert.equal(await findCauses(dashboard, 'clean', 2), '');
    assert.match(site.runCommand('quality', 'throttled'), /The uplink of Teacher/);
  });

  await context.test("one student's lossy downlink", async (subtest) => {
    const link = new LimitedLink(subtest, { address: CONTROLLER_ADDRESS, roundTripMs: 40 });
    const lesson = await startLesson(site, 'lossy', homeBrowser, siteBrowser, { Wired: null, Wireless: link });
    link.downlinkLoss.share = 0.1;
    await lesson.waitForReport(({ causes }) => causes.some(({ kind }) => kind === 'downlink'));
    await lesson.endLesson();
    assert.match(await findCauses(dashboard, 'lossy', 3), /^The downlink of Wireless \(viewer\) .*lost \d+% of the packets\.$/);
  });

  await context.test('a killed forwarder', async () => {
    const lesson = await startLesson(site, 'killed', homeBrowser, siteBrowser, { Wired: null });
    const student = lesson.pages[1];
    const { address } = await getForwarderCandidate(student);
    site.killForwarder(address);
    await waitUntil('the student has another forwarder', async () => ((await getForwarderCandidate(student))?.address ?? address) !== address);
    await waitForVideo(student, 'teacher');
    await lesson.endLesson();
    await dashboard.setViewport({ width: 390, height: 800 });
    assert.equal(await findCauses(dashboard, 'killed', 2), `Forwarder forwarder-${FORWARDER_ADDRESSES.indexOf(address) + 1} failed.`);
    assert.ok(await dashboard.evaluate(() => document.documentElement.scrollWidth <= innerWidth), 'the page scrolls horizontally');
  });
});
