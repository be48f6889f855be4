/** @import { Encoding, EncodingBuilder } from './camera_modes.js' */

import { findHardwareMode, LAYERS, SCALABILITY_MODES, TOP_LAYER } from './camera_modes.js';
import { updateSenderParameters } from './sender_parameters.js';

/** A camera fills a layer that is slightly larger than its pictures. */
const MIN_SIZE_SHARE = 0.85;

/**
 * Chromium encodes the first keyframe of a new scalabilityMode within the previous maxBitrate. That keyframe would
 * lack the added layers, and their viewers would wait for a second one.
 * @param {RTCRtpSendParameters} parameters
 * @param {Encoding[]} encodings
 * @returns {boolean} True if parameters has changed.
 */
function raiseBitrateForAddedLayers({ encodings: [current] }, [{ scalabilityMode, maxBitrate = 0 }]) {
  if (!scalabilityMode || maxBitrate <= (current.maxBitrate ?? Infinity)) return false;
  current.maxBitrate = maxBitrate;
  return true;
}

/**
 * @param {RTCRtpSendParameters} parameters
 * @param {Encoding[]} encodings
 */
function applyEncodings(parameters, encodings) {
  // Otherwise Chromium shrinks all layers at a low rate, and growing them again takes 7 s.
  parameters.degradationPreference = 'maintain-resolution';
  parameters.encodings.forEach((encoding, index) => Object.assign(encoding, encodings[index]));
  return true;
}

/** Keeps the encoding of a camera at the layers that are watched, that its resolution can fill and that the CPU can encode. */
export class CameraEncoder {
  #demandedLayerCount = LAYERS.length;
  #update = Promise.resolve();
  #cpuLimitLevel = 0;
  #scalabilityMode = SCALABILITY_MODES[0];
  #sender;
  #buildEncodings;

  /**
   * @param {RTCRtpSender} sender
   * @param {EncodingBuilder} buildEncodings
   */
  constructor(sender, buildEncodings) {
    this.#sender = sender;
    this.#buildEncodings = buildEncodings;
    // A failed query leaves the software encoder.
    this.#selectHardwareMode().catch(() => {});
  }

  async #selectHardwareMode() {
    this.#scalabilityMode = (await findHardwareMode()) ?? SCALABILITY_MODES[0];
    if (this.#scalabilityMode !== SCALABILITY_MODES[0]) this.updateEncoding();
  }

  /** @param {number} level The number of layers to omit. */
  setCPULimitLevel(level) {
    this.#cpuLimitLevel = level;
    this.updateEncoding();
  }

  /** @param {number} layerCount The base layer is sent even with zero, so that a new viewer does not wait for it. */
  setDemand(layerCount) {
    this.#demandedLayerCount = Math.max(layerCount, 1);
    this.updateEncoding();
  }

  /**
   * Follows a change of the sender's track.
   * @param {boolean} [needsKeyframe] Only Chromium produces one on demand.
   */
  updateEncoding(needsKeyframe = false) {
    // setParameters rejects parameters that were read before an earlier call completed.
    this.#update = this.#update.then(() => this.#applyEncoding(needsKeyframe)).catch((error) => {
      // The connection has closed.
      if (error.name !== 'InvalidStateError') reportError(error);
    });
    return this.#update;
  }

  listActiveEncodings() {
    return this.#sender.track ? this.#sender.getParameters().encodings.filter(({ active }) => active) : [];
  }

  /** @returns {number} The rate in bit/s that the current encoding needs, or zero without a track. */
  getRequiredBitrate() {
    // A page can raise maxBitrate. Probes for such a rate would override the forwarder's REMB limit.
    return this.listActiveEncodings().reduce((sum, { maxBitrate = 0 }) => sum + Math.min(maxBitrate, TOP_LAYER.bitrate), 0);
  }

  /** @param {boolean} needsKeyframe */
  async #applyEncoding(needsKeyframe) {
    if (!this.#sender.track) return;
    const { width = Infinity, height = TOP_LAYER.size } = this.#sender.track.getSettings();
    const cameraSize = Math.min(width, height);
    const layerCount = Math.min(this.#demandedLayerCount, LAYERS.length - this.#cpuLimitLevel, Math.max(LAYERS.filter(({ size }) => cameraSize >= MIN_SIZE_SHARE * size).length, 1));
    const encodings = this.#buildEncodings(layerCount, cameraSize, this.#scalabilityMode);
    await updateSenderParameters(this.#sender, (parameters) => raiseBitrateForAddedLayers(parameters, encodings));
    await updateSenderParameters(this.#sender, (parameters) => applyEncodings(parameters, encodings), needsKeyframe);
  }
}
