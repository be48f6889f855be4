/** The short side in pixels and the rate in bit/s of each layer. With SVC, a rate includes the lower layers. */
export const LAYERS = [
  { size: 180, bitrate: 150_000 },
  { size: 360, bitrate: 500_000 },
  { size: 720, bitrate: 1_200_000 },
];
/** A camera fills a layer that is slightly larger than its pictures. */
const MIN_SIZE_SHARE = 0.85;
/** If the sizes of simulcast are exact doubles, Firefox 153 encodes all in one pass, and all at the smallest size. */
const SIMULCAST_SIZES = [176, 360, 720];

/**
 * A lower maxBitrate alone saves nothing: Chromium pads up to the rate of its configured layers.
 * @param {number} layer
 * @param {number} cameraSize
 * @param {boolean} isSimulcast
 */
function getLayerEncoding(layer, cameraSize, isSimulcast = false) {
  return { scaleResolutionDownBy: Math.max(cameraSize / (isSimulcast ? SIMULCAST_SIZES[layer] : LAYERS[layer].size), 1), maxBitrate: LAYERS[layer].bitrate };
}

/**
 * @param {boolean} isSimulcast Otherwise SVC. A browser that does not know scalabilityMode then sends one layer.
 * @returns {(RTCRtpEncodingParameters & {scalabilityMode?: string})[]}
 */
export function createCameraEncodings(isSimulcast) {
  const topLayer = LAYERS.length - 1;
  const encodings = LAYERS.map((_, layer) => getLayerEncoding(layer, LAYERS[topLayer].size, isSimulcast));
  return isSimulcast ? encodings.map((encoding, layer) => ({ ...encoding, rid: String(layer) })) : [{ ...encodings[topLayer], scalabilityMode: `L${LAYERS.length}T1` }];
}

/** Keeps the encoding of a camera at the layers that are watched and that its resolution can fill. */
export class CameraEncoder {
  #demandedLayerCount = LAYERS.length;
  #update = Promise.resolve();
  #sender;

  /** @param {RTCRtpSender} sender */
  constructor(sender) {
    this.#sender = sender;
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

  /** @returns {number} The rate in bit/s that the current encoding needs, or zero without a track. */
  getRequiredBitrate() {
    const encodings = this.#sender.track ? this.#sender.getParameters().encodings : [];
    // A page can raise maxBitrate. Probes for such a rate would override the forwarder's REMB limit.
    return encodings.reduce((sum, { active, maxBitrate = 0 }) => sum + (active ? Math.min(maxBitrate, LAYERS[LAYERS.length - 1].bitrate) : 0), 0);
  }

  /** @param {boolean} needsKeyframe */
  async #applyEncoding(needsKeyframe) {
    if (!this.#sender.track) return;
    const { width = Infinity, height = LAYERS[LAYERS.length - 1].size } = this.#sender.track.getSettings();
    const cameraSize = Math.min(width, height);
    const layerCount = Math.min(this.#demandedLayerCount, Math.max(LAYERS.filter(({ size }) => cameraSize >= MIN_SIZE_SHARE * size).length, 1));
    const parameters = this.#sender.getParameters();
    // Otherwise Chromium shrinks all layers at a low rate, and growing them again takes 7 s.
    parameters.degradationPreference = 'maintain-resolution';
    for (const [layer, encoding] of parameters.encodings.entries()) {
      if (parameters.encodings.length > 1) {
        Object.assign(encoding, getLayerEncoding(layer, cameraSize, true), { active: layer < layerCount });
      } else if ('scalabilityMode' in encoding) {
        Object.assign(encoding, getLayerEncoding(layerCount - 1, cameraSize), { scalabilityMode: `L${layerCount}T1` });
      } else {
        // A single layer at the top rate would be suspended for every viewer with a narrow link.
        Object.assign(encoding, getLayerEncoding(Math.min(layerCount - 1, 1), cameraSize));
      }
    }
    await this.#sender.setParameters(parameters, { encodingOptions: parameters.encodings.map(() => ({ keyFrame: needsKeyframe })) });
  }
}
