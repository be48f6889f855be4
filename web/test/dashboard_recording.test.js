import assert from 'node:assert/strict';
import { test } from 'node:test';
import { joinMeeting, launchChromium, waitUntil } from './support/browser.js';
import { moderate, waitForJoin } from './support/class_pages.js';
import { startCluster } from './support/cluster.js';

test("a recorded lesson's counts omit the recorder, and its playback has the schedule's title", async (context) => {
  const [cluster, browser] = await Promise.all([startCluster(context, ['--recorders', '1']), launchChromium(context, [], 5)]);
  const [gatewayURL] = cluster.gateway_urls;
  cluster.runCommand('meeting', 'schedule', 'biology', '--size', '5', '--zone', 'local', '--title', 'Cells', '--start', new Date().toISOString().replace(/\.\d+/, ''));
  const teacher = await joinMeeting(browser, cluster.createLink({ id: 'teacher', role: 'teacher' }));
  await waitForJoin(teacher);
  await moderate(teacher, 'start_recording', { scope: 'teachers' });
  const findRecording = (state) => JSON.parse(cluster.runCommand('recording', 'list', '--json')).find((recording) => recording.state === state);
  await waitUntil('the recorder captures the lesson', () => findRecording('recording'));

  await context.test('the status that the dashboard shows', async () => {
    // The reports that have this member have the recorder too.
    await waitForJoin(await joinMeeting(browser, cluster.createLink({ id: 'viewer', role: 'viewer' })));
    const headers = { authorization: `Bearer ${cluster.runCommand('token', '--api', 'operator', '--scope', 'read')}` };
    const forwarderNames = cluster.processes.filter(({ role }) => role === 'forwarder').map(({ name }) => name);
    const readCounts = async () => {
      const { nodes, join_count: joinCount } = await (await fetch(`${gatewayURL}/v1/status`, { headers })).json();
      return [nodes.filter(({ node }) => forwarderNames.includes(node.name)).reduce((sum, { member_count: memberCount }) => sum + memberCount, 0), Number(joinCount)];
    };
    await waitUntil('the status has both members', async () => (await readCounts())[0] >= 2);
    await moderate(teacher, 'remove', { participantID: 'viewer' });
    await waitUntil('the forwarders have only the teacher', async () => (await readCounts())[0] === 1);
    // The leader does not count the joins of a gateway's first report.
    const [, joinCount] = await readCounts();
    assert.ok(joinCount <= 2, `join_count is ${joinCount}`);
  });

  await context.test("the playback's manifest", async () => {
    await moderate(teacher, 'stop_recording');
    const { id } = await waitUntil('the recording is ready', () => findRecording('ready'));
    const baseURL = cluster.runCommand('recording', 'share', id, '--link', gatewayURL).replace('playback.html#token=', 'playback/');
    assert.equal((await (await fetch(`${baseURL}/manifest.json`)).json()).title, 'Cells');
  });
});
