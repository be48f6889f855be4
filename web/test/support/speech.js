import { execFile } from 'node:child_process';
import { once } from 'node:events';
import { createServer } from 'node:http';
import { buffer } from 'node:stream/consumers';
import { promisify } from 'node:util';

const SAMPLE_RATE = 8000;
const WINDOW_SAMPLE_COUNT = SAMPLE_RATE / 20;

// Runs in a page. The microphone repeats a tone of 1 s and a pause of 1 s.
export function installToneMicrophone(frequency) {
  const getUserMedia = navigator.mediaDevices.getUserMedia.bind(navigator.mediaDevices);
  navigator.mediaDevices.getUserMedia = async (constraints) => {
    // An open device lets the context start without a click.
    const stream = await getUserMedia(constraints);
    if (!constraints.audio) return stream;
    const context = new AudioContext();
    const buffer = context.createBuffer(1, 2 * context.sampleRate, context.sampleRate);
    buffer.copyToChannel(Float32Array.from({ length: context.sampleRate }, (_, index) => 0.3 * Math.sin((2 * Math.PI * frequency * index) / context.sampleRate)), 0);
    const source = new AudioBufferSourceNode(context, { buffer, loop: true });
    source.start();
    return source.connect(context.createMediaStreamDestination()).stream;
  };
}

// Returns the median frequency of the loud windows of an audio file, rounded to 100 Hz.
async function measureFrequency(audio) {
  const decoding = promisify(execFile)('ffmpeg', ['-v', 'error', '-i', '-', '-ac', '1', '-ar', String(SAMPLE_RATE), '-f', 's8', '-'], { encoding: 'buffer' });
  decoding.child.stdin.end(audio);
  const samples = new Int8Array((await decoding).stdout);
  const windows = Array.from({ length: samples.length / WINDOW_SAMPLE_COUNT }, (_, index) => samples.subarray(index * WINDOW_SAMPLE_COUNT, (index + 1) * WINDOW_SAMPLE_COUNT));
  const countPeriods = (window) => window.filter((sample, index) => sample >= 0 && window[index - 1] < 0).length;
  const periodCounts = windows.filter((window) => Math.max(...window) > 4).map(countPeriods).sort((first, second) => first - second);
  return 100 * Math.round((periodCounts[periodCounts.length >> 1] * SAMPLE_RATE) / WINDOW_SAMPLE_COUNT / 100);
}

// Starts a speech-to-text server that decodes each file, and transcribes a tone as its frequency, such as "400 Hz".
export async function startToneTranscriber(context) {
  const transcriber = { requestCount: 0, isFailing: false };
  const server = createServer(async (request, response) => {
    transcriber.requestCount++;
    try {
      const form = await new Response(await buffer(request), { headers: request.headers }).formData();
      const frequency = await measureFrequency(Buffer.from(await form.get('file').arrayBuffer()));
      response.writeHead(transcriber.isFailing ? 503 : 200).end(JSON.stringify({ text: frequency ? `${frequency} Hz` : '' }));
    } catch {
      // A killed gateway leaves its request incomplete.
      response.writeHead(400).end();
    }
  });
  await once(server.listen(0, '127.0.0.1'), 'listening');
  context.after(() => server.close().closeAllConnections());
  return Object.assign(transcriber, { url: `http://127.0.0.1:${server.address().port}/v1/audio/transcriptions` });
}
