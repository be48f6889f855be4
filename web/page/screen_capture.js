import { SCREEN_FRAME_RATES } from '../client/sources.js';

/** A share is scaled to this width, unless that leaves less than this height. Text of a wide screen would be illegible. */
const [MAX_WIDTH, MIN_HEIGHT] = [1920, 1080];

/** @returns {Promise<MediaStream>} It has an audio track if the participant shares the sound too. */
export function captureScreen() {
  // The meeting's own sound would return to its members as an echo.
  const canExcludeOwnAudio = 'restrictOwnAudio' in navigator.mediaDevices.getSupportedConstraints();
  const options = {
    video: true,
    audio: { restrictOwnAudio: true, echoCancellation: false, noiseSuppression: false, autoGainControl: false },
    systemAudio: canExcludeOwnAudio ? 'include' : 'exclude',
    windowAudio: canExcludeOwnAudio ? 'system' : 'exclude',
    selfBrowserSurface: 'exclude',
  };
  return navigator.mediaDevices.getDisplayMedia(options);
}

/**
 * @param {MediaStreamTrack} track
 * @param {boolean} isVideo Favors the frame rate over the resolution.
 */
export async function configureScreen(track, isVideo) {
  const { width = 0, height = 1 } = track.getSettings();
  const maxWidth = Math.max(MAX_WIDTH, Math.ceil((MIN_HEIGHT * width) / height));
  const hint = (track.contentHint = isVideo ? 'motion' : 'detail');
  // A track that cannot be scaled is sent as it is.
  await track.applyConstraints({ width: { max: isVideo ? maxWidth >> 1 : maxWidth }, frameRate: SCREEN_FRAME_RATES[hint] }).catch(() => {});
}
