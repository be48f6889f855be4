import assert from 'node:assert/strict';
import { execFileSync } from 'node:child_process';
import { existsSync, mkdtempSync, readdirSync, readFileSync, rmSync, writeFileSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { dirname, join } from 'node:path';
import { test } from 'node:test';
import { getForwarderCandidate, joinMeeting, launchChromium, launchFirefox, openPage, pressButton, waitForText, waitUntil } from '../support/browser.js';
import { startCluster } from '../support/cluster.js';
import { waitForOtherForwarder } from '../support/rehoming.js';
import { checkScreen, preferLanguage } from '../support/screens.js';
import { createHomeNetwork } from '../support/site.js';

const FRAME_RATE = 10;

// Returns the headers of the stored segments, in order. A header is followed by its length in 4 bytes.
function listSegments(cluster) {
  const directory = join(dirname(cluster.config), 'recordings');
  const names = existsSync(directory) ? readdirSync(directory, { recursive: true }) : [];
  return names.filter((name) => name.endsWith('.segment')).sort().map((name) => {
    const content = readFileSync(join(directory, name));
    return JSON.parse(content.subarray(-4 - content.readUInt32BE(content.length - 4), -4));
  });
}

async function waitForSegments(cluster, count) {
  const initialCount = listSegments(cluster).length;
  const isComplete = ({ tracks }) => tracks.some(({ name }) => name === 'screen') && tracks.some(({ name, height }) => name === 'camera-1' && height === 720);
  await waitUntil(`${count} further segments have the screen and the camera at 720p`, () => listSegments(cluster).slice(initialCount).filter(isComplete).length >= count);
}

async function findActiveRecorder(cluster) {
  for (const node of cluster.processes.filter(({ role }) => role === 'recorder')) {
    if ((await (await fetch(`http://${node.address}:9900/metrics`)).text()).includes('\ngalemeet_recorder_recordings 1')) return node;
  }
  return null;
}

function probeFile(path, entries, inputOptions = []) {
  return JSON.parse(execFileSync('ffprobe', ['-v', 'error', '-show_entries', entries, '-of', 'json', ...inputOptions, path], { maxBuffer: 1 << 28 }));
}

// Runs in the teacher's page. The camera turns white and the microphone loud at the same moment, in every other second.
function installSignalSources(frameRate) {
  const canvas = Object.assign(document.createElement('canvas'), { width: 1280, height: 720 });
  const writersByKind = {};
  let [frameCount, isOn, audioTimeMs] = [0, false, performance.now()];
  // An AudioContext without a device loses time whenever it waits for a CPU. A microphone's clock does not.
  const writeDueAudio = () => {
    for (; audioTimeMs + 10 <= performance.now(); audioTimeMs += 10) {
      const data = Float32Array.from({ length: 480 }, (_, index) => (isOn ? 0.5 : 0.02) * Math.sin((2 * Math.PI * index) / 120));
      writersByKind.audio?.write(new AudioData({ format: 'f32-planar', sampleRate: 48000, numberOfChannels: 1, numberOfFrames: data.length, timestamp: 1000 * audioTimeMs, data }));
    }
  };
  setInterval(writeDueAudio, 10);
  setInterval(() => {
    const isWhite = Math.floor(frameCount++ / frameRate) % 2 === 1;
    Object.assign(canvas.getContext('2d'), { fillStyle: isWhite ? 'white' : 'black' }).fillRect(0, 0, canvas.width, canvas.height);
    // After a late first frame, libwebrtc's TimestampAligner dates all frames too early. A timestamp that is off by over 300 ms resets it.
    writersByKind.video?.write(new VideoFrame(canvas, { timestamp: 1e6 * frameCount, alpha: 'discard' }));
    writeDueAudio();
    if (isWhite && !isOn) globalThis.onToneStart?.();
    isOn = isWhite;
  }, 1000 / frameRate);
  // The fake screen's audio has a beep every 500 ms, which the page would mix into the microphone's.
  navigator.mediaDevices.getDisplayMedia = (options) => MediaDevices.prototype.getDisplayMedia.call(navigator.mediaDevices, { ...options, audio: false });
  navigator.mediaDevices.getUserMedia = async (constraints) => {
    const track = new MediaStreamTrackGenerator({ kind: constraints.video ? 'video' : 'audio' });
    writersByKind[track.kind] = track.writable.getWriter();
    return new MediaStream([track]);
  };
}

// Returns the recording's times at which a value that filter computes for each frame rises above threshold.
function listOnsetsMs(directory, track, filter, threshold) {
  const source = track.height ? 'movie' : 'amovie';
  const { frames } = probeFile(`${source}=${join(directory, track.name)}.webm,${filter.name}`, `frame=pts_time:frame_tags=${filter.tag}`, ['-f', 'lavfi']);
  const isOn = (frame) => Number(frame.tags[filter.tag]) > threshold;
  return frames.filter((frame, index) => index > 0 && isOn(frame) && !isOn(frames[index - 1])).map((frame) => track.offset_ms + 1000 * frame.pts_time);
}

// Runs in the playback page.
function readPlayback(trackName) {
  const video = document.querySelector(`[data-track="${trackName}"]`);
  const frameCount = video.getVideoPlaybackQuality().totalVideoFrames;
  return { height: video.videoHeight, frameCount, time: video.currentTime, clockTime: document.querySelector('#clock').currentTime, isPlaying: !video.paused && !video.seeking };
}

test('a lesson is recorded across failures, and plays in Chromium and Firefox', async (context) => {
  await createHomeNetwork(context);
  const cluster = await startCluster(context, ['--recorders', '2']);
  const chromium = await launchChromium(context, [], FRAME_RATE);
  const outputDirectory = mkdtempSync(join(tmpdir(), 'galemeet-recording-'));
  context.after(() => rmSync(outputDirectory, { recursive: true }));

  const teacher = await joinMeeting(chromium, cluster.createLink({ id: 'teacher', role: 'teacher' }), (page) => page.evaluateOnNewDocument(installSignalSources, FRAME_RATE));
  await pressButton(teacher, '#screen');
  await pressButton(teacher, '#people');
  await teacher.$eval('#teacher-controls', (details) => (details.open = true));
  await teacher.evaluate(() => session.sendCaption('before the start'));
  await pressButton(teacher, '#start-recording');
  await pressButton(teacher, 'dialog button[value="teachers"]');
  await waitForText(teacher, '#recording', 'Recording only the teachers');
  const student = await openPage(chromium, cluster.createLink({ id: 'student', role: 'viewer' }));
  await waitForText(student, '#recording-notice', 'This lesson is recorded');
  await student.close();
  await waitForSegments(cluster, 2);
  process.kill((await waitUntil('a recorder is active', () => findActiveRecorder(cluster))).pid, 'SIGKILL');
  await waitForSegments(cluster, 2);
  const { address } = await getForwarderCandidate(teacher);
  cluster.killForwarder(address);
  await waitForOtherForwarder(teacher, address);
  await teacher.evaluate(async () => {
    await session.sendCaption('spoken before the start', { startUnixMs: Date.now() - 600_000 });
    // Each caption is sent a while after the start of its tone, as a transcription is.
    globalThis.onToneStart = () => setTimeout((startUnixMs) => session.sendCaption('<b>tone</b>', { startUnixMs }).catch(() => {}), 1000, Date.now());
  });
  await waitForSegments(cluster, 3);
  await waitUntil('a recorder has kept its session for three segments', () => listSegments(cluster).some((segment) => segment.start_ms >= 6000));
  cluster.runCommand('meeting', 'moderate', 'biology', 'end');
  const endTimeMs = Date.now();
  await teacher.close();
  const { id } = await waitUntil('the recording is ready', () => JSON.parse(cluster.runCommand('recording', 'list', '--json')).find(({ state }) => state === 'ready'));
  const link = cluster.runCommand('recording', 'share', id, '--link', cluster.gateway_urls[0]);
  const baseURL = link.replace('playback.html#token=', 'playback/');
  const manifest = await (await fetch(`${baseURL}/manifest.json`)).json();
  context.diagnostic(`ready after ${Date.now() - endTimeMs} ms, with the gaps ${JSON.stringify(manifest.gaps)}`);
  assert.deepEqual(new Set(manifest.gaps.map(({ cause }) => cause)), new Set(['recorder', 'freeze']));
  assert.deepEqual(manifest.tracks.map(({ name }) => name), ['audio-1', 'camera-1', 'screen']);
  assert.doesNotMatch(cluster.runCommand('meeting', 'attendance', 'biology'), /recorder/);

  const framesByTrack = {};
  for (const { name } of manifest.tracks) {
    const path = join(outputDirectory, `${name}.webm`);
    writeFileSync(path, Buffer.from(await (await fetch(`${baseURL}/${name}.webm`)).arrayBuffer()));
    framesByTrack[name] = probeFile(path, 'frame=height,pts_time,nb_samples').frames;
    assert.equal(framesByTrack[name].length, probeFile(path, 'packet=pts').packets.length, `each block of ${name} is one frame`);
  }
  assert.equal(framesByTrack['audio-1'].reduce((sum, frame) => sum + frame.nb_samples, 0), 48 * manifest.duration_ms, 'the audio has no hole and no overlap');
  const [audio, camera, screen] = manifest.tracks;
  const toneTimesMs = listOnsetsMs(outputDirectory, audio, { name: 'asetnsamples=n=240,astats=metadata=1:reset=1', tag: 'lavfi.astats.Overall.RMS_level' }, -20);
  const offsetsMs = listOnsetsMs(outputDirectory, camera, { name: 'scale=16:16,signalstats', tag: 'lavfi.signalstats.YAVG' }, 128)
    .map((flashTimeMs) => toneTimesMs.map((toneTimeMs) => Math.round(toneTimeMs - flashTimeMs)).sort((a, b) => Math.abs(a) - Math.abs(b))[0]);
  context.diagnostic(`audio offsets in ms: ${offsetsMs}`);
  assert.ok(offsetsMs.map(Math.abs).sort((a, b) => a - b)[Math.floor(offsetsMs.length / 2)] < 100, `audio offsets in ms: ${offsetsMs}`);
  assert.deepEqual(new Set((await (await fetch(`${baseURL}/captions.vtt`)).text()).match(/^<v .*/gm)), new Set(['<v teacher>&lt;b&gt;tone&lt;/b&gt;']));
  const fullSizeTime = camera.offset_ms / 1000 + Number(framesByTrack['camera-1'].find(({ height }) => height === 720).pts_time);

  // Without an output device, Firefox fails every element that has only audio.
  const firefox = await launchFirefox(context, [], { 'media.cubeb.force_mock_context': true });
  for (const [browserName, browser] of [['Chromium', chromium], ['Firefox', firefox]]) {
    await context.test(`${browserName} seeks, plays in sync at full size, and reaches the end at double speed`, async () => {
      const page = await openPage(browser, link, preferLanguage(browser === chromium ? 'ar' : 'en'));
      await page.waitForFunction(() => document.querySelector('#clock').duration > 0, { polling: 100 });
      await page.waitForSelector('#caption-controls', { visible: true });
      const cueTimesMs = await page.$eval('#clock track', ({ track }) => [...track.cues].map(({ startTime }) => 1000 * startTime));
      const cueOffsetsMs = cueTimesMs.map((cueTimeMs) => Math.round(Math.min(...toneTimesMs.map((toneTimeMs) => Math.abs(toneTimeMs - cueTimeMs)))));
      context.diagnostic(`caption offsets in ms: ${cueOffsetsMs}`);
      // The time of its arrival would put a caption 1 s from any tone.
      assert.ok(Math.min(...cueOffsetsMs) < 500, `caption offsets in ms: ${cueOffsetsMs}`);
      assert.equal(await page.$eval('#caption-overlay', ({ textContent }) => textContent), '');
      await page.$eval('#clock', (clock, time) => (clock.currentTime = time), cueTimesMs[0] / 1000 + 0.1);
      await waitForText(page, '#caption-overlay', 'teacher <b>tone</b>');
      if (browser === chromium) await checkScreen(page, 'ar-player');
      await page.click('#stage');
      for (const track of [camera, screen]) {
        await waitUntil(`${track.name} plays at full size within 100 ms of the audio`, async () => {
          await page.$eval('#clock', (clock, time) => {
            if (!clock.ended && clock.currentTime >= time) return;
            clock.currentTime = time + 0.01;
            clock.play();
          }, fullSizeTime);
          const { height, frameCount, time, clockTime, isPlaying } = await page.evaluate(readPlayback, track.name);
          const hasFullSize = track === camera ? height === 720 : framesByTrack.screen.some((frame) => frame.height === height);
          return isPlaying && hasFullSize && frameCount > 0 && clockTime > fullSizeTime + 1 && Math.abs(time + track.offset_ms / 1000 - clockTime) < 0.1;
        });
      }
      await page.select('#speed', '2');
      await page.$eval('#clock', (clock) => {
        clock.currentTime = clock.duration - 6;
        clock.play();
      });
      await page.waitForFunction(() => document.querySelector('#clock').playbackRate === 2, { polling: 100 });
      await page.waitForFunction(() => document.querySelector('#clock').ended, { polling: 100 });
      assert.deepEqual(await page.$$eval('audio, video', (elements) => elements.flatMap(({ error }) => error?.message ?? [])), []);
      await page.close();
    });
  }

  assert.match(cluster.runCommand('history', 'erase', 'teacher'), new RegExp(`were kept[^]*${id}`));
  assert.match(cluster.runCommand('history', 'erase', 'teacher', '--delete-recordings'), /Deleted 1 recordings/);
  await waitForText(await openPage(chromium, link), '#problem', 'not available');
});
