const INTERVAL_MS = 1000;
/** Beyond this, a conversation suffers more from delay than from the offset. */
const MAX_VIDEO_DELAY_MS = 250;

/**
 * Delays video by as much as the audio jitter buffer delays audio. The browser cannot pair the
 * streams itself, because each slot carries changing sources.
 * @param {RTCRtpReceiver[]} audioReceivers
 * @param {RTCRtpReceiver[]} videoReceivers
 * @returns {() => void} Stops the synchronization.
 */
export function startLipSync(audioReceivers, videoReceivers) {
  let previous = { delaySeconds: 0, sampleCount: 0 };
  const timer = setInterval(async () => {
    const current = await sumJitterBufferStatistics(audioReceivers).catch(() => previous);
    const sampleCount = current.sampleCount - previous.sampleCount;
    const audioDelayMs = (1000 * (current.delaySeconds - previous.delaySeconds)) / sampleCount;
    previous = current;
    if (sampleCount <= 0) return;
    for (const receiver of videoReceivers) receiver.jitterBufferTarget = Math.min(Math.max(audioDelayMs, 0), MAX_VIDEO_DELAY_MS);
  }, INTERVAL_MS);
  return () => clearInterval(timer);
}

/** @param {RTCRtpReceiver[]} receivers */
async function sumJitterBufferStatistics(receivers) {
  const total = { delaySeconds: 0, sampleCount: 0 };
  for (const report of await Promise.all(receivers.map((receiver) => receiver.getStats()))) {
    report.forEach((entry) => {
      total.delaySeconds += entry.jitterBufferDelay ?? 0;
      total.sampleCount += entry.jitterBufferEmittedCount ?? 0;
    });
  }
  return total;
}
