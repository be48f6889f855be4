import assert from 'node:assert/strict';
import { test } from 'node:test';
import bigBlueButton from 'bigbluebutton-js';
import { joinMeeting, launchChromium, waitForVideo, waitUntil } from './support/browser.js';
import { startCluster } from './support/cluster.js';

const FRAME_RATE = 8;

// Returns the page once it has joined. It fails if any URL has had the meeting token.
async function launchMeeting(browser, link) {
  const visitedURLs = [];
  const page = await joinMeeting(browser, link, (page) => {
    for (const eventName of ['request', 'framenavigated']) page.on(eventName, (target) => visitedURLs.push(target.url()));
  });
  await page.waitForFunction(() => globalThis.session?.state === 'joined');
  const token = await page.$eval('meta[name="galemeet-token"]', (element) => element.content);
  assert.deepEqual(visitedURLs.filter((url) => url.includes(token)), []);
  assert.equal(page.url(), `${new URL(page.url()).origin}/`);
  return page;
}

const describeSelf = (page) => page.evaluate(() => [session.self.id, session.self.role, session.self.name]);

test('a learning platform brings a teacher and a student into one lesson', async (context) => {
  const cluster = await startCluster(context);
  const browser = await launchChromium(context, [], FRAME_RATE);
  const registerSchool = (...flags) => JSON.parse(cluster.runCommand('school', 'register', 'school-1', '--link', cluster.gateway_urls[0], '--json', ...flags));
  const settings = registerSchool();

  await context.test('through a BigBlueButton client library', async () => {
    const { administration, monitoring } = bigBlueButton.api(settings.bigbluebutton_url, settings.secret);
    const { createTime } = await waitUntil('the gateway knows the school', async () => {
      const response = await bigBlueButton.http(administration.create('Mechanics', 'physics[0]', { attendeePW: 'ap', moderatorPW: 'mp' }));
      return response.returncode === 'SUCCESS' && response;
    });
    const teacher = await launchMeeting(browser, administration.join("The class's teacher", 'physics[0]', 'mp', { userID: 't1', createTime }));
    const student = await launchMeeting(browser, administration.join('Élève <1>', 'physics[0]', 'ap', { userID: 's1', createTime }));
    assert.deepEqual(await describeSelf(teacher), ['school-1.t1', 'teacher', "The class's teacher"]);
    assert.deepEqual(await describeSelf(student), ['school-1.s1', 'student', 'Élève <1>']);
    await waitForVideo(student, 'school-1.t1');
    const { meetings } = await bigBlueButton.http(monitoring.getMeetings());
    assert.deepEqual(meetings.map((meeting) => [meeting.meetingName, meeting.participantCount]), [['Mechanics', 2]]);
    assert.equal((await bigBlueButton.http(administration.end('physics[0]', 'mp'))).returncode, 'SUCCESS');
    await student.waitForFunction(() => session.state !== 'joined');
  });
});
