import assert from 'node:assert/strict';
import { test } from 'node:test';

import { CameraEncoder } from '../client/camera.js';
import { LAYERS } from '../client/camera_modes.js';
import { updateScreenEncoding } from '../client/screen.js';

const buildEncodings = (layerCount) => [{ scalabilityMode: `L${layerCount}T1`, maxBitrate: LAYERS[layerCount - 1].bitrate }];

// The next failureCount calls of setParameters fail, as they do after Chromium has invalidated the parameters.
function createSender(encoding, failureCount = 0) {
  let latestParameters = null;
  return {
    track: { contentHint: 'detail', getSettings: () => ({ width: 1280, height: 720 }) },
    encodingHistory: [encoding],
    getParameters() {
      return (latestParameters = { encodings: [{ ...this.encodingHistory.at(-1) }] });
    },
    async setParameters(parameters) {
      if (failureCount-- > 0) latestParameters = null;
      if (parameters !== latestParameters) throw new DOMException('parameters is not the latest result of getParameters', 'InvalidStateError');
      this.encodingHistory.push(parameters.encodings[0]);
    },
  };
}

const MOTION_ENCODING = { scalabilityMode: 'L2T1', maxBitrate: 600_000, maxFramerate: 30, scaleResolutionDownTo: { maxWidth: 960, maxHeight: 540 } };

test('a screen loses its layers although the first parameters were invalidated', async () => {
  const sender = createSender(MOTION_ENCODING, 1);
  await updateScreenEncoding(sender, sender.track);
  assert.deepEqual(sender.encodingHistory.at(-1), { scalabilityMode: undefined, maxBitrate: 500_000, maxFramerate: 10, scaleResolutionDownTo: undefined });
});

test('the update of a screen ends on a closed connection', async () => {
  const sender = createSender(MOTION_ENCODING, Infinity);
  await assert.rejects(updateScreenEncoding(sender, sender.track), { name: 'InvalidStateError' });
});

test('the repeated update of a screen does not apply the encoding of a replaced track', async () => {
  const sender = createSender(MOTION_ENCODING, 1);
  const update = updateScreenEncoding(sender, sender.track);
  sender.track = { contentHint: 'motion' };
  await update;
  assert.deepEqual(sender.encodingHistory, [MOTION_ENCODING]);
});

test('a camera gets its layers although the first parameters were invalidated', async () => {
  const sender = createSender(buildEncodings(1)[0], 1);
  await new CameraEncoder(sender, buildEncodings).updateEncoding();
  assert.deepEqual(sender.encodingHistory.at(-1), buildEncodings(3)[0]);
});

test('a camera raises maxBitrate before it adds layers, and lowers both at once', async () => {
  const sender = createSender(buildEncodings(1)[0]);
  const camera = new CameraEncoder(sender, buildEncodings);
  await camera.updateEncoding();
  assert.deepEqual(sender.encodingHistory.slice(1), [{ scalabilityMode: 'L1T1', maxBitrate: 1_200_000 }, { scalabilityMode: 'L3T1', maxBitrate: 1_200_000 }]);
  camera.setDemand(1);
  await camera.updateEncoding();
  assert.deepEqual(sender.encodingHistory[3], { scalabilityMode: 'L1T1', maxBitrate: 150_000 });
});
