// How each browser encodes the camera's layers.

/** @typedef {RTCRtpEncodingParameters & {scalabilityMode?: string}} Encoding */

/** The short side in pixels and the rate in bit/s of each layer. With SVC, a rate includes the lower layers. */
export const LAYERS = [
  { size: 180, bitrate: 150_000 },
  { size: 360, bitrate: 500_000 },
  { size: 720, bitrate: 1_200_000 },
];
export const TOP_LAYER = LAYERS[LAYERS.length - 1];
/** If the sizes of simulcast are exact doubles, Firefox 153 encodes all in one pass, and all at the smallest size. */
const SIMULCAST_SIZES = [176, 360, 720];
/**
 * In order of preference. The first serves a software encoder. Those of Chromebooks support only `_KEY` modes.
 * Temporal layers would save viewers on narrow links 7% of their frozen thumbnails, but cost a quarter more
 * base-layer packets (journal/reduced-frame-rate.md). Prefer them only where forwarders have CPU time to spare.
 */
export const SCALABILITY_MODES = ['L3T1', 'L3T1_KEY', 'L3T3_KEY'];

/**
 * A lower maxBitrate alone saves nothing: Chromium pads up to the rate of its configured layers.
 * @param {number} layer
 * @param {number} cameraSize
 * @param {number} size
 */
function getLayerEncoding(layer, cameraSize, size = LAYERS[layer].size) {
  return { scaleResolutionDownBy: Math.max(cameraSize / size, 1), maxBitrate: LAYERS[layer].bitrate };
}

/** @typedef {(layerCount: number, cameraSize: number, scalabilityMode: string) => Encoding[]} EncodingBuilder */

/** @type {EncodingBuilder} */
function buildSVCEncodings(layerCount, cameraSize, scalabilityMode) {
  return [{ ...getLayerEncoding(layerCount - 1, cameraSize), scalabilityMode: layerCount === 1 ? 'L1T1' : scalabilityMode.replace('L3', `L${layerCount}`) }];
}

/** @type {EncodingBuilder} */
function buildSimulcastEncodings(layerCount, cameraSize) {
  return SIMULCAST_SIZES.map((size, layer) => ({ rid: String(layer), active: layer < layerCount, ...getLayerEncoding(layer, cameraSize, size) }));
}

/**
 * Without scalabilityMode, libwebrtc sends three VP9 encodings as one L3T3_KEY stream, with the size and rate of the first.
 * @type {EncodingBuilder}
 */
function buildLegacySVCEncodings(layerCount, cameraSize) {
  return LAYERS.map((_, layer) => ({ rid: String(layer), ...getLayerEncoding(layerCount - 1, cameraSize) }));
}

/** @type {boolean | undefined} */
let hasScalabilityMode;

function detectScalabilityMode() {
  const probe = new RTCPeerConnection();
  const { sender } = probe.addTransceiver('video', { sendEncodings: buildSVCEncodings(1, TOP_LAYER.size, '') });
  const isSupported = 'scalabilityMode' in sender.getParameters().encodings[0];
  probe.close();
  return isSupported;
}

/** @returns {boolean} It is false before selectEncodingBuilder, and in Firefox. */
export function supportsScalabilityMode() {
  return hasScalabilityMode ?? false;
}

/** @param {boolean} isFirefox It has no SVC. */
export function selectEncodingBuilder(isFirefox) {
  if (isFirefox) return buildSimulcastEncodings;
  hasScalabilityMode ??= detectScalabilityMode();
  return hasScalabilityMode ? buildSVCEncodings : buildLegacySVCEncodings;
}

/** @returns {Promise<string | undefined>} The first of SCALABILITY_MODES that the device encodes in hardware. */
export async function findHardwareMode() {
  for (const scalabilityMode of hasScalabilityMode ? SCALABILITY_MODES : []) {
    const video = { contentType: 'video/VP9', width: 1280, height: TOP_LAYER.size, bitrate: TOP_LAYER.bitrate, framerate: 30, scalabilityMode };
    if ((await navigator.mediaCapabilities.encodingInfo({ type: 'webrtc', video })).powerEfficient) return scalabilityMode;
  }
  return undefined;
}
