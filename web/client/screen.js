// How a shared screen is encoded.

/** @import { Encoding } from './camera_modes.js' */

import { supportsScalabilityMode } from './camera_modes.js';
import { updateSenderParameters } from './sender_parameters.js';
import { SCREEN_FRAME_RATES } from './sources.js';

/** Text has one layer, because it is unreadable at a lower resolution. */
export const SCREEN_ENCODING = { maxBitrate: 500_000, maxFramerate: SCREEN_FRAME_RATES.detail };

/**
 * Video never pauses, so a viewer whose link is below its rate needs a second layer to stay current. The base layer
 * has 270p and 35% of the rate. Chromium encodes the upper one from about 525 kbps, and a larger one only at a higher rate.
 */
const VIDEO_LAYERS = { scalabilityMode: 'L2T1', maxBitrate: 600_000, scaleResolutionDownTo: { maxWidth: 960, maxHeight: 540 } };

/**
 * @param {MediaStreamTrack} track
 * @returns {Encoding & typeof SCREEN_ENCODING} The encoding for the track's contentHint.
 */
export function buildScreenEncoding({ contentHint }) {
  if (contentHint !== 'motion') return SCREEN_ENCODING;
  return { ...SCREEN_ENCODING, maxFramerate: SCREEN_FRAME_RATES.motion, ...(supportsScalabilityMode() && VIDEO_LAYERS) };
}

/**
 * @param {RTCRtpSender} sender
 * @param {MediaStreamTrack} track
 */
export function updateScreenEncoding(sender, track) {
  // Chromium's encoder fails if a layered track's contentHint becomes `detail`, and sends nothing until this update.
  return updateSenderParameters(sender, (parameters) => {
    const encoding = buildScreenEncoding(track);
    if (sender.track !== track || parameters.encodings[0].maxFramerate === encoding.maxFramerate) return false;
    Object.assign(parameters.encodings[0], { scalabilityMode: undefined, scaleResolutionDownTo: undefined }, encoding);
    return true;
  });
}
