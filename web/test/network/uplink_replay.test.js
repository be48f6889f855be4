import assert from 'node:assert/strict';
import { execFile } from 'node:child_process';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { promisify } from 'node:util';
import { launchChromium, launchFirefox, waitUntil } from '../support/browser.js';
import { callFixture, openClientPage } from '../support/client_page.js';
import { BINARY } from '../support/cluster.js';
import { imitateSafari } from '../support/imitations.js';
import { LimitedLink } from '../support/limited_link.js';
import { listClockSteps, recordCaptureTimes } from '../support/rehoming.js';
import { CONTROLLER_ADDRESS, createHomeNetwork, deploySite, FORWARDER_ADDRESSES } from '../support/site.js';

// The 20th move of a connection has no unused payload types, and gets new keys.
const MOVE_COUNT = Number(process.env.GALEMEET_TEST_ROUNDS ?? 3);
// This many of the first and of the last datagrams of each type are replayed from a path.
const SAMPLE_COUNT = 15;
// A forwarder publishes its counters every 250 ms.
const METRIC_DELAY_MS = 300;

const isSRTPOrSRTCP = (datagram) => datagram[0] >> 6 === 2;
const getPayloadType = (datagram) => datagram[1] & 0x7f;
const isRTCP = (datagram) => getPayloadType(datagram) >= 64 && getPayloadType(datagram) <= 95;

// Records a page's uplink. It holds back the media of each new path, so that a successor gets the replayed datagrams first.
class UplinkRecorder {
  #paths = new Map();
  // The index of the path that was in use before the current move, and the payload types that it had by then.
  #previousIndex = Infinity;
  #previousTypes = new Set();
  // The datagrams that left on a path after the page had got a successor's SSRCs and payload types.
  #lateDatagrams = new Set();

  constructor(link) {
    link.forwardUplink = (datagram, sendUplink) => {
      if (!isSRTPOrSRTCP(datagram)) return sendUplink(datagram);
      if (!this.#paths.has(sendUplink)) this.#paths.set(sendUplink, { index: this.#paths.size, address: link.forwarderAddress, sendUplink, datagrams: [] });
      const path = this.#paths.get(sendUplink);
      path.datagrams.push(datagram);
      if (path.address !== link.forwarderAddress) this.#lateDatagrams.add(datagram);
      if (path.index <= this.#previousIndex) sendUplink(datagram);
    };
  }

  startMove() {
    const { index, datagrams } = this.#listPaths().at(-1);
    [this.#previousIndex, this.#previousTypes] = [index, new Set(datagrams.map(getPayloadType))];
  }

  hasNewPath() {
    return this.#paths.size > this.#previousIndex + 1;
  }

  // Returns the number of datagrams that it has sent. It omits those that can be for the successor, but left before the path changed.
  replayDatagrams(isSelected) {
    const paths = this.#listPaths();
    const earlierPaths = new Set([paths[0], ...paths.slice(0, this.#previousIndex + 1).slice(-2)]);
    const samples = [...earlierPaths].flatMap(({ index, datagrams }) => {
      const isForPredecessor = (datagram) =>
        index < this.#previousIndex || (isRTCP(datagram) ? !this.#lateDatagrams.has(datagram) : this.#previousTypes.has(getPayloadType(datagram)));
      const selected = datagrams.filter(isSelected).filter(isForPredecessor);
      return [...selected.slice(0, SAMPLE_COUNT), ...selected.slice(SAMPLE_COUNT).slice(-SAMPLE_COUNT)];
    });
    for (const datagram of samples) paths.at(-1).sendUplink(datagram);
    return samples.length;
  }

  completeMove() {
    const { sendUplink, datagrams } = this.#listPaths().at(-1);
    for (const datagram of datagrams) sendUplink(datagram);
    // Now that the successor has replay windows, only the viewer shows the effect of another replay.
    this.replayDatagrams(() => true);
    this.#previousIndex = Infinity;
  }

  #listPaths() {
    return [...this.#paths.values()];
  }
}

test('a successor rejects the RTP and RTCP that browsers sent to its predecessors', async (context) => {
  const homePrefix = await createHomeNetwork(context);
  const site = await deploySite(context);
  const [chromium, firefox] = [await launchChromium(context, homePrefix), await launchFirefox(context)];
  const clients = [];
  const openClient = async (browser, imitateBrowser = () => {}) => {
    const link = new LimitedLink(context, { address: CONTROLLER_ADDRESS });
    clients.push({ link, recorder: new UplinkRecorder(link) });
    return openClientPage(browser, site, (page) => page.evaluateOnNewDocument(imitateBrowser).then(() => link.attach(page)));
  };
  const publishers = { chromium: await openClient(chromium), safari: await openClient(chromium, imitateSafari), firefox: await openClient(firefox) };
  for (const [id, page] of Object.entries(publishers)) {
    await page.evaluate(async (id, token) =>
      fixture.join(id, token, { camera: fixture.createCamera(320, 180, 15, 5), microphone: await fixture.createAudibleMicrophone() }), id, site.createToken({ id }));
  }
  const viewer = await openClient(chromium);
  await viewer.evaluate(recordCaptureTimes);
  await callFixture(viewer, 'join', 'viewer', site.createToken({ id: 'viewer' }), {}, [0, 0, 0]);
  await callFixture(viewer, 'watch', 'viewer', ...Object.keys(publishers).map((id) => [id, 0]));
  const listCaptureTimes = () => viewer.evaluate(() => globalThis.captureTimes);
  const waitForPictures = async () => {
    const initial = await listCaptureTimes();
    await waitUntil('each tile has 20 more pictures', async () => (await listCaptureTimes()).every((times, slot) => times.length > initial[slot].length + 20));
  };
  const runDrain = (address, ...flags) =>
    promisify(execFile)(BINARY, ['drain', '--node', `forwarder-${FORWARDER_ADDRESSES.indexOf(address) + 1}`, '--config', site.configPath, ...flags]);
  const getAddress = () => clients[0].link.forwarderAddress;
  const countRejections = () => sleep(METRIC_DELAY_MS).then(() => site.sumMetric('galemeet_forwarder_rejected_datagrams_total', getAddress()));

  for (let move = 1; move <= MOVE_COUNT; move++) {
    await waitForPictures();
    // Two drains lead back to the first forwarder's process.
    const [address, isKill] = [getAddress(), move % 3 === 0];
    for (const { recorder } of clients) recorder.startMove();
    const fault = isKill ? site.killForwarder(address) : runDrain(address);
    await waitUntil('each client sends to the successor', () => clients.every(({ link, recorder }) => recorder.hasNewPath() && link.forwarderAddress !== address));
    let rejectionCount = await countRejections();
    for (const [type, isSelected] of [['RTCP', isRTCP], ['RTP', (datagram) => !isRTCP(datagram)]]) {
      const initialCount = rejectionCount;
      const replayCount = clients.reduce((sum, { recorder }) => sum + recorder.replayDatagrams(isSelected), 0);
      // The polls are bounded, because connectivity checks from closed paths count as rejections too.
      for (let poll = 0; poll < 8 && rejectionCount < initialCount + replayCount; poll++) rejectionCount = await countRejections();
      const summary = `move ${move}: ${rejectionCount - initialCount} rejections for ${replayCount} replayed ${type} datagrams`;
      context.diagnostic(summary);
      assert.ok(replayCount > 0 && rejectionCount >= initialCount + replayCount, summary);
    }
    for (const { recorder } of clients) recorder.completeMove();
    await fault;
    await (isKill ? site.restartForwarder(address) : runDrain(address, '--undo'));
    context.diagnostic(`move ${move}: the successor's process has adopted ${await site.sumMetric('galemeet_forwarder_adoptions_total', getAddress())} transports`);
  }
  await waitForPictures();
  for (const times of await listCaptureTimes()) assert.deepEqual(listClockSteps(times).filter((step) => step < 0), []);
});
