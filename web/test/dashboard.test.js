import assert from 'node:assert/strict';
import { mkdtempSync, rmSync, writeFileSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { test } from 'node:test';
import { formatRate } from '../dashboard/format.js';
import { RateMeter } from '../dashboard/series.js';
import { joinMeeting, launchChromium, openPage, waitUntil } from './support/browser.js';
import { startCluster } from './support/cluster.js';
import { createFleetStatus } from './support/fleet_status.js';

// The synthetic viewers pause after their first picture, so that the test fits two cores.
const AUDIENCE_SIZE = 300;
const ASSEMBLY = `
name: assembly
duration_s: 600
cluster: {zones: [{name: local, role: home, forwarder_count: 2, origin_share: 1}]}
media: {audio_kbps: 0}
meeting_groups:
- {name: assembly, meeting_count: 1, size: [${AUDIENCE_SIZE}, ${AUDIENCE_SIZE}, ${AUDIENCE_SIZE}], declared_size: ${AUDIENCE_SIZE}, publisher_share: 0,
   media_mode: first_frame, layout_shares: {speaker_only: 1}, arrival_cdf: [[0, 0], [6, 1]]}
`;

function waitForText(page, selector, pattern) {
  let text = '';
  return waitUntil(`${selector} matches ${pattern}`, async () => {
    text = await page.$$eval(selector, (elements) => elements.map((element) => element.innerText).join('\n'));
    return pattern.exec(text);
  }).catch((error) => Promise.reject(new Error(`${error.message}; the last text was ${JSON.stringify(text)}`)));
}

async function mockResponses(page, bodies) {
  await page.setRequestInterception(true);
  page.on('request', (request) => {
    const body = bodies[new URL(request.url()).pathname];
    return body ? request.respond({ body: JSON.stringify(body) }) : request.continue();
  });
}

test('the join rate spans several polls and restarts with a new leader', () => {
  const meter = new RateMeter();
  const rates = [0, 0, 600, 600, 600, 600].map((count, second) => meter.measureRate(1000 * second, count, 1));
  assert.deepEqual(rates, [null, 0, 300, 200, 200, 0]);
  assert.equal(meter.measureRate(6000, 5, 2), null);
  assert.deepEqual([0, 950, 1309, 4.5e9].map(formatRate), ['0 kbit/s', '950 kbit/s', '1.31 Mbit/s', '4.5 Tbit/s']);
});

test('the dashboard shows a browser in an assembly of synthetic viewers', async (context) => {
  const cluster = await startCluster(context);
  const browser = await launchChromium(context);
  const dashboard = await openPage(browser, cluster.dashboard_link);
  await waitForText(dashboard, '#connection', /Live/);
  let forwarderName = '';

  await context.test('members, joins and zones follow the arrivals', async () => {
    const directory = mkdtempSync(join(tmpdir(), 'galemeet-assembly-'));
    writeFileSync(join(directory, 'assembly.yaml'), ASSEMBLY);
    const gatewayFlags = cluster.gateway_urls.flatMap((url) => ['--gateway', `local=${url}`]);
    cluster.startCommand('generate-load', join(directory, 'assembly.yaml'), '--history', join(directory, 'history'), ...gatewayFlags);
    context.after(() => rmSync(directory, { recursive: true, force: true }));
    await waitForText(dashboard, '#members', new RegExp(`${AUDIENCE_SIZE}\\s+in 1 meeting`));
    await waitForText(dashboard, '#joins', /peak [1-9]/);
    await waitForText(dashboard, '.zone', new RegExp(`local\\s+home\\s+running[^]*${AUDIENCE_SIZE} members.*2 forwarders · 2 gateways`));
    await waitForText(dashboard, '#providers-message', /No provider network is congested/);
  });

  await context.test("a browser's link and layers are shown", async () => {
    await dashboard.focus('#meeting-id');
    const meeting = await (await dashboard.waitForSelector('#meeting-options option')).evaluate((option) => option.value);
    await joinMeeting(browser, cluster.createLink({ meeting, id: 'visitor', role: 'viewer', name: '<b>Visitor</b>' }));
    await waitForText(dashboard, '#members', new RegExp(`${AUDIENCE_SIZE + 1}\\s+in 1 meeting`));
    await dashboard.type('#meeting-id', meeting);
    await dashboard.type('#participant-id', 'visitor');
    await dashboard.waitForSelector('#participant-options option[value="visitor"]');
    [, forwarderName] = await waitForText(dashboard, '#inspector-message', /^<b>Visitor<\/b> \(viewer\): signaling through .*, media connected to (\S+)\./);
    await waitForText(dashboard, '#tiles', /p0, camera\s+\d \(\w+\)\s+\d \(\w+\)/);
    await waitForText(dashboard, '#estimate .value', /^[1-9].*bit\/s/);
    await waitForText(dashboard, '#egress .value', /^[1-9].*bit\/s/);
  });

  await context.test('a failover is listed, and the browser is shown on the other forwarder', async () => {
    process.kill(cluster.processes.find(({ name }) => name === forwarderName).pid, 'SIGKILL');
    await waitForText(dashboard, '#events', new RegExp(`Failover of ${forwarderName}: 1 meeting, \\d+ member`));
    await waitForText(dashboard, '#inspector-message', new RegExp(`media connected to (?!${forwarderName})`));
  });

  await context.test('an ended meeting is not counted, and a forwarder shows its version', async () => {
    const teacher = await joinMeeting(browser, cluster.createLink({ id: 'teacher', role: 'teacher' }));
    await waitForText(dashboard, '#members', /in 2 meetings/);
    cluster.runCommand('meeting', 'moderate', 'biology', 'end');
    await waitForText(dashboard, '#members', /in 1 meeting/);
    await teacher.close();
    await dashboard.locator('.zone svg').hover();
    const { x, y, height } = await (await dashboard.$('.zone svg')).boundingBox();
    await dashboard.mouse.move(x + 2, y + height / 2);
    await waitForText(dashboard, '.zone .detail', /version (?!undefined)\S/);
  });

  await context.test('a meeting token is refused, and an API token can be entered', async () => {
    const page = await openPage(browser, `${cluster.gateway_urls[0]}/dashboard.html#token=${cluster.createToken({ id: 'student' })}`);
    await waitForText(page, '#connection', /Token refused/);
    assert.equal(await page.$eval('#fleet', (fleet) => fleet.hidden), true);
    await page.type('#token', cluster.runCommand('token', '--api', 'operator'));
    await Promise.all([page.waitForSelector('#fleet', { visible: true }), page.keyboard.press('Enter')]);
  });

  await context.test('a truncated token is refused with its remedy', async () => {
    await waitForText(await openPage(browser, cluster.dashboard_link.slice(0, -60)), '#connection', /Token refused: token is malformed; copy all of it$/);
  });

  await context.test('a token without the scope is refused, with the least scope that suffices', async () => {
    const page = await openPage(browser, `${cluster.gateway_urls[0]}/dashboard.html#token=${cluster.runCommand('token', '--api', 'portal', '--scope', 'meetings')}`);
    await waitForText(page, '#connection', /Token refused.*--scope read/);
    await page.waitForSelector('#sign-in', { visible: true });
  });

  await context.test('a screen is not shown as degraded', async () => {
    const participant = { id: 'viewer', role: 'viewer', estimate_kbps: 3000, tiles: [{ participant_id: 'teacher', kind: 'screen', requested_layer: 2, forwarded_layer: 0 }] };
    const page = await openPage(browser, cluster.dashboard_link, (newPage) => mockResponses(newPage, { '/v1/meetings/biology/participants/viewer': participant }));
    await page.locator('#meeting-id').fill('biology');
    await page.type('#participant-id', 'viewer');
    await waitForText(page, '#tiles', /teacher, screen\s+full.*\s+full/);
  });

  await context.test('2,400 forwarders, an overflow zone and provider groups add few elements', async () => {
    const bodies = {
      '/v1/status': { ...createFleetStatus(), shards: [{ number: 1, state: 'unavailable', meeting_count: 40, member_count: 1200 }] },
      '/v1/provider-groups': { groups: [{ name: 'AS64500', congested_viewer_count: 120, limited_viewer_count: 9800, fair_share_kbps: 380 }] },
    };
    const page = await openPage(browser, cluster.dashboard_link, (newPage) => mockResponses(newPage, bodies));
    await waitForText(page, '#load', /on 2,400 forwarders/);
    await waitForText(page, '.zone', /overflow-1\s+overflow\s+starting/);
    await waitForText(page, '#providers', /AS64500\s+120\s+9,800\s+380 kbit\/s/);
    await waitForText(page, '#shards', /1\s+40\s+1,200\s+unavailable/);
    await waitForText(page, '#busiest tr:first-child', /^zone-1-forwarder-7\s.*99%/);
    assert.ok((await page.$$('*')).length < 500);
    await page.hover('.zone svg');
    await waitForText(page, '.zone .detail', /zone-1-forwarder-20\d \(active\)/);
  });

  await context.test('the page says when it is not live', async () => {
    await cluster.stop();
    await waitForText(dashboard, '#connection', /Not live/);
  });
});
