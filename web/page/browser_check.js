// A classic ES5 script, because a browser that is too old fails to parse the modules.

(function checkBrowser() {
  function isSupported() {
    try {
      // Lookbehind, of Safari 16.4, is the newest feature that the modules require.
      new RegExp('(?<=a)');
      var capabilities = navigator.mediaDevices && window.RTCPeerConnection ? RTCRtpReceiver.getCapabilities('video') : null;
      return capabilities !== null && capabilities.codecs.some(function (codec) {
        return codec.mimeType.toLowerCase() === 'video/vp9';
      });
    } catch (error) {
      console.error(error);
      return false;
    }
  }
  /** @type {HTMLElement} */ (document.getElementById('unsupported')).hidden = isSupported();
})();
