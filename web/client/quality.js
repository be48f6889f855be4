import { LAYERS } from './camera_modes.js';

/** @typedef {'good' | 'fair' | 'poor' | 'none'} Quality */
/** @typedef {{uplink: Quality, downlink: Quality}} ConnectionQuality */

/**
 * @typedef {object} LinkSample One direction between two polls.
 * @property {number} timeMs
 * @property {number} packetCount
 * @property {number} lostCount
 * @property {number} roundTripMs
 * @property {number} rateShare The estimated capacity over the rate that the media needs.
 */

/** From the best to the worst. */
export const QUALITIES = /** @type {const} */ (['good', 'fair', 'poor', 'none']);

const WINDOW_MS = 4000;
/** A shorter history shows the start of the bandwidth estimation instead of the link. */
const MIN_HISTORY_MS = 2000;
/** Keeps one lost packet of a silent microphone from counting as a high loss. */
export const MIN_PACKET_COUNT = 50;
/** After this many polls with sent packets and no reply, the packets count as lost. It is 4 s and 8 s; browsers send a report within 1.5 s and 7.5 s. */
const MAX_UNANSWERED_POLL_COUNTS = { video: 16, audio: 32 };
/** The first row with a limit that the link violates gives its quality. The rate shares are about those of the middle and the top layer. */
const QUALITY_LIMITS = /** @type {const} */ ([
  { quality: 'poor', lossShare: 0.1, roundTripMs: 800, rateShare: 0.4 },
  { quality: 'fair', lossShare: 0.03, roundTripMs: 400, rateShare: 0.85 },
]);

/** @param {number[]} values */
const getMedian = (values) => values.sort((first, second) => first - second)[values.length >> 1];

/**
 * @param {Map<string, any>} previousEntries Those of an earlier RTCStatsReport, by ID.
 * @returns {(entry: any, name: string) => number} Gives zero for a counter that is new or absent.
 */
export function createGrowthGetter(previousEntries) {
  return (entry, name) => Math.max(entry?.[name] - previousEntries.get(entry?.id)?.[name], 0) || 0;
}

/**
 * Firefox reports no estimate of its uplink, and a forwarder hides the losses of an overflow from it. But it pauses the
 * upper encodings of a simulcast camera while its estimate is too low for them.
 * @param {any[]} statistics
 * @param {(entry: any, name: string) => number} getGrowth
 * @param {number} activeEncodingCount
 * @returns {number} The base layer's rate while no other active encoding is sent, else zero.
 */
function estimateSimulcastKbps(statistics, getGrowth, activeEncodingCount) {
  const sendingCount = statistics.filter((entry) => entry.type === 'outbound-rtp' && entry.rid && getGrowth(entry, 'framesSent') > 0).length;
  return activeEncodingCount > 1 && sendingCount === 1 ? LAYERS[0].bitrate / 1000 : 0;
}

/** Rates one direction by its last WINDOW_MS. */
class LinkWindow {
  /** @type {LinkSample[]} */
  #samples = [];

  /**
   * @param {LinkSample} sample
   * @returns {Quality}
   */
  addSample(sample) {
    const samples = (this.#samples = [...this.#samples.filter(({ timeMs }) => sample.timeMs - timeMs < WINDOW_MS), sample]);
    if (sample.timeMs - samples[0].timeMs < MIN_HISTORY_MS) return 'good';
    const listValues = (/** @type {keyof LinkSample} */ name) => samples.map((other) => other[name]);
    const sumValues = (/** @type {keyof LinkSample} */ name) => listValues(name).reduce((sum, value) => sum + value);
    const lossShare = sumValues('lostCount') / Math.max(sumValues('packetCount'), MIN_PACKET_COUNT);
    const [roundTripMs, rateShare] = [getMedian(listValues('roundTripMs')), getMedian(listValues('rateShare'))];
    return QUALITY_LIMITS.find((limit) => lossShare > limit.lossShare || roundTripMs > limit.roundTripMs || rateShare < limit.rateShare)?.quality ?? 'good';
  }
}

/** Rates both directions of a transport by loss, delay and capacity. */
export class QualityMonitor {
  /** @type {ConnectionQuality} */
  quality = { uplink: 'good', downlink: 'good' };
  #uplink = new LinkWindow();
  #downlink = new LinkWindow();
  /** @type {Map<string, any>} */
  #previousEntries = new Map();
  #unansweredPollCounts = { video: 0, audio: 0 };

  /**
   * @param {any[]} statistics The entries of an RTCStatsReport.
   * @param {{timeMs: number, activeEncodingCount: number, requiredUplinkKbps: number, requiredDownlinkKbps: number, downlinkKbps: number}} state A rate of zero is unknown.
   */
  observeStatistics(statistics, { timeMs, activeEncodingCount, requiredUplinkKbps, requiredDownlinkKbps, downlinkKbps }) {
    /** @type {(estimateKbps: number, requiredKbps: number) => LinkSample} */
    const createSample = (estimateKbps, requiredKbps) => ({ timeMs, packetCount: 0, lostCount: 0, roundTripMs: 0, rateShare: estimateKbps && requiredKbps ? estimateKbps / requiredKbps : 1 });
    const getGrowth = createGrowthGetter(this.#previousEntries);
    const entries = new Map(statistics.map((entry) => [entry.id, entry]));
    const estimateKbps = statistics.find((entry) => entry.availableOutgoingBitrate)?.availableOutgoingBitrate / 1000;
    const uplink = createSample(estimateKbps || estimateSimulcastKbps(statistics, getGrowth, activeEncodingCount), requiredUplinkKbps);
    const downlink = createSample(downlinkKbps, requiredDownlinkKbps);
    for (const entry of statistics) {
      // An idle stream keeps its last round trip. A repair cancels its loss in packetsLost.
      if (entry.type === 'outbound-rtp' && getGrowth(entry, 'packetsSent') > 0) {
        const remoteEntry = entries.get(entry.remoteId);
        uplink.packetCount += getGrowth(entry, 'packetsSent');
        uplink.lostCount += Math.max(getGrowth(entry, 'nackCount'), getGrowth(remoteEntry, 'packetsLost'));
        uplink.roundTripMs = Math.max(uplink.roundTripMs, 1000 * (remoteEntry?.roundTripTime ?? 0));
      } else if (entry.type === 'inbound-rtp' && (entry.kind === 'video' || requiredDownlinkKbps === 0)) {
        // Audio counts only without video, because its gaps include the losses of its publisher's uplink.
        downlink.packetCount += getGrowth(entry, 'packetsReceived');
        downlink.lostCount += Math.max(getGrowth(entry, 'nackCount'), getGrowth(entry, 'packetsLost'));
      }
    }
    if (this.#detectUplinkOutage(statistics, getGrowth)) uplink.lostCount = uplink.packetCount;
    this.#previousEntries = entries;
    this.quality = { uplink: this.#uplink.addSample(uplink), downlink: this.#downlink.addSample(downlink) };
    return { uplink, downlink };
  }

  /**
   * A forwarder that receives nothing reports no loss. Otherwise it answers each sender report and connectivity check.
   * @param {any[]} statistics
   * @param {(entry: any, name: string) => number} getGrowth
   */
  #detectUplinkOutage(statistics, getGrowth) {
    const hasReply = statistics.some((entry) => getGrowth(entry, entry.type === 'remote-inbound-rtp' ? 'roundTripTimeMeasurements' : 'responsesReceived') > 0);
    const counts = this.#unansweredPollCounts;
    for (const kind of /** @type {const} */ (['video', 'audio'])) {
      const hasSent = statistics.some((entry) => entry.type === 'outbound-rtp' && entry.kind === kind && getGrowth(entry, 'packetsSent') > 0);
      counts[kind] = hasReply ? 0 : counts[kind] + Number(hasSent);
    }
    return counts.video > MAX_UNANSWERED_POLL_COUNTS.video || counts.audio > MAX_UNANSWERED_POLL_COUNTS.audio;
  }
}
