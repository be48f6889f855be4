// Summarizes a session's media for the lesson's history. api/signaling/quality.go defines the metrics.

/** @import { LinkSample } from './quality.js' */

import { IMPAIRED_QUALITY_REPORT_INTERVAL_MS, MAX_QUALITY_PERIOD_COUNT, QUALITY_REPORT_INTERVAL_MS } from './protocol.js';
import { createGrowthGetter, MIN_PACKET_COUNT } from './quality.js';

const SAMPLE_MS = 5000;
/** A longer time without a poll is a sleep or an outage, about which nothing is known. */
const MAX_POLL_GAP_MS = 5000;
/** Two polls without a frame. The browser's own freezeCount also counts a slot's change of source, and a static screen. */
const MIN_FREEZE_MS = 400;
/** A sample that reaches one of these is reported early and unmerged. They are below the limits of the server's diagnosis. */
const IMPAIRED_METRICS = {
  freeze_ms: 1, round_trip_ms: 700, downlink_loss_permille: 20, uplink_loss_permille: 20,
  downlink_deficit_permille: 500, uplink_deficit_permille: 500, cpu_limit_permille: 400,
};

/**
 * @typedef {object} QualityPoll
 * @property {number} timeMs
 * @property {any[]} statistics The entries of an RTCStatsReport.
 * @property {LinkSample} uplink
 * @property {LinkSample} downlink
 * @property {boolean} isCPULimited
 * @property {boolean} isUnresponsive Nothing arrives from the forwarder.
 * @property {boolean} hasTiles
 * @property {string} [cameraTrackID] That of the published camera.
 * @property {Map<string, number>} cameraIndexes The member index of each displayed camera, by track ID.
 */

/** The sums of one direction. */
const createLinkTotals = () => ({ packetCount: 0, lostCount: 0, deficitMs: 0 });

/** The sums of the polls of one period. */
class PeriodTotals {
  durationMs = 0;
  cpuLimitMs = 0;
  /** The integral of the round trip over time. */
  roundTripSum = 0;
  receivedHeight = 0;
  sentHeight = 0;
  largestIndex = 0;
  /** @type {Map<number, {durationMs: number, count: number}>} By member index. */
  freezes = new Map();
  links = { uplink: createLinkTotals(), downlink: createLinkTotals() };

  /** @param {number} startTimeMs */
  constructor(startTimeMs) {
    this.startTimeMs = startTimeMs;
  }

  /**
   * @param {'uplink' | 'downlink'} direction
   * @param {ReturnType<typeof createLinkTotals>} added
   */
  addLinkTotals(direction, { packetCount, lostCount, deficitMs }) {
    const link = this.links[direction];
    link.packetCount += packetCount;
    link.lostCount += lostCount;
    link.deficitMs += deficitMs;
  }

  /**
   * @param {PeriodTotals} next
   * @returns {boolean} Whether both are adjacent, unimpaired and have the same layers, so that this period now includes next.
   */
  mergePeriod(next) {
    const isAdjacent = next.startTimeMs - (this.startTimeMs + this.durationMs) < 1;
    if (!isAdjacent || this.isImpaired() || next.isImpaired() || this.receivedHeight !== next.receivedHeight || this.sentHeight !== next.sentHeight) return false;
    this.durationMs += next.durationMs;
    this.cpuLimitMs += next.cpuLimitMs;
    this.roundTripSum += next.roundTripSum;
    this.addLinkTotals('uplink', next.links.uplink);
    this.addLinkTotals('downlink', next.links.downlink);
    return true;
  }

  isImpaired() {
    const metrics = this.computeMetrics();
    return Object.entries(IMPAIRED_METRICS).some(([name, limit]) => metrics[name] >= limit);
  }

  /** @returns {Record<string, number>} Positive integers. */
  computeMetrics() {
    const { durationMs, links: { uplink, downlink } } = this;
    const [frozenIndex, freeze] = [...this.freezes].sort(([, first], [, second]) => second.durationMs - first.durationMs)[0] ?? [];
    const getLossPermille = (/** @type {typeof uplink} */ link) => 1000 * Math.min(link.lostCount / Math.max(link.packetCount, MIN_PACKET_COUNT), 1);
    const metrics = {
      duration_ms: durationMs, watched_index: frozenIndex ?? this.largestIndex, freeze_ms: freeze?.durationMs ?? 0, freeze_count: freeze?.count ?? 0,
      received_height: this.receivedHeight, sent_height: this.sentHeight, round_trip_ms: this.roundTripSum / durationMs,
      downlink_loss_permille: getLossPermille(downlink), uplink_loss_permille: getLossPermille(uplink),
      downlink_deficit_permille: (1000 * downlink.deficitMs) / durationMs, uplink_deficit_permille: (1000 * uplink.deficitMs) / durationMs,
      cpu_limit_permille: (1000 * this.cpuLimitMs) / durationMs,
    };
    return Object.fromEntries(Object.entries(metrics).filter(([, value]) => value >= 0.5).map(([name, value]) => [name, Math.round(value)]));
  }
}

/** Turns polls into samples of SAMPLE_MS, and sends them in few messages. */
export class QualityReporter {
  /** @type {PeriodTotals | null} */
  #sample = null;
  /** @type {PeriodTotals[]} */
  #unsentPeriods = [];
  #pollTimeMs = -Infinity;
  /** @type {number | undefined} */
  #reportTimeMs;
  #hasReported = false;
  /** @type {Map<string, {frameCount: number, frameTimeMs: number}>} The last progress of each camera, by member index and track ID. */
  #cameras = new Map();
  /** @type {Map<string, any>} */
  #previousVideoEntries = new Map();
  #sendReport;

  /** @param {(report: {periods: object[]}) => boolean} sendReport Returns false while no gateway takes it. */
  constructor(sendReport) {
    this.#sendReport = sendReport;
  }

  /** @param {QualityPoll} poll */
  observePoll(poll) {
    const { timeMs } = poll;
    const elapsedMs = timeMs - this.#pollTimeMs;
    this.#pollTimeMs = timeMs;
    this.#reportTimeMs ??= timeMs;
    if (elapsedMs > MAX_POLL_GAP_MS) {
      this.#finishSample();
      this.#cameras.clear();
      return;
    }
    const sample = (this.#sample ??= new PeriodTotals(timeMs - elapsedMs));
    sample.durationMs += elapsedMs;
    if (poll.isCPULimited) sample.cpuLimitMs += elapsedMs;
    const roundTripSeconds = poll.statistics.find((entry) => entry.nominated && entry.currentRoundTripTime)?.currentRoundTripTime ?? 0;
    sample.roundTripSum += elapsedMs * (poll.uplink.roundTripMs || 1000 * roundTripSeconds);
    this.#observeLinks(sample, poll, elapsedMs);
    this.#observeCameras(sample, poll, elapsedMs);
    if (sample.durationMs < SAMPLE_MS) return;
    this.#finishSample();
    const isUrgent = !this.#hasReported || this.#unsentPeriods.some((period) => period.isImpaired());
    if (timeMs - this.#reportTimeMs >= (isUrgent ? IMPAIRED_QUALITY_REPORT_INTERVAL_MS : QUALITY_REPORT_INTERVAL_MS)) this.flushPeriods(timeMs);
  }

  /**
   * Sends all that has been measured.
   * @param {number} timeMs
   */
  flushPeriods(timeMs) {
    this.#finishSample();
    const periods = this.#unsentPeriods.map((period) => ({ age_ms: Math.round(timeMs - period.startTimeMs), ...period.computeMetrics() }));
    if (periods.length === 0 || !this.#sendReport({ periods })) return;
    [this.#unsentPeriods, this.#reportTimeMs, this.#hasReported] = [[], timeMs, true];
  }

  #finishSample() {
    if (this.#sample && !this.#unsentPeriods.at(-1)?.mergePeriod(this.#sample)) this.#unsentPeriods = [...this.#unsentPeriods, this.#sample].slice(-MAX_QUALITY_PERIOD_COUNT);
    this.#sample = null;
  }

  /**
   * @param {PeriodTotals} sample
   * @param {QualityPoll} poll
   * @param {number} elapsedMs
   */
  #observeLinks(sample, { statistics, uplink, downlink, isUnresponsive, hasTiles, cameraTrackID }, elapsedMs) {
    const getDeficitMs = (/** @type {LinkSample} */ link) => elapsedMs * Math.max(1 - link.rateShare, 0);
    sample.addLinkTotals('uplink', { ...uplink, deficitMs: isUnresponsive && cameraTrackID ? elapsedMs : getDeficitMs(uplink) });
    const videoEntries = statistics.filter((entry) => entry.type === 'inbound-rtp' && entry.kind === 'video');
    const getGrowth = createGrowthGetter(this.#previousVideoEntries);
    this.#previousVideoEntries = new Map(videoEntries.map((entry) => [entry.id, entry]));
    // Without video, the downlink's gaps include the losses of the speakers' uplinks.
    if (!hasTiles) return;
    // The proactive copies that a lossy link gets would halve its share of lost packets.
    const repeatedCount = videoEntries.reduce((sum, entry) => sum + getGrowth(entry, 'retransmittedPacketsReceived'), 0);
    const packetCount = Math.max(downlink.packetCount - repeatedCount, 0) + downlink.lostCount;
    sample.addLinkTotals('downlink', { packetCount, lostCount: downlink.lostCount, deficitMs: isUnresponsive ? elapsedMs : getDeficitMs(downlink) });
  }

  /**
   * @param {PeriodTotals} sample
   * @param {QualityPoll} poll
   * @param {number} elapsedMs
   */
  #observeCameras(sample, { timeMs, statistics, cameraIndexes, cameraTrackID }, elapsedMs) {
    const previousCameras = this.#cameras;
    this.#cameras = new Map();
    const ownSource = cameraTrackID && statistics.find((entry) => entry.type === 'media-source' && entry.trackIdentifier === cameraTrackID);
    for (const entry of statistics) {
      if (ownSource && entry.mediaSourceId === ownSource.id) sample.sentHeight = Math.max(sample.sentHeight, entry.frameHeight ?? 0);
      const memberIndex = entry.type === 'inbound-rtp' && cameraIndexes.get(entry.trackIdentifier);
      if (!memberIndex) continue;
      if (entry.frameHeight > sample.receivedHeight) [sample.receivedHeight, sample.largestIndex] = [entry.frameHeight, memberIndex];
      const key = `${memberIndex} ${entry.trackIdentifier}`;
      const previous = previousCameras.get(key);
      const camera = previous && previous.frameCount === entry.framesDecoded ? previous : { frameCount: entry.framesDecoded, frameTimeMs: timeMs };
      this.#cameras.set(key, camera);
      const stalledMs = timeMs - camera.frameTimeMs;
      if (stalledMs < MIN_FREEZE_MS) continue;
      const isNew = stalledMs - elapsedMs < MIN_FREEZE_MS;
      const { durationMs = 0, count = 0 } = sample.freezes.get(memberIndex) ?? {};
      sample.freezes.set(memberIndex, { durationMs: durationMs + (isNew ? stalledMs : elapsedMs), count: count + Number(isNew) });
    }
  }
}
