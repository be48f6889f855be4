import assert from 'node:assert/strict';
import { test } from 'node:test';
import { getForwarderCandidate, getStatistics, getTileState, joinMeeting, launchChromium, waitForText, waitForVideo, waitUntil } from './support/browser.js';
import { startCluster } from './support/cluster.js';
import { LimitedLink } from './support/limited_link.js';

test('two Chromium pages decode each other, follow a limited link and survive their forwarder', async (context) => {
  const cluster = await startCluster(context);
  const browser = await launchChromium(context);
  const link = new LimitedLink(context);
  const teacher = await joinMeeting(browser, cluster.createLink({ id: 'teacher', role: 'teacher' }));
  const student = await joinMeeting(browser, cluster.createLink({ id: 'student' }), (page) => link.attach(page));

  await context.test('both decode the top layer and hear audio', async () => {
    await waitForVideo(student, 'teacher', { isExpected: ({ height }) => height === 720 });
    await waitForVideo(teacher, 'student', { isExpected: ({ height }) => height === 720 });
    for (const page of [teacher, student]) {
      await waitUntil('audio is decoded', async () => (await getStatistics(page, 'inbound-rtp')).some((entry) => entry.totalAudioEnergy > 0));
    }
    const sentVideo = (await getStatistics(teacher, 'outbound-rtp')).find((entry) => entry.framesEncoded > 0);
    assert.equal(sentVideo.scalabilityMode, 'L3T1');
  });

  await context.test('a limited link gets the base layer, and a restored link the top layer', async () => {
    link.downlinkKbps = 300;
    await waitForVideo(student, 'teacher', { isExpected: ({ height }) => height === 180 });
    link.downlinkKbps = Infinity;
    await waitForVideo(student, 'teacher', { isExpected: ({ height }) => height === 720 });
  });

  await context.test('a link below the base layer shows that the video is paused, until it recovers', async () => {
    const placeholder = '.tile[data-member-id="teacher"] .suspended';
    link.downlinkKbps = 120;
    await student.waitForSelector(placeholder, { visible: true });
    await waitForText(student, '#quality', 'poor');
    link.downlinkKbps = Infinity;
    await student.waitForSelector(placeholder, { hidden: true });
    await waitForVideo(student, 'teacher');
  });

  await context.test('video resumes on the same connection after the path is lost', async () => {
    const { trackID: oldTrackID } = await getTileState(student, 'teacher');
    const { port } = await getForwarderCandidate(student);
    link.closePaths();
    await waitUntil('the student has another path', async () => ![port, undefined].includes((await getForwarderCandidate(student))?.port));
    await waitForVideo(student, 'teacher', { isExpected: ({ trackID }) => trackID === oldTrackID });
    await waitForVideo(teacher, 'student');
  });

  await context.test('video resumes on another forwarder after a kill', async () => {
    const oldAddress = link.forwarderAddress;
    cluster.killForwarder(oldAddress);
    await waitUntil('the student has another forwarder', () => link.forwarderAddress !== oldAddress);
    await waitForVideo(student, 'teacher');
    await waitForVideo(teacher, 'student');
  });
});
