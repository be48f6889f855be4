// Runs in a page. Replaces the browser's devices with ones that a test can delay, deny and unplug.
// Each has the real fake device's media.
export function installDevices(initialOptions) {
  const { mediaDevices } = navigator;
  const getUserMedia = mediaDevices.getUserMedia.bind(mediaDevices);
  const devices = (globalThis.devices = {
    ids: { audio: ['built-in', 'headset'], video: ['webcam'] },
    isDenied: false,
    busyIDs: [],
    // While it is true, only one device of a kind can be open.
    isExclusive: false,
    // While it is true, requests wait in heldRequests.
    isSlow: false,
    heldRequests: [],
    tracks: [],
    ...initialOptions,
    listLiveIDs: (kind) => devices.tracks.filter((track) => track.kind === kind && track.readyState === 'live').map((track) => track.getSettings().deviceId),
    unplug(kind, deviceID) {
      devices.ids[kind] = devices.ids[kind].filter((id) => id !== deviceID);
      for (const track of devices.tracks.filter((track) => track.readyState === 'live' && track.getSettings().deviceId === deviceID)) {
        track.stop();
        track.dispatchEvent(new Event('ended'));
      }
      mediaDevices.dispatchEvent(new Event('devicechange'));
    },
  });
  mediaDevices.enumerateDevices = async () =>
    Object.entries(devices.ids).flatMap(([kind, ids]) => ids.map((deviceId) => ({ kind: `${kind}input`, deviceId, label: deviceId })));
  mediaDevices.getUserMedia = async (constraints) => {
    const [kind] = Object.keys(constraints);
    if (devices.isSlow) await new Promise((resolve) => devices.heldRequests.push(resolve));
    if (devices.isDenied) throw new DOMException('Permission denied', 'NotAllowedError');
    if (devices.ids[kind].length === 0) throw new DOMException('Requested device not found', 'NotFoundError');
    const deviceId = constraints[kind].deviceId?.exact ?? devices.ids[kind][0];
    if (!devices.ids[kind].includes(deviceId)) throw new OverconstrainedError('deviceId');
    if (devices.busyIDs.includes(deviceId) || (devices.isExclusive && devices.listLiveIDs(kind).length > 0)) throw new DOMException('Device in use', 'NotReadableError');
    const stream = await getUserMedia({ [kind]: kind === 'video' ? { width: 320, height: 180 } : true });
    const [track] = stream.getTracks();
    // The client derives the camera's layers and its required uplink rate from width and height.
    const settings = { ...track.getSettings(), deviceId };
    devices.tracks.push(Object.assign(track, { getSettings: () => settings }));
    return stream;
  };
}

// Runs in a page. The camera shows one color, so that a test can tell whose picture a tile has.
export function installColorCamera(color) {
  const getUserMedia = navigator.mediaDevices.getUserMedia.bind(navigator.mediaDevices);
  navigator.mediaDevices.getUserMedia = async (constraints) => {
    if (constraints.audio) return getUserMedia(constraints);
    const canvas = Object.assign(document.createElement('canvas'), { width: 640, height: 360 });
    const context = Object.assign(canvas.getContext('2d'), { fillStyle: color });
    setInterval(() => context.fillRect(0, 0, canvas.width, canvas.height), 50);
    return canvas.captureStream();
  };
}

// Runs in a page. The shared screen is a slide of 1920x1080 pixels.
export function installSlide() {
  navigator.mediaDevices.getDisplayMedia = async () => {
    const canvas = Object.assign(document.createElement('canvas'), { width: 1920, height: 1080 });
    const context = canvas.getContext('2d');
    setInterval(() => {
      Object.assign(context, { fillStyle: 'white' }).fillRect(0, 0, canvas.width, canvas.height);
      Object.assign(context, { fillStyle: 'black', font: '96px sans-serif' }).fillText('Photosynthesis', 120, 200);
    }, 200);
    return canvas.captureStream();
  };
}
