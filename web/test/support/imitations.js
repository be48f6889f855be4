// These run in a page of Chromium, before its scripts. They follow the browsers' documentation; no such device was used.

// Leaves the features of Safari 16.4 on an iPad in Low Power Mode.
export function imitateSafari() {
  const removedMembers = [
    [globalThis, 'ImageCapture MediaStreamTrackProcessor requestIdleCallback scheduler'],
    [AbortSignal, 'any'],
    [Array, 'fromAsync'],
    [Element.prototype, 'checkVisibility moveBefore'],
    [HTMLElement.prototype, 'popover showPopover hidePopover togglePopover'],
    [Iterator.prototype, 'drop every filter find flatMap forEach map reduce some take toArray'],
    [Map, 'groupBy'],
    [globalThis.MediaDevices?.prototype ?? {}, 'getDisplayMedia'],
    [Object, 'groupBy'],
    [Promise, 'withResolvers try'],
    [RTCRtpReceiver.prototype, 'jitterBufferTarget playoutDelayHint'],
    [Set.prototype, 'difference intersection isSubsetOf isSupersetOf union'],
    [URL, 'canParse parse'],
    [Uint8Array, 'fromBase64'],
  ];
  for (const [owner, names] of removedMembers) for (const name of names.split(' ')) delete owner[name];
  const removeScalabilityMode = (encodings) => encodings?.map((encoding) => ({ ...encoding, scalabilityMode: undefined }));
  const { addTransceiver } = RTCPeerConnection.prototype;
  RTCPeerConnection.prototype.addTransceiver = function (kind, options) {
    return addTransceiver.call(this, kind, { ...options, sendEncodings: removeScalabilityMode(options?.sendEncodings) });
  };
  // The second parameter, which requests a keyframe, is dropped too.
  const { setParameters } = RTCRtpSender.prototype;
  RTCRtpSender.prototype.setParameters = function (parameters) {
    return setParameters.call(this, { ...parameters, encodings: removeScalabilityMode(parameters.encodings) });
  };
  const { get, set } = Object.getOwnPropertyDescriptor(HTMLMediaElement.prototype, 'srcObject');
  Object.defineProperty(HTMLMediaElement.prototype, 'srcObject', {
    get,
    set(stream) {
      this.autoplay = false;
      set.call(this, stream);
    },
  });
}

// Reports a hardware encoder for `_KEY` modes only. The software encoder then produces that mode.
export function imitateChromebook() {
  navigator.mediaCapabilities.encodingInfo = async ({ video }) => ({ supported: true, smooth: true, powerEfficient: video.scalabilityMode.endsWith('_KEY') });
}
