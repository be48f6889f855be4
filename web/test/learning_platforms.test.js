import assert from 'node:assert/strict';
import { createPublicKey, verify } from 'node:crypto';
import { test } from 'node:test';
import bigBlueButton from 'bigbluebutton-js';
import { joinMeeting, launchChromium, openPage, waitForVideo, waitUntil } from './support/browser.js';
import { startCluster } from './support/cluster.js';
import { DEEP_LINKING_PREFIX, startLTIPlatform } from './support/lti_platform.js';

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

async function submitFrameForm(page) {
  const frame = await page.waitForFrame((candidate) => candidate.url().includes('/lti/'));
  await (await frame.waitForSelector('button')).evaluate((button) => setTimeout(() => button.click()));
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

  const platform = await startLTIPlatform(context, settings);
  registerSchool(...platform.flags);
  await waitUntil('the gateway knows the platform', async () => (await fetch(`${settings.lti_login_url}?iss=${platform.issuer}`, { redirect: 'manual' })).status === 303);

  await context.test('through LTI and an OpenID provider', async () => {
    const teacher = await launchMeeting(browser, `${platform.issuer}/course/teacher`);
    const student = await launchMeeting(browser, `${platform.issuer}/course/student`);
    assert.deepEqual(await describeSelf(teacher), ['school-1.teacher', 'teacher', 'The teacher']);
    assert.deepEqual(await describeSelf(student), ['school-1.student', 'student', 'The student']);
    await waitForVideo(student, 'school-1.teacher');
    await student.reload();
    await student.waitForFunction(() => globalThis.session?.state === 'joined');
    await Promise.all([teacher.close(), student.close()]);
  });

  await context.test('in a new window if the launch is in a frame', async () => {
    const page = await openPage(browser, `${platform.issuer}/frame/student`);
    await submitFrameForm(page);
    const target = await waitUntil('the window has the meeting page', () => page.browserContext().targets().find((candidate) => candidate.url() === `${cluster.gateway_urls[0]}/`));
    await (await target.page()).waitForSelector('#join', { visible: true, timeout: 0 });
    const frame = page.frames().find((candidate) => candidate.url().includes('/lti/'));
    assert.match(await frame.$eval('form', (form) => form.innerText), /reload this page/);
    assert.equal(await frame.$('button'), null);
  });

  await context.test('from a link that deep linking has added', async () => {
    await submitFrameForm(await openPage(browser, `${platform.issuer}/frame/author`));
    const [header, payload, signature] = (await waitUntil('the platform has the response', () => platform.deepLinkingResponses[0])).split('.');
    const decodePart = (part) => JSON.parse(Buffer.from(part, 'base64url'));
    const { keys } = await (await fetch(settings.lti_key_set_url)).json();
    const publicKey = createPublicKey({ key: keys.find(({ kid }) => kid === decodePart(header).kid), format: 'jwk' });
    assert.ok(verify('sha256', Buffer.from(`${header}.${payload}`), publicKey, Buffer.from(signature, 'base64url')));
    const claims = decodePart(payload);
    assert.deepEqual([claims.iss, claims.aud, claims[`${DEEP_LINKING_PREFIX}data`]], ['galemeet', platform.issuer, 'opaque']);
    assert.deepEqual(claims[`${DEEP_LINKING_PREFIX}content_items`].map(({ type, url }) => [type, url]), [['ltiResourceLink', settings.lti_launch_url]]);
  });
});
