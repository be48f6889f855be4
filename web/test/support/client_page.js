// A blank page with the client module, synthetic sources and any number of sessions.

import { openPage, waitUntil } from './browser.js';

// Runs in the page. The tests call the members of `fixture`.
async function installFixture() {
  const { getSourceID, MeetingSession } = await import('/client/galemeet.js');
  const TIME_BIT_COUNT = 16;
  const TIME_UNIT_MS = 8;
  const UNPROCESSED_AUDIO = { echoCancellation: false, noiseSuppression: false, autoGainControl: false };
  const sessions = {};
  const sleep = (durationMs) => new Promise((resolve) => setTimeout(resolve, durationMs));
  const getClock = () => Math.floor(Date.now() / TIME_UNIT_MS) % 2 ** TIME_BIT_COUNT;
  const findSourceID = (id, memberID, kind = 'camera') => getSourceID(sessions[id].members.find((member) => member.id === memberID), kind);
  const playTrack = (track) =>
    Object.assign(document.body.appendChild(document.createElement(track.kind)), { autoplay: true, muted: track.kind === 'video', style: 'position: fixed; top: 0; width: 320px', srcObject: new MediaStream([track]) });
  const probe = new OffscreenCanvas(160, 90).getContext('2d', { willReadFrequently: true });
  const receivers = [];
  const { addTransceiver } = RTCPeerConnection.prototype;
  RTCPeerConnection.prototype.addTransceiver = function (...parameters) {
    const transceiver = addTransceiver.apply(this, parameters);
    // The transceiver that detects scalabilityMode has no direction.
    if (parameters[1]?.direction) receivers.push(transceiver.receiver);
    return transceiver;
  };
  let audioContext;

  globalThis.fixture = {
    sessions,
    sleep,
    findSourceID,
    playTrack,
    receivers,

    // Encodes the current time as a row of blocks at the top.
    drawClock(canvas) {
      const [drawing, clock, blockWidth] = [canvas.getContext('2d'), getClock(), canvas.width / TIME_BIT_COUNT];
      for (let bit = 0; bit < TIME_BIT_COUNT; bit++) {
        drawing.fillStyle = (clock >> bit) & 1 ? 'white' : 'black';
        drawing.fillRect(bit * blockWidth, 0, blockWidth, canvas.height / 6);
      }
    },

    // shapeCount sets how hard the picture is to compress.
    createCamera(width, height, frameRate, shapeCount = 30) {
      const canvas = Object.assign(document.createElement('canvas'), { width, height });
      const drawing = canvas.getContext('2d');
      const [track] = canvas.captureStream().getVideoTracks();
      const timer = setInterval(() => {
        if (track.readyState === 'ended') clearInterval(timer);
        for (let index = 0; index < shapeCount; index++) {
          drawing.fillStyle = `hsl(${Math.random() * 360} 60% 50%)`;
          drawing.fillRect(Math.random() * width, Math.random() * height, width / 20, height / 20);
        }
        fixture.drawClock(canvas);
      }, 1000 / frameRate);
      return track;
    },

    // Returns the value that drawClock has put into a video or a frame.
    readPictureClock(picture) {
      probe.drawImage(picture, 0, 0, 160, 90);
      const { data } = probe.getImageData(0, 5, 160, 1);
      let clock = 0;
      for (let bit = 0; bit < TIME_BIT_COUNT; bit++) if (data[(10 * bit + 5) * 4] > 128) clock |= 1 << bit;
      return clock;
    },

    measurePictureAgeMs(video) {
      return ((getClock() - fixture.readPictureClock(video)) & (2 ** TIME_BIT_COUNT - 1)) * TIME_UNIT_MS;
    },

    // Harmonics of a varying pitch in syllables of 250 ms, over noise at about -70 dBov. The track's `voice` is the amplitude's AudioParam.
    async createMicrophone(amplitude, pitchHz = 140) {
      await fixture.allowAutoplay();
      audioContext ??= new AudioContext({ sampleRate: 48_000 });
      const destination = new MediaStreamAudioDestinationNode(audioContext, { channelCount: 1 });
      const loopSignal = (output, getSample) => {
        const buffer = audioContext.createBuffer(1, 4 * 48_000, 48_000);
        buffer.copyToChannel(Float32Array.from({ length: buffer.length }, (_, index) => getSample(index / 48_000)), 0);
        const source = new AudioBufferSourceNode(audioContext, { buffer, loop: true });
        source.connect(output);
        source.start();
      };
      const voice = new GainNode(audioContext, { gain: amplitude });
      voice.connect(destination);
      let phase = 0;
      loopSignal(voice, (seconds) => {
        phase += (2 * Math.PI * pitchHz * (1 + 0.25 * Math.sin(2.5 * Math.PI * seconds))) / 48_000;
        let sample = 0;
        for (let harmonic = 1; harmonic < 20; harmonic++) sample += Math.sin(harmonic * phase) / harmonic;
        return sample * Math.abs(Math.sin(4 * Math.PI * seconds));
      });
      loopSignal(destination, () => 0.0005 * (2 * Math.random() - 1));
      return Object.assign(destination.stream.getTracks()[0], { voice: voice.gain });
    },

    // Firefox runs no Web Audio without an output device. Its fake microphone is a constant tone.
    async createAudibleMicrophone() {
      return navigator.userAgent.includes('Firefox/') ? (await navigator.mediaDevices.getUserMedia({ audio: UNPROCESSED_AUDIO })).getTracks()[0] : fixture.createMicrophone(0.15);
    },

    // Browsers play sound without a gesture while the page captures. The processing of that unused track would cost CPU time.
    async allowAutoplay() {
      fixture.capture ??= await navigator.mediaDevices.getUserMedia({ audio: UNPROCESSED_AUDIO });
    },

    async join(id, token, tracks = {}, slotLayers = [2]) {
      const session = (sessions[id] = Object.assign(new MeetingSession({ gatewayURLs: [location.origin], token, slotLayers }), { tracks }));
      for (const [kind, track] of Object.entries(tracks)) await session.publish(kind, track);
      await session.join();
      while (!session.isMediaConnected) await sleep(20);
    },

    async listen(id, token, tracks, slotLayers) {
      await fixture.allowAutoplay();
      await fixture.join(id, token, tracks, slotLayers);
      sessions[id].audioStream.getTracks().forEach((track) => playTrack(track).play().catch(() => {}));
    },

    async leaveAll() {
      for (const [id, session] of Object.entries(sessions)) {
        await session.leave();
        Object.values(session.tracks).forEach((track) => track.stop());
        delete sessions[id];
      }
    },

    // Each request is [memberID, maxLayer, kind].
    async watch(id, ...requests) {
      while (!requests.every(([memberID]) => sessions[id].members.some((member) => member.id === memberID))) await sleep(20);
      sessions[id].setTiles(requests.map(([memberID, maxLayer, kind]) => ({ sourceID: findSourceID(id, memberID, kind), maxLayer })));
    },

    async listStatistics(id, type, kind) {
      return [...(await sessions[id].getStats()).values()].filter((entry) => entry.type === type && entry.kind === kind);
    },

    async describeVideo() {
      const keys = ['type', 'frameHeight', 'framesPerSecond', 'scalabilityMode', 'targetBitrate', 'qualityLimitationReason', 'keyFramesEncoded', 'keyFramesDecoded', 'pliCount', 'packetsLost'];
      return Promise.all(Object.entries(sessions).map(async ([id, { estimateKbps }]) => {
        const entries = [...(await fixture.listStatistics(id, 'outbound-rtp', 'video')), ...(await fixture.listStatistics(id, 'inbound-rtp', 'video'))];
        const streams = entries.filter((entry) => entry.bytesSent || entry.bytesReceived).map((entry) => Object.fromEntries(keys.filter((key) => key in entry).map((key) => [key, entry[key]])));
        return { id, estimateKbps, streams };
      }));
    },
  };
}

export async function openClientPage(browser, site, preparePage) {
  const page = await openPage(browser, `${site.gatewayURL}/client/`, preparePage);
  await page.evaluate(installFixture);
  return page;
}

export function callFixture(page, name, ...parameters) {
  return page.evaluate((name, parameters) => fixture[name](...parameters), name, parameters);
}

// Is waitUntil, but its error also has the video statistics of each session in pages.
export async function waitForSessions(pages, description, getValue) {
  try {
    return await waitUntil(description, getValue);
  } catch (error) {
    const states = await Promise.all(pages.map((page) => callFixture(page, 'describeVideo').catch(String)));
    throw new Error(`${error.message}; the last state was ${JSON.stringify(states)}`, { cause: error });
  }
}

// Returns a function that sums how much a counter of the session's streams has grown since this call.
export async function startCounting(page, id, type, kind) {
  const sumCounter = (entries, name) => entries.reduce((sum, entry) => sum + (entry[name] ?? 0), 0);
  const initial = await callFixture(page, 'listStatistics', id, type, kind);
  return async () => {
    const final = await callFixture(page, 'listStatistics', id, type, kind);
    return new Proxy({}, { get: (_, name) => (name === 'then' ? undefined : sumCounter(final, name) - sumCounter(initial, name)) });
  };
}
