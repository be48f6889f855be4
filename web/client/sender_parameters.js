/** Bounds the attempts on a closed connection, which fails each one. */
const MAX_ATTEMPT_COUNT = 5;

/**
 * Reads, modifies and sets the parameters of sender. Chromium invalidates parameters that were read before it
 * reacts to a failure of its encoder, so an attempt that ends with InvalidStateError is repeated with current ones.
 * @param {RTCRtpSender} sender
 * @param {(parameters: RTCRtpSendParameters) => boolean} modifyParameters Returns false if there is nothing to set.
 * @param {boolean} [needsKeyframe] Only Chromium produces one on demand.
 */
export async function updateSenderParameters(sender, modifyParameters, needsKeyframe = false) {
  for (let attemptCount = 1; ; attemptCount++) {
    const parameters = sender.getParameters();
    if (!modifyParameters(parameters)) return;
    try {
      return await sender.setParameters(parameters, { encodingOptions: parameters.encodings.map(() => ({ keyFrame: needsKeyframe })) });
    } catch (error) {
      if (/** @type {Error} */ (error).name !== 'InvalidStateError' || attemptCount === MAX_ATTEMPT_COUNT) throw error;
    }
  }
}
