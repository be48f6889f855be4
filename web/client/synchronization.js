const INTERVAL_MS = 1000;
/** Beyond this, a conversation suffers more from delay than from the offset. */
const MAX_VIDEO_DELAY_MS = 250;
/** Holds audio until the repair of a burst of five lost packets has arrived. */
const LOSSY_AUDIO_DELAY_MS = 160;
/** An interval is lossy if it has this many lost packets, and conceals two of their length. */
const MIN_LOST_PACKET_COUNT = 3;
const MIN_CONCEALED_SAMPLE_COUNT = 2 * 960;
/** The longer buffer lasts for this many intervals after a lossy one. */
const HOLD_INTERVAL_COUNT = 20;

const COUNTER_NAMES = /** @type {const} */ (['jitterBufferDelay', 'jitterBufferEmittedCount', 'concealedSamples', 'silentConcealedSamples', 'packetsLost', 'nackCount']);

/** @typedef {Record<typeof COUNTER_NAMES[number], number>} AudioCounters */

/**
 * Lengthens the audio jitter buffer while loss is audible: a browser adds 20 ms only if that saves 1% of
 * the samples. It delays video by as much as that buffer delays audio. The browser cannot pair the
 * streams itself, because each slot carries changing sources.
 * @param {RTCRtpReceiver[]} audioReceivers
 * @param {RTCRtpReceiver[]} videoReceivers
 * @returns {() => void} Stops the synchronization.
 */
export function startLipSync(audioReceivers, videoReceivers) {
  let previous = sumCounters([]);
  let remainingHoldCount = 0;
  const timer = setInterval(async () => {
    const current = await Promise.all(audioReceivers.map((receiver) => receiver.getStats())).then(sumCounters, () => previous);
    const growth = createCounters((name) => current[name] - previous[name]);
    previous = current;
    if (growth.jitterBufferEmittedCount <= 0) return;
    remainingHoldCount = hasAudibleLoss(growth) ? HOLD_INTERVAL_COUNT : Math.max(remainingHoldCount - 1, 0);
    for (const receiver of audioReceivers) receiver.jitterBufferTarget = remainingHoldCount > 0 ? LOSSY_AUDIO_DELAY_MS : null;
    const audioDelayMs = (1000 * growth.jitterBufferDelay) / growth.jitterBufferEmittedCount;
    for (const receiver of videoReceivers) receiver.jitterBufferTarget = Math.min(Math.max(audioDelayMs, 0), MAX_VIDEO_DELAY_MS);
  }, INTERVAL_MS);
  return () => clearInterval(timer);
}

/**
 * The end of a talkspurt is concealed too, but loses no packet. A repair cancels its loss in packetsLost, however late it is.
 * @param {AudioCounters} growth
 */
function hasAudibleLoss(growth) {
  return Math.max(growth.packetsLost, growth.nackCount) >= MIN_LOST_PACKET_COUNT && growth.concealedSamples - growth.silentConcealedSamples >= MIN_CONCEALED_SAMPLE_COUNT;
}

/** @param {(name: keyof AudioCounters) => number} getValue */
function createCounters(getValue) {
  return /** @type {AudioCounters} */ (Object.fromEntries(COUNTER_NAMES.map((name) => [name, getValue(name)])));
}

/** @param {RTCStatsReport[]} reports */
function sumCounters(reports) {
  const entries = reports.flatMap((report) => [...report.values()]);
  return createCounters((name) => entries.reduce((sum, entry) => sum + (entry[name] ?? 0), 0));
}
