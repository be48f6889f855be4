/** @import { Adopt, Answer, Assignment, Offer, ServerMessage, Tile, UplinkTimeout } from './messages.js' */
/** @import { ConnectionQuality } from './quality.js' */
/** @import { SourceKind, TileRequest } from './sources.js' */

import { LAYERS } from './camera_modes.js';
import { CPUMonitor } from './cpu_monitor.js';
import { NetworkFrame } from './network_frame.js';
import { PATH_POLL_INTERVAL_MS, PathMonitor } from './path_monitor.js';
import { PLANNED_MOVE_TIMEOUT_MS, REHOME_TIMEOUT_MS, RESUMED_PATH_TIMEOUT_MS, TRANSPORT_CONNECT_TIMEOUT_MS, VIEWER_STATUS_PRECEDENCE_MS } from './protocol.js';
import { PollTimer } from './poll_timer.js';
import { QualityMonitor } from './quality.js';
import { QualityReporter } from './quality_reporter.js';
import { SlotHistory } from './slot_history.js';
import { SlotStatusReader } from './slot_status.js';
import { assignSlots, getMemberIndex, getSourceID, getSourceKind, isSelectedCamera } from './sources.js';
import { IS_FIREFOX, Transport } from './transport.js';
import { TURNPolicy } from './turn_policy.js';
import { VoiceActivity } from './voice_activity.js';

/** A slot's change of source has no event, so it is polled. */
const POLL_INTERVAL_MS = 30;
/** The next transport is prepared after the current one has started. */
const SPARE_DELAY_MS = 2000;
/** By then the page knows a new local address too. Its own transport has less audio delay, and its echo canceller. */
const FRAME_LIFETIME_MS = 4000;

/**
 * @typedef {object} MediaListener
 * @property {(body: object) => void} send
 * @property {(body: object) => void} sendWhileResuming
 * @property {(offer: Offer) => Promise<unknown>} sendOffer
 * @property {() => void} onChange
 * @property {(memberIndex: number) => void} onSpeakerSelected The forwarder has selected a speaker, because it has no gateway.
 * @property {() => void} onSelectionEnded The slot of the selected camera shows a subscribed source again.
 * @property {() => void} onAddressChange
 * @property {() => void} onPathRecovered
 * @property {() => number} getJoinedDurationMs Zero while no gateway has acknowledged the session.
 * @property {(error: Error) => void} onFailed
 */

/** A session's media: its tiles and tracks, and the succession of transports that carry them. */
export class MediaConnection {
  /** The loudest other members. Its tracks change with the transport. */
  audioStream = new MediaStream();
  estimateKbps = 0;
  isLayoutRefused = false;
  isServerOverloaded = false;
  cpuMonitor = new CPUMonitor(navigator.hardwareConcurrency);
  voiceActivity = new VoiceActivity();
  /** @type {Set<number>} */
  suspendedSourceIDs = new Set();
  /** @type {Set<number>} */
  reducedSourceIDs = new Set();
  /** @type {Tile[]} */
  tiles = [];
  /** @type {Transport | null} The newest transport. */
  transport = null;
  /** @type {Transport | null} The old transport of a planned move. */
  #replacedTransport = null;
  /** @type {Transport | null} Has its offer ready, which takes 200 ms that a failover then saves. It has no traffic. */
  #spareTransport = null;
  /** @type {Map<number, MediaStreamTrack>} */
  #videoTracks = new Map();
  /** @type {Map<SourceKind, MediaStreamTrack | null>} */
  #localTracks = new Map();
  /** @type {Assignment | null} */
  #assignment = null;
  /** A page that resumes a session sets it before the first offer. */
  lastTransportID = 0;
  #slotHistory = new SlotHistory();
  #slotStatus = new SlotStatusReader();
  /** @type {number | undefined} The source ID of the camera that the forwarder has selected. */
  #selectedID;
  /** @type {number | undefined} Its slot, until that shows another source. */
  #selectedSlot;
  /** The transport whose forwarder reported suspendedSourceIDs. */
  #statusTransportID = 0;
  #statusPrecedenceEnd = 0;
  #transportStartTime = 0;
  #pollTimer;
  #pathTimer;
  #pathMonitor = new PathMonitor();
  #turnPolicy = new TURNPolicy();
  #qualityMonitor = new QualityMonitor();
  #qualityReporter = new QualityReporter((quality) => {
    this.#listener.send({ quality });
    return this.#listener.getJoinedDurationMs() > 0;
  });
  /** @type {TileRequest[]} */
  #requests = [];
  /** The video slots of the next transport. */
  #slotCount;
  #maxSlotCount;
  #listener;

  /**
   * @param {number} slotCount
   * @param {number} maxSlotCount Replaces slotCount once more tiles are requested.
   * @param {MediaListener} listener
   */
  constructor(slotCount, maxSlotCount, listener) {
    this.#maxSlotCount = maxSlotCount;
    this.#slotCount = slotCount;
    this.#listener = listener;
    this.#pollTimer = setInterval(() => this.#pollTransports(), POLL_INTERVAL_MS);
    this.#pathTimer = new PollTimer(() => this.#pollPath(), PATH_POLL_INTERVAL_MS);
  }

  close() {
    this.#qualityReporter.flushPeriods(performance.now());
    clearInterval(this.#pollTimer);
    this.#pathTimer.stop();
    for (const transport of this.#getTransports()) transport.close();
    this.#spareTransport?.close();
    this.transport = this.#replacedTransport = this.#spareTransport = null;
  }

  /**
   * @param {SourceKind} kind
   * @param {MediaStreamTrack | null} track
   */
  async setLocalTrack(kind, track) {
    this.#localTracks.set(kind, track);
    await Promise.all(this.#getTransports().map((transport) => transport.setTrack(kind, track)));
  }

  /** @param {TileRequest[]} requests */
  setTiles(requests) {
    this.#requests = requests;
    // Adopting the slots of a forwarder without a gateway keeps the tiles playing at the resume.
    const previousTiles = [...this.tiles.filter(({ slot }) => !this.#slotStatus.slots.has(slot)), ...this.#slotStatus.slots.values()];
    // A subscription applies to both transports of a planned move.
    const tiles = assignSlots(requests, previousTiles, Math.min(this.#slotCount, ...this.#getTransports().map((transport) => transport.videoSlotCount)));
    if (JSON.stringify(tiles) === JSON.stringify(this.tiles)) return;
    this.tiles = tiles;
    this.#slotHistory.recordTiles(tiles);
    // A source that returns before the next poll must not get the track of its former slot.
    for (const sourceID of this.#videoTracks.keys()) if (!tiles.some((tile) => tile.source_id === sourceID)) this.#videoTracks.delete(sourceID);
    this.sendSubscription();
  }

  sendSubscription() {
    this.#listener.send({ subscribe: { tiles: this.tiles } });
  }

  /** @param {number} sourceID */
  getVideoTrack(sourceID) {
    return this.#videoTracks.get(sourceID) ?? null;
  }

  /** @returns {ConnectionQuality} */
  getQuality() {
    const transport = this.#getTransports().find((candidate) => candidate.isConnected());
    if (!transport || transport.isFenced || this.#pathMonitor.isUnresponsive() || this.#isIdleAndLost(transport)) return { uplink: 'none', downlink: 'none' };
    const { uplink, downlink } = this.#qualityMonitor.quality;
    return { uplink, downlink: !this.isServerOverloaded && this.tiles.some((tile) => this.suspendedSourceIDs.has(tile.source_id) || this.reducedSourceIDs.has(tile.source_id)) ? 'poor' : downlink };
  }

  /** @param {Transport} transport */
  #isIdleAndLost(transport) {
    return transport.peerConnection.connectionState === 'disconnected' && this.#pathMonitor.isSilent();
  }

  /** Returns the assignment's entry of the forwarder whose media has stopped, if any. */
  findSilentForwarder() {
    if (!this.#pathMonitor.isInterrupted()) return undefined;
    return this.#assignment?.forwarders?.find(({ incarnation }) => incarnation === this.transport?.forwarder);
  }

  getAssignmentEpoch() {
    return this.#assignment?.epoch;
  }

  getTransportReferences() {
    return this.#getTransports()
      .filter((transport) => transport.forwarder !== 0 && transport.peerConnection.signalingState !== 'closed')
      .map((transport) => transport.getReference());
  }

  /** @returns {Promise<Offer>} The offer of a new transport, which becomes the newest. */
  async createOffer() {
    if (this.#turnPolicy.getServer() && !this.#spareTransport?.hasTURN) this.#discardSpareTransport();
    const transport = this.#spareTransport ?? this.#createTransport();
    transport.id = ++this.lastTransportID;
    transport.setCPULimitLevel(this.cpuMonitor.level);
    this.#spareTransport = null;
    this.transport = transport;
    this.#pathMonitor = new PathMonitor();
    this.#transportStartTime = performance.now();
    transport.peerConnection.onconnectionstatechange = () => this.#handleConnectionState(transport);
    await Promise.all([...this.#localTracks].map(([kind, track]) => transport.setTrack(kind, track)));
    const sdp = await transport.offerSDP;
    return { transport_id: transport.id, sdp, subscribe: { tiles: this.tiles }, estimate_kbps: this.estimateKbps, supports_adoption: true };
  }

  /** @param {ServerMessage} message */
  handleMessage({ joined, assignment, answer, rehome, adopt, viewer_status: status, layer_demand: demand, uplink_timeout: uplinkTimeout }) {
    if (joined) this.#turnPolicy.credentials = joined.turn;
    if (joined) this.#slotStatus.reset();
    if (assignment && assignment.epoch >= (this.#assignment?.epoch ?? 0)) this.#applyAssignment(assignment);
    if (answer) this.#applyAnswer(answer);
    if (rehome) this.#applyRehome(rehome.transport_id, rehome.planned ?? false);
    if (adopt) this.#applyAdopt(adopt);
    if (uplinkTimeout) this.#applyUplinkTimeout(uplinkTimeout);
    if (status && status.transport_id === this.transport?.id) {
      this.#statusTransportID = status.transport_id;
      this.#statusPrecedenceEnd = performance.now() + VIEWER_STATUS_PRECEDENCE_MS;
      this.estimateKbps = status.estimate_kbps;
      this.isLayoutRefused = status.layout_refused ?? false;
      this.isServerOverloaded = status.overloaded ?? false;
      this.suspendedSourceIDs = new Set(status.suspended);
      this.reducedSourceIDs = new Set(status.reduced_frame_rate);
    }
    if (demand && getSourceKind(demand.source_id) === 'camera') this.transport?.setCameraLayerCount(demand.layer_count);
  }

  /** @param {NetworkFrame} [frame] */
  #createTransport(frame) {
    return new Transport(this.#slotCount, this.#turnPolicy.getServer(), frame);
  }

  #getTransports() {
    return [this.transport, this.#replacedTransport].filter((transport) => transport !== null);
  }

  /** @param {number} forwarder */
  #isAssigned(forwarder) {
    return this.#assignment?.forwarders?.some(({ incarnation }) => incarnation === forwarder) ?? false;
  }

  /**
   * Client-side fencing: nothing is accepted from a forwarder that the assignment omits.
   * @param {Assignment} assignment
   */
  #applyAssignment(assignment) {
    this.#assignment = assignment;
    if (this.#replacedTransport && !this.#isAssigned(this.#replacedTransport.forwarder)) this.#finishMove();
    const transport = this.transport;
    if (!transport?.forwarder || this.#isAssigned(transport.forwarder)) return;
    if (transport.isConnected()) {
      this.#transportStartTime = performance.now();
      transport.fence().catch(() => this.#abandonTransport(transport));
    } else {
      this.#replaceTransport(false);
    }
  }

  /**
   * @param {number} transportID Zero means any: the gateway knows none of this session.
   * @param {boolean} isPlanned
   */
  #applyRehome(transportID, isPlanned) {
    const transport = this.transport;
    if (!transport || !(transport.forwarder || transport.isFenced)) return;
    if (transportID === 0 || transportID >= transport.id) this.#replaceTransport(isPlanned && !transport.isFenced);
  }

  /**
   * Each transport ID is adopted by at most one forwarder, which keeps the downlink's nonces unique.
   * @param {Adopt} adopt
   */
  #applyAdopt(adopt) {
    const transport = this.transport;
    if (!transport || adopt.transport_id !== this.lastTransportID + 1 || !this.#isAssigned(adopt.forwarder)) return;
    this.#finishMove();
    this.lastTransportID = adopt.transport_id;
    this.#transportStartTime = performance.now();
    this.#pathMonitor.reset();
    this.#turnPolicy.expectResponse();
    transport.adopt(adopt).catch(() => this.#abandonTransport(transport));
  }

  /** @param {UplinkTimeout} timeout */
  #applyUplinkTimeout({ transport_id: transportID, has_failed: hasFailed }) {
    const transport = this.transport;
    if (transport?.id !== transportID || transport.isFenced || !transport.isConnected()) return;
    this.#listener.send({ report_silence: transport.getReference() });
    if (hasFailed) this.#replaceTransport(false);
  }

  /** @param {Transport} transport Is replaced by a new connection, unless that has happened. */
  #abandonTransport(transport) {
    if (transport === this.transport) this.#replaceTransport(false);
  }

  /** @param {Answer} answer */
  #applyAnswer(answer) {
    const transport = this.transport;
    if (transport?.id !== answer.transport_id || transport.forwarder !== 0) return;
    if (!this.#isAssigned(answer.forwarder)) {
      this.#replaceTransport(false);
      return;
    }
    this.#transportStartTime = performance.now();
    this.#turnPolicy.expectResponse();
    transport.applyAnswer(answer).catch((error) => this.#handleFailure(transport, error));
  }

  /** @param {boolean} isPlanned Keeps the old transport until the new one delivers. */
  #replaceTransport(isPlanned) {
    const oldTransport = this.transport;
    if (!oldTransport) return;
    if (isPlanned && oldTransport.isConnected()) {
      this.#finishMove();
      this.#replacedTransport = oldTransport;
    } else {
      this.#releaseTransport(oldTransport);
    }
    const offer = this.createOffer();
    const transport = this.transport;
    offer.then((body) => transport === this.transport && this.#listener.sendOffer(body)).catch((error) => this.#handleFailure(transport, error));
    this.#listener.onChange();
  }

  /**
   * @param {Transport | null} transport
   * @param {Error} error Ignored if transport was replaced meanwhile.
   */
  #handleFailure(transport, error) {
    if (transport === this.transport) this.#listener.onFailed(error);
  }

  /** @param {Transport} transport */
  #releaseTransport(transport) {
    transport.close();
    if (transport.forwarder) this.#listener.send({ close_transport: transport.getReference() });
  }

  #finishMove() {
    if (this.#replacedTransport) this.#releaseTransport(this.#replacedTransport);
    this.#replacedTransport = null;
  }

  /** @param {Transport} transport */
  #handleConnectionState(transport) {
    if (transport !== this.transport) return;
    const state = transport.peerConnection.connectionState;
    const audioTracks = transport.getAudioTracks();
    if (state === 'connected' && !this.audioStream.getTracks().includes(audioTracks[0])) this.audioStream = new MediaStream(audioTracks);
    if (state === 'failed') this.#replaceTransport(false);
    this.#listener.onChange();
  }

  async #pollPath() {
    const [transport, monitor] = [this.transport, this.#pathMonitor];
    if (!transport?.forwarder) return;
    const report = await transport.peerConnection.getStats().catch(() => null);
    if (!report || transport !== this.transport || transport.isFenced) return;
    const statistics = [.../** @type {Map<string, object>} */ (/** @type {unknown} */ (report)).values()];
    // An answer, and in Firefox an adoption, has just started the allocations of a transport with TURN. Older ones may be lost with the forwarder's zone.
    const hasNewAllocations = transport.hasTURN && (IS_FIREFOX || !transport.isConnected());
    if (this.#turnPolicy.observeStatistics(statistics) && !hasNewAllocations) {
      // Firefox mostly fails its DTLS handshake after an ICE restart.
      if (IS_FIREFOX && !transport.isConnected()) this.#replaceTransport(false);
      else transport.restartICE(this.#turnPolicy.getServer()).catch(() => this.#abandonTransport(transport));
    }
    if (!transport.isConnected()) return;
    if (this.voiceActivity.observeStatistics(statistics, (trackID) => transport.findAudioSourceID(trackID))) queueMicrotask(this.#listener.onChange);
    if (this.cpuMonitor.observeStatistics(statistics, performance.now())) {
      transport.setCPULimitLevel(this.cpuMonitor.level);
      queueMicrotask(this.#listener.onChange);
    }
    if (monitor.observeAddressChange(statistics)) this.#handleAddressChange();
    const isJoined = this.#listener.getJoinedDurationMs() > 0;
    if (this.#slotStatus.observeStatistics(statistics, isJoined && performance.now() < this.#statusPrecedenceEnd)) this.#applySlotStatus(transport, isJoined);
    const canReplace = this.#listener.getJoinedDurationMs() > RESUMED_PATH_TIMEOUT_MS;
    const previousQuality = JSON.stringify(this.getQuality());
    const action = monitor.observe(statistics, canReplace);
    // A new relay takes six round trips, so a relayed session does not also wait for the phase of its polls.
    const delayMs = this.#turnPolicy.getServer() ? monitor.computeInterruptionDelayMs(statistics) : Infinity;
    if (delayMs < PATH_POLL_INTERVAL_MS) this.#pathTimer.schedulePoll(delayMs);
    this.#observeQuality(transport, statistics);
    if (JSON.stringify(this.getQuality()) !== previousQuality) queueMicrotask(this.#listener.onChange);
    if (monitor.isInterrupted()) this.#listener.sendWhileResuming({ report_silence: transport.getReference() });
    if (action === 'report' || monitor.takeRepeatedReport()) this.#listener.send({ report_silence: transport.getReference() });
    if (action === 'replace' || (this.#isIdleAndLost(transport) && canReplace)) this.#replaceTransport(false);
    else if (action === 'recovered') this.#listener.onPathRecovered();
    // An ICE restart ends Firefox's current path, even one that still works, and a new relay takes six round trips.
    else if (action === 'restart' && !(IS_FIREFOX && this.#turnPolicy.getServer() && monitor.mayBeTCPStall(statistics))) this.#findPath(transport).catch(() => this.#abandonTransport(transport));
  }

  /**
   * @param {Transport} transport
   * @param {boolean} isJoined The gateway may then still hold subscriptions for the forwarder, so only suspensions and frame rates apply.
   */
  #applySlotStatus(transport, isJoined) {
    for (const { source_id: sourceID, isSuspended, isReduced } of this.#slotStatus.slots.values()) {
      this.suspendedSourceIDs[isSuspended ? 'add' : 'delete'](sourceID);
      this.reducedSourceIDs[isReduced ? 'add' : 'delete'](sourceID);
    }
    if (isJoined) {
      this.#slotStatus.reset();
    } else {
      transport.setCameraLayerCount(this.#slotStatus.cameraLayerCount);
      this.setTiles(this.#requests);
    }
    queueMicrotask(this.#listener.onChange);
  }

  /**
   * @param {Transport} transport
   * @param {object[]} statistics
   */
  #observeQuality(transport, statistics) {
    // A screen has the rate of a camera's middle layer.
    const getBitrate = (/** @type {Tile} */ tile) => LAYERS[getSourceKind(tile.source_id) === 'screen' ? 1 : tile.max_layer].bitrate;
    const samples = this.#qualityMonitor.observeStatistics(statistics, {
      timeMs: performance.now(),
      activeEncodingCount: transport.countActiveEncodings(),
      requiredUplinkKbps: transport.getRequiredUplinkKbps(),
      requiredDownlinkKbps: this.tiles.reduce((sum, tile) => sum + getBitrate(tile) / 1000, 0),
      downlinkKbps: this.estimateKbps,
    });
    const cameras = [...this.#videoTracks].filter(([sourceID]) => getSourceKind(sourceID) === 'camera');
    this.#qualityReporter.observePoll({
      ...samples,
      statistics,
      timeMs: performance.now(),
      isCPULimited: this.cpuMonitor.level > 0,
      isUnresponsive: this.#pathMonitor.isUnresponsive(),
      hasTiles: this.tiles.length > 0,
      cameraTrackID: this.#localTracks.get('camera')?.id,
      cameraIndexes: new Map(cameras.map(([sourceID, track]) => [track.id, getMemberIndex(sourceID)])),
    });
  }

  /** @param {Transport} transport Has stopped delivering. */
  async #findPath(transport) {
    this.#turnPolicy.handleInterruption(this.#pathMonitor.isUnresponsive());
    const [frame] = await Promise.all([IS_FIREFOX ? null : NetworkFrame.openForNewAddress(transport.localAddresses), transport.restartICE(this.#turnPolicy.getServer())]);
    if (!frame) return;
    if (transport !== this.transport || !this.#pathMonitor.isInterrupted()) {
      frame.close();
      return;
    }
    this.#handleAddressChange();
    this.#spareTransport = this.#createTransport(frame);
    this.#replaceTransport(false);
  }

  #handleAddressChange() {
    // Its sockets may have the previous address.
    this.#discardSpareTransport();
    this.#listener.onAddressChange();
  }

  #pollTransports() {
    const transport = this.transport;
    if (!transport) return;
    this.#updateVideoTracks();
    const ageMs = performance.now() - this.#transportStartTime;
    if (transport.isFenced) {
      if (ageMs > REHOME_TIMEOUT_MS) this.#replaceTransport(false);
    } else if (!transport.isConnected()) {
      if (transport.forwarder && ageMs > TRANSPORT_CONNECT_TIMEOUT_MS) this.#replaceTransport(false);
    } else if (this.#replacedTransport) {
      const isSuspended = (/** @type {Tile} */ tile) =>
        this.#statusTransportID === transport.id && this.suspendedSourceIDs.has(tile.source_id);
      const hasAllTiles = this.tiles.every((tile) => transport.getVideoTrack(tile.slot, tile.source_id) || isSuspended(tile));
      if (hasAllTiles || ageMs > PLANNED_MOVE_TIMEOUT_MS) this.#finishMove();
    } else if (transport.frame) {
      if (ageMs > FRAME_LIFETIME_MS) this.#replaceTransport(true);
    } else if (this.#requests.length > this.#slotCount && this.#slotCount < this.#maxSlotCount) {
      this.#addSlots();
    } else if (ageMs > SPARE_DELAY_MS) {
      this.#spareTransport ??= this.#createTransport();
    }
    if (this.#requests.length > this.tiles.length) this.setTiles(this.#requests);
  }

  /** A transport's slots are fixed, and each one slows the join down, so a larger transport replaces the first only on demand. */
  #addSlots() {
    this.#slotCount = this.#maxSlotCount;
    this.#discardSpareTransport();
    this.#replaceTransport(true);
  }

  #discardSpareTransport() {
    this.#spareTransport?.close();
    this.#spareTransport = null;
  }

  /** @param {(number | undefined)[]} shownIDs */
  #followSelection(shownIDs) {
    const selectedID = shownIDs.find(isSelectedCamera);
    if (selectedID) {
      this.#selectedSlot = shownIDs.indexOf(selectedID);
    } else if (this.#selectedSlot !== undefined && shownIDs[this.#selectedSlot]) {
      this.#selectedSlot = undefined;
      this.#listener.onSelectionEnded();
    }
    if (selectedID === this.#selectedID) return;
    this.#selectedID = selectedID;
    // The slots have shown other sources than slotHistory knows of, so no earlier track can be kept.
    this.#videoTracks = new Map();
    if (selectedID) this.#listener.onSpeakerSelected(getMemberIndex(selectedID));
  }

  /**
   * The forwarder's slots differ from the tiles while it selects a camera.
   * @param {Tile} tile
   * @param {(number | undefined)[]} shownIDs
   */
  #findTrackInAnySlot({ slot, source_id: sourceID }, shownIDs) {
    const cameraIDs = shownIDs.map((id) => (id && isSelectedCamera(id) ? getSourceID({ index: getMemberIndex(id) }, 'camera') : id));
    const shownSlot = [shownIDs.indexOf(this.#selectedID), slot, cameraIDs.indexOf(sourceID)].find((index) => cameraIDs[index] === sourceID);
    return shownSlot === undefined ? null : this.transport?.getVideoTrack(shownSlot, shownIDs[shownSlot] ?? 0);
  }

  /** A source keeps its last track, and so its last picture, until a transport delivers a newer one. */
  #updateVideoTracks() {
    /** @type {Map<number, MediaStreamTrack>} */
    const tracks = new Map();
    const shownIDs = this.#selectedID || this.tiles.some((tile) => tile.follows_speaker) ? (this.transport?.listShownSources() ?? []) : [];
    this.#followSelection(shownIDs);
    for (const tile of this.tiles) {
      const getTrack = (/** @type {number} */ sourceID) => this.transport?.getVideoTrack(tile.slot, sourceID) ?? null;
      const track = this.#selectedID ? this.#findTrackInAnySlot(tile, shownIDs) : this.#slotHistory.selectTrack(tile, getTrack, this.#videoTracks.get(tile.source_id));
      if (track) tracks.set(tile.source_id, track);
    }
    const hasChanged =
      tracks.size !== this.#videoTracks.size || [...tracks].some(([sourceID, track]) => this.#videoTracks.get(sourceID) !== track);
    this.#videoTracks = tracks;
    if (hasChanged) this.#listener.onChange();
  }
}
