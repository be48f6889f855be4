import { setTimeout as sleep } from 'node:timers/promises';
import { getForwarderCandidate, waitUntil } from './browser.js';

// For openPage: records the page's WebSocket and the peer connections that got an answer.
export function recordConnections(page) {
  return page.evaluateOnNewDocument(() => {
    globalThis.answeredConnections = new Set();
    const { setRemoteDescription } = RTCPeerConnection.prototype;
    RTCPeerConnection.prototype.setRemoteDescription = function (description) {
      globalThis.answeredConnections.add(this);
      return setRemoteDescription.call(this, description);
    };
    const { send } = WebSocket.prototype;
    WebSocket.prototype.send = function (data) {
      globalThis.lastWebSocket = this;
      send.call(this, data);
    };
  });
}

export function getConnectionCount(page) {
  return page.evaluate(() => globalThis.answeredConnections.size);
}

export function waitForOtherForwarder(page, oldAddress) {
  return waitUntil(`the page has left the forwarder at ${oldAddress}`, async () => ![oldAddress, undefined].includes((await getForwarderCandidate(page))?.address));
}

// Records the time and height of each frame that the tile of memberID presents from now on.
export function recordFrames(page, memberID) {
  return page.evaluate((selector) => {
    const frames = (globalThis.recordedFrames = []);
    const video = document.querySelector(selector);
    const recordFrame = (time, { height }) => {
      frames.push({ time, height });
      if (globalThis.recordedFrames === frames) video.requestVideoFrameCallback(recordFrame);
    };
    video.requestVideoFrameCallback(recordFrame);
  }, `.tile[data-member-id="${memberID}"][data-kind="camera"] video`);
}

// Summarizes the frames since recordFrames, after a further settleMs. An unfinished gap counts.
export async function summarizeFrames(page, settleMs) {
  await sleep(settleMs);
  const frames = await page.evaluate(() => [...globalThis.recordedFrames, { time: performance.now(), height: globalThis.recordedFrames.at(-1).height }]);
  const gapsMs = frames.slice(1).map((frame, index) => frame.time - frames[index].time);
  return { longestGapMs: Math.round(Math.max(...gapsMs)), initialHeight: frames[0].height, lowestHeight: Math.min(...frames.map(({ height }) => height)) };
}

// Tells the page that its forwarder is stale and that an unreachable successor adopts it. The real forwarder keeps sending.
export async function announceUnreachableSuccessor(page, transportID) {
  const { address, port } = await getForwarderCandidate(page);
  const adopt = { transport_id: transportID, forwarder: 1, ice_ufrag: 'none', ice_password: 'x'.repeat(26), candidates: [{ protocol: 'udp', address, port: port + 100 }] };
  const assignment = { epoch: Number.MAX_SAFE_INTEGER, forwarders: [{ incarnation: 1 }] };
  await page.evaluate((data) => globalThis.lastWebSocket.onmessage({ data }), JSON.stringify({ assignment, adopt }));
}

// Runs in the viewer's page. `captureTimes` has a list for each video slot of each connection, with an entry for every decoded picture.
export function recordCaptureTimes() {
  globalThis.captureTimes = [];
  const { addTransceiver } = RTCPeerConnection.prototype;
  const slotCounts = new Map();
  const readPictures = async (track, times) => {
    for await (const frame of new globalThis.MediaStreamTrackProcessor({ track, maxBufferSize: 100 }).readable) {
      times.push(fixture.readPictureClock(frame));
      frame.close();
    }
  };
  RTCPeerConnection.prototype.addTransceiver = function (kind, options) {
    const transceiver = addTransceiver.call(this, kind, options);
    if (kind === 'video' && options.direction === 'recvonly') {
      const slot = slotCounts.get(this) ?? 0;
      slotCounts.set(this, slot + 1);
      readPictures(transceiver.receiver.track, (globalThis.captureTimes[slot] ??= []));
    }
    return transceiver;
  };
}

// Returns the differences of consecutive capture times, which have 16 bits.
export function listClockSteps(times) {
  return times.slice(1).map((time, index) => ((time - times[index]) << 16) >> 16);
}
