// A camera and a microphone whose content tells a viewer on the same machine when it was captured.

const WIDTH = 1280;
const HEIGHT = 720;
const FRAME_INTERVAL_MS = 1000 / 30;
/** The top row of the picture holds the capture time, modulo 65 s. */
const CLOCK_BIT_COUNT = 16;
/** Soft shapes that drift, like people before a camera. Content that is harder to predict makes the encoder drop pictures. */
const SHAPE_COUNT = 6;
const SHAPE_SIZE = 240;
/** The tone changes at each whole second. Each has whole periods in a chunk of 10 ms. */
const TONE_FREQUENCIES_HZ = [400, 700, 500, 900];
/** About -56 dBov: forwarded, but too quiet to become the dominant speaker in a gap of the scenario's one. */
const TONE_AMPLITUDE = 0.0022;
/** The share of a chunk's power from which one frequency is the tone. */
const MIN_TONE_SHARE = 0.7;
/** Noise can resemble a tone for a chunk, but not for this many in a row. */
const MIN_TONE_CHUNK_COUNT = 10;

const probe = /** @type {OffscreenCanvasRenderingContext2D} */ (new OffscreenCanvas(CLOCK_BIT_COUNT * 4, 36).getContext('2d', { willReadFrequently: true }));

/** @returns {number} Milliseconds since the Unix epoch. */
export function readClock() {
  return performance.timeOrigin + performance.now();
}

function createShape() {
  const shape = new OffscreenCanvas(SHAPE_SIZE, SHAPE_SIZE);
  const drawing = /** @type {OffscreenCanvasRenderingContext2D} */ (shape.getContext('2d'));
  drawing.filter = 'blur(3px)';
  for (let index = 0; index < SHAPE_SIZE; index++) {
    drawing.fillStyle = `hsl(${Math.random() * 360} 40% 50%)`;
    drawing.fillRect(Math.random() * SHAPE_SIZE, Math.random() * SHAPE_SIZE, SHAPE_SIZE / 8, SHAPE_SIZE / 8);
  }
  return shape.transferToImageBitmap();
}

export function createCamera() {
  const canvas = Object.assign(document.createElement('canvas'), { width: WIDTH, height: HEIGHT });
  const drawing = /** @type {CanvasRenderingContext2D} */ (canvas.getContext('2d', { alpha: false }));
  const shapes = Array.from({ length: SHAPE_COUNT }, createShape);
  setInterval(() => {
    const seconds = performance.now() / 1000;
    drawing.fillStyle = 'gray';
    drawing.fillRect(0, 0, WIDTH, HEIGHT);
    shapes.forEach((shape, index) => {
      const x = ((WIDTH - SHAPE_SIZE) * (index + 0.5 + Math.sin(seconds + index))) / SHAPE_COUNT;
      drawing.drawImage(shape, x, HEIGHT / 2 + (SHAPE_SIZE / 2) * (Math.cos(0.7 * seconds + 2 * index) - 1));
    });
    const clock = Math.floor(readClock()) % 2 ** CLOCK_BIT_COUNT;
    for (let bit = 0; bit < CLOCK_BIT_COUNT; bit++) {
      drawing.fillStyle = (clock >> bit) & 1 ? 'white' : 'black';
      drawing.fillRect((bit * WIDTH) / CLOCK_BIT_COUNT, 0, WIDTH / CLOCK_BIT_COUNT, HEIGHT / 6);
    }
  }, FRAME_INTERVAL_MS);
  return canvas.captureStream().getVideoTracks()[0];
}

/**
 * @param {HTMLVideoElement} video Shows a track of createCamera.
 * @param {number} displayTime
 * @returns {number} The time from the capture of the current picture to displayTime.
 */
export function measurePictureDelayMs(video, displayTime) {
  probe.drawImage(video, 0, 0, probe.canvas.width, probe.canvas.height);
  const { data } = probe.getImageData(0, 2, probe.canvas.width, 1);
  let clock = 0;
  for (let bit = 0; bit < CLOCK_BIT_COUNT; bit++) if (data[(4 * bit + 2) * 4] > 128) clock |= 1 << bit;
  return (Math.floor(displayTime) - clock) % 2 ** CLOCK_BIT_COUNT;
}

export function createMicrophone() {
  const context = new AudioContext({ sampleRate: 48_000 });
  const destination = new MediaStreamAudioDestinationNode(context, { channelCount: 1 });
  const tone = new OscillatorNode(context);
  const volume = new GainNode(context, { gain: TONE_AMPLITUDE });
  // Opus takes a steady tone for silence, so the volume varies as in syllables.
  const syllables = new OscillatorNode(context, { frequency: 4 });
  syllables.connect(new GainNode(context, { gain: TONE_AMPLITUDE / 2 })).connect(volume.gain);
  tone.connect(volume).connect(destination);
  tone.start();
  syllables.start();
  const changeTone = () => {
    const second = Math.round(readClock() / 1000);
    tone.frequency.value = TONE_FREQUENCIES_HZ[second % TONE_FREQUENCIES_HZ.length];
    setTimeout(changeTone, (second + 1) * 1000 - readClock());
  };
  changeTone();
  return destination.stream.getAudioTracks()[0];
}

/**
 * @param {AudioData} chunk
 * @returns {number} The index of the chunk's tone, or -1.
 */
function detectTone(chunk) {
  const samples = new Float32Array(chunk.numberOfFrames);
  chunk.copyTo(samples, { planeIndex: 0, format: 'f32-planar' });
  const energy = samples.reduce((sum, sample) => sum + sample * sample, 0);
  return TONE_FREQUENCIES_HZ.findIndex((frequency) => {
    // The Goertzel filter gives the energy at one frequency.
    const coefficient = 2 * Math.cos((2 * Math.PI * frequency) / chunk.sampleRate);
    let previous = 0;
    let current = 0;
    for (const sample of samples) [previous, current] = [current, sample + coefficient * current - previous];
    return (2 * (current ** 2 + previous ** 2 - coefficient * current * previous)) / samples.length > MIN_TONE_SHARE * energy;
  });
}

/**
 * Reports each change of the tone of createMicrophone, as the track plays it, until the track ends.
 * @param {MediaStreamTrack} track
 * @param {(delayMs: number) => void} onToneChange Gets the time since the change was captured.
 */
export async function followTone(track, onToneChange) {
  let previousTone = -1;
  let run = { tone: -1, startTime: 0, chunkCount: 0 };
  // @ts-expect-error TypeScript's DOM types lack Chromium's MediaStreamTrackProcessor.
  for await (const chunk of new globalThis.MediaStreamTrackProcessor({ track }).readable) {
    const tone = detectTone(chunk);
    chunk.close();
    if (tone !== run.tone) run = { tone, startTime: readClock(), chunkCount: 0 };
    if (tone < 0 || ++run.chunkCount !== MIN_TONE_CHUNK_COUNT) continue;
    if (previousTone >= 0 && tone === (previousTone + 1) % TONE_FREQUENCIES_HZ.length) {
      onToneChange((run.startTime - 1000 * tone) % (1000 * TONE_FREQUENCIES_HZ.length));
    }
    previousTone = tone;
  }
}
