// One participant of `galemeet bench --browser-count`. It publishes, or watches a publisher and reports what it plays.

import { getSourceID, MeetingSession } from '../client/galemeet.js';
import { createCamera, createMicrophone, followTone, measurePictureDelayMs, readClock } from './signals.js';

const TOP_LAYER = 2;
const REPORT_INTERVAL_MS = 1000;
/** A tone change has an offset only if a picture is shown within this time. */
const MAX_PICTURE_WAIT_MS = 100;

const video = /** @type {HTMLVideoElement} */ (document.querySelector('video'));

function createReport() {
  return { picture_times_ms: /** @type {number[]} */ ([]), audio_offsets_ms: /** @type {number[]} */ ([]), sample_count: 0, concealed_sample_count: 0 };
}

let report = createReport();
/** The latest tone change, until the next picture. Reading the clock of every picture would be costly. */
let toneChange = { detectionTime: 0, delayMs: 0 };
/** The audio track that carries the publisher's tone. The others carry synthetic members. */
let toneTrackID = '';

/** Replaces the forwarders' UDP candidates with relays that emulate the link, and removes the TCP ones. */
function routeMediaThroughLink() {
  const { setRemoteDescription } = RTCPeerConnection.prototype;
  RTCPeerConnection.prototype.setRemoteDescription = async function (/** @type {RTCSessionDescriptionInit} */ description) {
    const response = await fetch('/bench/answer', { method: 'POST', body: description.sdp });
    return Reflect.apply(setRemoteDescription, this, [{ type: description.type, sdp: await response.text() }]);
  };
}

/** @type {VideoFrameRequestCallback} */
function recordPicture(_, metadata) {
  const displayTime = performance.timeOrigin + metadata.expectedDisplayTime;
  if (readClock() - toneChange.detectionTime < MAX_PICTURE_WAIT_MS) {
    report.audio_offsets_ms.push(toneChange.delayMs - measurePictureDelayMs(video, displayTime));
    toneChange.detectionTime = 0;
  }
  report.picture_times_ms.push(displayTime);
  video.requestVideoFrameCallback(recordPicture);
}

/**
 * @param {MeetingSession} session
 * @param {string} publisherID
 */
function watchPublisher(session, publisherID) {
  /** @type {Map<MediaStreamTrack, HTMLAudioElement>} */
  const players = new Map();
  /** @type {MediaStreamTrack | null} */
  let shownTrack = null;
  session.addEventListener('change', () => {
    const publisher = session.members.find((member) => member.id === publisherID);
    if (!publisher) return;
    const sourceID = getSourceID(publisher, 'camera');
    session.setTiles([{ sourceID, maxLayer: TOP_LAYER }]);
    const track = session.getVideoTrack(sourceID);
    if (track && track !== shownTrack) video.srcObject = new MediaStream([(shownTrack = track)]);
    for (const audioTrack of session.audioStream.getTracks().filter((audioTrack) => !players.has(audioTrack))) {
      players.set(audioTrack, Object.assign(new Audio(), { autoplay: true, srcObject: new MediaStream([audioTrack]) }));
      followTone(audioTrack, (delayMs) => {
        toneTrackID = audioTrack.id;
        toneChange = { detectionTime: readClock(), delayMs };
      });
    }
  });
  video.requestVideoFrameCallback(recordPicture);
}

/** @param {MeetingSession} session */
function startReports(session) {
  /** @type {RTCStatsReport | undefined} */
  let previous;
  setInterval(async () => {
    const current = await session.getStats();
    current?.forEach((entry) => {
      const before = previous?.get(entry.id);
      if (entry.type !== 'inbound-rtp' || entry.trackIdentifier !== toneTrackID || before?.trackIdentifier !== toneTrackID) return;
      report.sample_count += entry.totalSamplesReceived - before.totalSamplesReceived;
      report.concealed_sample_count += entry.concealedSamples - before.concealedSamples;
    });
    previous = current;
    const body = JSON.stringify(report);
    report = createReport();
    await fetch('/bench/report', { method: 'POST', body });
  }, REPORT_INTERVAL_MS);
}

routeMediaThroughLink();
// The response comes at the time of the join.
const options = await (await fetch('/bench/join')).json();
const session = new MeetingSession({ gatewayURLs: options.gateway_urls, token: options.token, slotLayers: [TOP_LAYER] });
if (options.publisher_id) {
  watchPublisher(session, options.publisher_id);
} else {
  await session.publish('camera', createCamera());
  await session.publish('microphone', createMicrophone());
}
startReports(session);
await session.join();
