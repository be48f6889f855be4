// Encodes an animation as VP9 L3T1 with Chromium, and prints its pictures as JSON:
//   node tools/record_test_pattern.js > ../internal/demo/test_pattern.json

import { launchChromium } from '../test/support/browser.js';

async function recordPictures(pictureCount) {
  const canvas = Object.assign(document.createElement('canvas'), { width: 1280, height: 720 });
  const context = canvas.getContext('2d');
  let drawCount = 0;
  setInterval(() => {
    const angle = (2 * Math.PI * drawCount++) / pictureCount;
    Object.assign(context, { fillStyle: '#1d3461', font: '64px sans-serif', textAlign: 'center' });
    context.fillRect(0, 0, canvas.width, canvas.height);
    context.fillStyle = '#f1f4f9';
    context.fillText('Test pattern', 640, 380);
    context.fillStyle = '#f5c04a';
    context.beginPath();
    context.arc(640 + 270 * Math.cos(angle), 360 + 270 * Math.sin(angle), 36, 0, 2 * Math.PI);
    context.fill();
  }, 1000 / 30);

  const [publisher, viewer] = [new RTCPeerConnection({ encodedInsertableStreams: true }), new RTCPeerConnection()];
  publisher.onicecandidate = ({ candidate }) => viewer.addIceCandidate(candidate);
  viewer.onicecandidate = ({ candidate }) => publisher.addIceCandidate(candidate);
  const transceiver = publisher.addTransceiver(canvas.captureStream().getTracks()[0], { sendEncodings: [{ scalabilityMode: 'L3T1', maxBitrate: 1_200_000 }] });
  transceiver.setCodecPreferences(RTCRtpReceiver.getCapabilities('video').codecs.filter((codec) => codec.sdpFmtpLine === 'profile-id=0'));
  const { readable, writable } = transceiver.sender.createEncodedStreams();
  await publisher.setLocalDescription();
  await viewer.setRemoteDescription(publisher.localDescription);
  await viewer.setLocalDescription();
  await publisher.setRemoteDescription({ type: 'answer', sdp: viewer.localDescription.sdp.replace('profile-id=0', 'profile-id=0;x-google-start-bitrate=1500') });

  const writer = writable.getWriter();
  const pictures = new Map();
  for await (const frame of readable) {
    if (pictures.size === pictureCount && !pictures.has(frame.timestamp)) break;
    pictures.set(frame.timestamp, [...(pictures.get(frame.timestamp) ?? []), new Uint8Array(frame.data).toBase64()]);
    writer.write(frame);
  }
  return [...pictures.values()];
}

let closeBrowser;
const browser = await launchChromium({ after: (close) => (closeBrowser = close) });
const pictures = await (await browser.newPage()).evaluate(recordPictures, 60);
await closeBrowser();
if (pictures.some((frames) => frames.length !== 3)) throw new Error(`expected 3 layers in every picture; got ${pictures.map((frames) => frames.length)}`);
console.log(JSON.stringify(pictures));
