/** @import { Adopt, Answer, TransportReference } from './messages.js' */
/** @import { NetworkFrame } from './network_frame.js' */
/** @import { SourceKind } from './sources.js' */

import { allowMixedExtensions, listPendingCandidates, replaceForwarder, replaceSSRCs, replaceUplinkPayloadTypes } from './adoption.js';
import { CameraEncoder } from './camera.js';
import { LAYERS, SCALABILITY_MODES, selectEncodingBuilder, TOP_LAYER } from './camera_modes.js';
import { FrameGate } from './frame_gate.js';
import { startFrameRepetition } from './frame_repetition.js';
import { appendRestartSuffix, createRestartSuffix } from './ice_restart.js';
import { MAX_AUDIO_SLOT_COUNT } from './protocol.js';
import { buildScreenEncoding, SCREEN_ENCODING, updateScreenEncoding } from './screen.js';
import { SOURCE_KINDS } from './sources.js';
import { startLipSync } from './synchronization.js';
import { limitSendRate, UPLINK_POLL_INTERVAL_MS, UplinkProber } from './uplink.js';

/** Firefox has its own ICE agent. It accepts a successor's credentials only in answer to an ICE restart. */
export const IS_FIREFOX = globalThis.navigator?.userAgent?.includes('Firefox/') ?? false;
/** @type {RTCConfiguration} */
const CONFIGURATION = { bundlePolicy: 'max-bundle' };
/** An ICE restart discards unfinished allocations, which need about six round trips. */
const TURN_RESTART_INTERVAL_MS = 3000;
const MICROPHONE_BITRATE = 32_000;
/** A camera's dropped picture needs no prompt repetition, unlike a slide. */
const CAMERA_POLL_INTERVAL_MS = 400;

/** The gateway ignores these lines. They are half of an offer, which a slow uplink must carry before the join. */
const UNUSED_SDP_LINE = /^a=(extmap:\S+ (?!.*(transport-wide-cc|ssrc-audio-level|playout-delay|rtp-stream-id))|rtcp:|rtcp-xr:|ice-options:|rtcp-fb:\S+ (goog-remb|ccm fir)).*\r\n/gm;

/** One RTCPeerConnection with fixed slots. It has one offer and answer, and continues under a new ID with each adoption. */
export class Transport {
  /** Zero until the offer is sent. */
  id = 0;
  /** The forwarder's incarnation, or zero before the answer and while isFenced. */
  forwarder = 0;
  /** The assignment omits the forwarder, and no successor has adopted the transport yet. */
  isFenced = false;
  peerConnection;
  /** The owner of peerConnection, unless that is the page. */
  frame;
  videoSlotCount;
  /** The ICE agent also gathers relayed candidates. */
  hasTURN;
  /** @type {Set<string>} */
  localAddresses = new Set();
  #audioTracks;
  /** @type {Map<SourceKind, RTCRtpSender>} */
  #senders = new Map();
  #audioReceivers;
  #videoReceivers;
  #frameGates;
  #stopLipSync;
  #stopScreenRepetition;
  #stopCameraRepetition;
  #hasConnected = false;
  #turnRestartTimeMs = -Infinity;
  #camera;
  #uplinkProber = new UplinkProber();
  #uplinkProbeTimer;
  /** The answer that the peer connection has, or gets when #negotiation ends. */
  #answerSDP = '';
  /** @type {Record<string, number>} Those of the last adoption, which replace the ones in #answerSDP. */
  #payloadTypes = {};
  #appliedAnswerSDP = '';
  #negotiation = Promise.resolve();
  #reportClosure = () => {};
  /** @type {Promise<void>} The operations that a peer connection has pending at its closure never settle. */
  #closure = new Promise((resolve) => (this.#reportClosure = resolve));
  /** @type {Set<(report: undefined) => void>} A race with #closure would retain each report until then. */
  #statisticsResolvers = new Set();

  /**
   * @param {number} videoSlotCount
   * @param {RTCIceServer} [turnServer]
   * @param {NetworkFrame} [frame]
   */
  constructor(videoSlotCount, turnServer, frame) {
    this.frame = frame;
    this.videoSlotCount = videoSlotCount;
    this.hasTURN = turnServer !== undefined;
    const configuration = { ...CONFIGURATION, iceServers: turnServer ? [turnServer] : [] };
    this.peerConnection = frame?.createPeerConnection(configuration) ?? new RTCPeerConnection(configuration);
    this.peerConnection.onicecandidate = ({ candidate }) => candidate?.address && this.localAddresses.add(candidate.address);
    const buildEncodings = selectEncodingBuilder(IS_FIREFOX);
    const encodings = {
      microphone: [{ maxBitrate: MICROPHONE_BITRATE }],
      camera: buildEncodings(LAYERS.length, TOP_LAYER.size, SCALABILITY_MODES[0]),
      screen: [SCREEN_ENCODING],
    };
    for (const kind of SOURCE_KINDS) {
      const mediaKind = kind === 'microphone' ? 'audio' : 'video';
      this.#senders.set(kind, this.#addTransceiver(mediaKind, { direction: 'sendonly', sendEncodings: encodings[kind] }).sender);
    }
    this.#camera = new CameraEncoder(/** @type {RTCRtpSender} */ (this.#senders.get('camera')), buildEncodings);
    // A probe that fails leaves the browser's own, slower recovery.
    this.#uplinkProbeTimer = setInterval(() => this.#probeUplink().catch(() => {}), UPLINK_POLL_INTERVAL_MS);
    this.#audioReceivers = this.#addReceivers('audio', MAX_AUDIO_SLOT_COUNT);
    this.#audioTracks = this.#audioReceivers.map(({ track }) => frame?.exportAudioTrack(track) ?? track);
    this.#videoReceivers = this.#addReceivers('video', videoSlotCount);
    this.#frameGates = this.#videoReceivers.map(() => new FrameGate());
    this.#stopLipSync = startLipSync(this.#audioReceivers, this.#videoReceivers);
    if (!IS_FIREFOX) this.#stopScreenRepetition = startFrameRepetition(/** @type {RTCRtpSender} */ (this.#senders.get('screen')));
    if (!IS_FIREFOX) this.#stopCameraRepetition = startFrameRepetition(/** @type {RTCRtpSender} */ (this.#senders.get('camera')), CAMERA_POLL_INTERVAL_MS);
    /** Empty if the transport closes first. */
    this.offerSDP = Promise.race([this.#createOffer(), this.#closure.then(() => '')]);
  }

  /**
   * @param {'audio' | 'video'} mediaKind
   * @param {number} count
   */
  #addReceivers(mediaKind, count) {
    return Array.from({ length: count }, () => this.#addTransceiver(mediaKind, { direction: 'recvonly' }).receiver);
  }

  /**
   * @param {'audio' | 'video'} mediaKind
   * @param {RTCRtpTransceiverInit} options
   */
  #addTransceiver(mediaKind, options) {
    const transceiver = this.peerConnection.addTransceiver(mediaKind, options);
    // Offering only the service's codecs keeps an offer with 25 slots small.
    const codecs = (RTCRtpReceiver.getCapabilities(mediaKind)?.codecs ?? []).filter(
      (codec) => /^(audio\/(opus|red)|video\/(vp9|rtx))$/i.test(codec.mimeType) && !/profile-id=[1-3]/.test(codec.sdpFmtpLine ?? ''),
    );
    transceiver.setCodecPreferences(codecs);
    return transceiver;
  }

  /** @returns {Promise<string>} The offer needs no candidates, because the forwarder is ICE-lite. */
  async #createOffer() {
    const offer = await this.peerConnection.createOffer();
    await this.peerConnection.setLocalDescription(offer);
    const sections = (offer.sdp ?? '').replaceAll(UNUSED_SDP_LINE, '').split(/^(?=m=)/m);
    const sdp = sections.map((section) => (section.includes('a=simulcast') ? section : section.replaceAll(/^a=extmap:.*rtp-stream-id\r\n/gm, ''))).join('');
    // Firefox renders no frame with a playout delay of zero, as of a screen, after a camera's frames in the same slot.
    if (IS_FIREFOX) return sdp.replaceAll(/^a=extmap:.*playout-delay\r\n/gm, '');
    // Chromium requests audio packets if the answer permits it, but does not offer that. Firefox never does.
    return sdp.replaceAll(/^a=rtpmap:(\d+) opus.*\r\n/gm, '$&a=rtcp-fb:$1 nack\r\n');
  }

  /** @param {Answer} answer */
  async applyAnswer(answer) {
    this.forwarder = answer.forwarder;
    this.#answerSDP = IS_FIREFOX ? answer.sdp : allowMixedExtensions(answer.sdp);
    this.#negotiation = this.#setAnswer();
    await this.#negotiation;
  }

  /** Plays nothing more from the forwarder. Chromium keeps accepting its address, so the slots change to the successor's SSRCs. */
  async fence() {
    this.forwarder = 0;
    this.isFenced = true;
    for (const track of this.getAudioTracks()) track.enabled = false;
    await this.#renegotiate(replaceSSRCs(this.#answerSDP, this.id + 1));
    for (const track of this.getAudioTracks()) track.enabled = true;
  }

  /** @param {Adopt} adopt */
  async adopt(adopt) {
    this.id = adopt.transport_id;
    this.forwarder = adopt.forwarder;
    this.isFenced = false;
    // The successor asks for a keyframe too, but Chromium ignores a request within 300 ms of the previous one.
    const iceTransport = this.#audioReceivers[0].transport?.iceTransport;
    iceTransport?.addEventListener('selectedcandidatepairchange', () => this.#camera.updateEncoding(true), { once: true });
    this.#payloadTypes = adopt.payload_types ?? this.#payloadTypes;
    await this.#renegotiate(replaceForwarder(replaceSSRCs(this.#answerSDP, this.id), adopt));
  }

  /**
   * Checks the same forwarder from the current local addresses. It needs no signaling, because the forwarder is ICE-lite.
   * @param {RTCIceServer} [turnServer] Adds relayed candidates.
   */
  async restartICE(turnServer) {
    if (turnServer) {
      if (performance.now() - this.#turnRestartTimeMs < TURN_RESTART_INTERVAL_MS) return;
      this.#turnRestartTimeMs = performance.now();
      this.hasTURN = true;
      this.peerConnection.setConfiguration({ ...this.peerConnection.getConfiguration(), iceServers: [turnServer] });
    }
    await this.#renegotiate(this.#answerSDP, true);
  }

  /**
   * Replaces the answer without signaling. Calls that overlap share one negotiation if they can.
   * @param {string} answerSDP
   * @param {boolean} [isRestart]
   */
  #renegotiate(answerSDP, isRestart = false) {
    this.#answerSDP = answerSDP;
    this.#negotiation = this.#negotiation.then(async () => {
      if (this.#buildAnswer() === this.#appliedAnswerSDP && !isRestart) return;
      const offer = await this.peerConnection.createOffer({ iceRestart: isRestart || IS_FIREFOX });
      const restartSuffix = await createRestartSuffix(await this.offerSDP, offer.sdp ?? '');
      await this.peerConnection.setLocalDescription(offer);
      await this.#setAnswer(restartSuffix);
    });
    return this.#negotiation;
  }

  #buildAnswer() {
    return replaceUplinkPayloadTypes(this.#answerSDP, this.#payloadTypes);
  }

  async #setAnswer(restartSuffix = '') {
    this.#appliedAnswerSDP = this.#buildAnswer();
    await this.peerConnection.setRemoteDescription({ type: 'answer', sdp: appendRestartSuffix(this.#appliedAnswerSDP, restartSuffix) });
    if (IS_FIREFOX) return;
    for (const candidate of listPendingCandidates(this.peerConnection.remoteDescription?.sdp ?? '')) {
      // It fails only if the connection has closed.
      this.peerConnection.addIceCandidate(candidate).catch(() => {});
    }
  }

  /** @returns {TransportReference} */
  getReference() {
    return { transport_id: this.id, forwarder: this.forwarder };
  }

  isConnected() {
    // The connection's own state falls back during an ICE restart, and in Firefox after one lost check.
    this.#hasConnected ||= this.peerConnection.connectionState === 'connected';
    return this.#hasConnected && this.peerConnection.connectionState !== 'closed';
  }

  /**
   * @param {SourceKind} kind
   * @param {MediaStreamTrack | null} track
   */
  async setTrack(kind, track) {
    if (this.peerConnection.signalingState === 'closed') return;
    const sender = /** @type {RTCRtpSender} */ (this.#senders.get(kind));
    const update = sender.replaceTrack(track).then(async () => {
      if (kind === 'camera') await this.#camera.updateEncoding();
      // It fails if the connection closes or a later track overtakes it.
      if (kind === 'screen' && track) await updateScreenEncoding(sender, track).catch(() => {});
    });
    await Promise.race([update, this.#closure]);
  }

  /** @returns {Promise<RTCStatsReport | undefined>} Undefined if the transport closes first. */
  getStats() {
    return new Promise((resolve, reject) => {
      this.#statisticsResolvers.add(resolve);
      this.peerConnection.getStats().then(resolve, reject).finally(() => this.#statisticsResolvers.delete(resolve));
    });
  }

  /** @param {number} layerCount */
  setCameraLayerCount(layerCount) {
    this.#camera.setDemand(layerCount);
  }

  /** @param {number} level */
  setCPULimitLevel(level) {
    this.#camera.setCPULimitLevel(level);
  }

  /** @returns {number} The rate of the video that is published and watched. */
  getRequiredUplinkKbps() {
    const screen = this.#senders.get('screen')?.track;
    return (this.#camera.getRequiredBitrate() + (screen ? buildScreenEncoding(screen).maxBitrate : 0)) / 1000;
  }

  /** @returns {number} The camera's encodings that should be sent. Only simulcast has several. */
  countActiveEncodings() {
    return this.#camera.listActiveEncodings().length;
  }

  async #probeUplink() {
    if (IS_FIREFOX || !this.isConnected() || this.isFenced) return;
    const requiredBitrate = this.#camera.getRequiredBitrate();
    const report = requiredBitrate > 0 ? await this.#senders.get('camera')?.getStats() : undefined;
    const sample = { estimateKbps: Infinity, requiredKbps: requiredBitrate / 1000, roundTripMs: Infinity, nackCount: 0, timeMs: performance.now() };
    report?.forEach((entry) => {
      if (entry.availableOutgoingBitrate !== undefined) sample.estimateKbps = entry.availableOutgoingBitrate / 1000;
      if (entry.roundTripTime !== undefined) sample.roundTripMs = entry.roundTripTime * 1000;
      sample.nackCount += entry.nackCount ?? 0;
    });
    const prober = this.#uplinkProber;
    const previousLimits = prober.limits;
    prober.updateLimits(sample);
    if (prober.limits !== previousLimits) await this.#renegotiate(limitSendRate(this.#answerSDP, prober.limits));
  }

  /** @param {string | undefined} trackID That of an audio slot's receiver. */
  findAudioSourceID(trackID) {
    return this.#audioReceivers.find(({ track }) => track.id === trackID)?.getContributingSources()[0]?.source;
  }

  getAudioTracks() {
    return this.#audioTracks;
  }

  /**
   * @param {number} slot
   * @param {number} sourceID
   * @returns {MediaStreamTrack | null} Null while the slot's newest frame is not from sourceID.
   */
  getVideoTrack(slot, sourceID) {
    return this.#findShownSource(slot) === sourceID ? this.#videoReceivers[slot].track : null;
  }

  /** Returns the source of each slot's newest frame. */
  listShownSources() {
    return this.#videoReceivers.map((_, slot) => this.#findShownSource(slot));
  }

  /** @param {number} slot */
  #findShownSource(slot) {
    // The list is ordered from the newest frame to the oldest.
    const [newest] = this.#videoReceivers[slot].getContributingSources();
    return IS_FIREFOX ? this.#frameGates[slot].findShownSource(newest, performance.now()) : newest?.source;
  }

  close() {
    this.#reportClosure();
    for (const resolve of this.#statisticsResolvers) resolve(undefined);
    this.#stopLipSync();
    this.#stopScreenRepetition?.();
    this.#stopCameraRepetition?.();
    clearInterval(this.#uplinkProbeTimer);
    this.peerConnection.close();
    this.frame?.close();
  }
}
