const POLL_INTERVAL_MS = 100;
/** A captured screen repeats its picture each second. A canvas or a virtual camera does not, and so would answer no keyframe request. */
const MAX_IDLE_MS = 1200;

/**
 * Chromium's encoder may drop the picture with a new slide, and the track of an unchanged screen has its next
 * picture only after 1 s. This makes the track repeat a picture that was captured but not encoded, or that it does not repeat itself.
 * @param {RTCRtpSender} sender
 * @param {number} pollIntervalMs
 * @returns {() => void} Stops the repetition.
 */
export function startFrameRepetition(sender, pollIntervalMs = POLL_INTERVAL_MS) {
  if (!('ImageCapture' in globalThis)) return () => {};
  let previous = { capturedCount: 0, encodedCount: 0 };
  let isPending = false;
  // A hidden tab polls only once per second.
  let lastPollMs = performance.now();
  let idleStartMs = lastPollMs;
  const pollSender = async () => {
    const { track } = sender;
    if (!track) return;
    const current = { capturedCount: 0, encodedCount: 0 };
    (await sender.getStats()).forEach((entry) => {
      if (entry.type === 'media-source') current.capturedCount = entry.frames;
      if (entry.type === 'outbound-rtp') current.encodedCount = entry.framesEncoded;
    });
    const [hasCaptured, hasEncoded] = [current.capturedCount !== previous.capturedCount, current.encodedCount !== previous.encodedCount];
    const isDropped = isPending && !hasCaptured && !hasEncoded;
    [previous, isPending] = [current, hasCaptured && !hasEncoded];
    const isIdle = !hasCaptured && performance.now() - idleStartMs >= MAX_IDLE_MS;
    if (hasCaptured) idleStartMs = lastPollMs;
    lastPollMs = performance.now();
    if (isIdle) idleStartMs = lastPollMs;
    // A new consumer of a track makes its source deliver the current picture.
    // @ts-expect-error TypeScript's DOM types lack grabFrame.
    if (isDropped || isIdle) (await new ImageCapture(track).grabFrame()).close();
  };
  // A poll fails if the track or the connection has ended.
  const timer = setInterval(() => pollSender().catch(() => {}), pollIntervalMs);
  return () => clearInterval(timer);
}
