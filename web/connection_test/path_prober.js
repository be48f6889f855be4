/** @import { ServerMessage } from '../client/messages.js' */

import { PATH, SUBPROTOCOL } from '../client/protocol.js';

const REQUEST_TIMEOUT_MS = 15_000;
/** Covers TLS, an allocation, ICE and DTLS at a round trip of 500 ms. */
const CONNECT_TIMEOUT_MS = 6000;
/** A browser reports its own failures to gather a candidate with codes outside this range. */
const [MIN_STUN_ERROR_CODE, MAX_STUN_ERROR_CODE] = [300, 699];

/** The gateway has answered with an error, so the network is not at fault. */
export class RefusalError extends Error {}

/** A session that opens one transport for each path. Unlike a MeetingSession, it never falls back to another path or gateway. */
export class PathProber {
  /** @type {NonNullable<ServerMessage['joined']>['turn']} */
  turn;
  /** @type {Set<string>} The TURN servers that have granted or refused an allocation, and so are not blocked. */
  answeringTURNURLs = new Set();
  #socket = new WebSocket(`${location.origin.replace(/^http/, 'ws')}${PATH}`, SUBPROTOCOL);
  #lastRequestID = 0;
  #lastTransportID = 0;

  /** @param {string} token */
  async join(token) {
    await this.#waitForEvent('open', () => true);
    const { joined } = await this.#sendRequest({ join: { token, session_id: crypto.randomUUID(), connection_sequence: 1 } });
    this.turn = joined?.turn;
  }

  /** If the request is lost, the roster entry expires. */
  leave() {
    if (this.#socket.readyState === WebSocket.OPEN) this.#socket.send(JSON.stringify({ request_id: ++this.#lastRequestID, leave: {} }));
    this.#socket.close();
  }

  /**
   * Completes ICE and DTLS with a forwarder.
   * @param {'udp' | 'tcp'} protocol That of the forwarder's candidates.
   * @param {string} [turnURL] Permits only this relay.
   * @returns {Promise<{roundTripMs: number | undefined} | null>} Null if the path is blocked.
   */
  async probePath(protocol, turnURL) {
    const { result, forwarder } = await this.#runProbe(protocol, turnURL);
    // The meeting leaves a forwarder that has failed, and also one that its members cannot reach, so only the next one tells.
    return result ?? (await this.#runProbe(protocol, turnURL, forwarder)).result;
  }

  /**
   * @param {'udp' | 'tcp'} protocol
   * @param {string | undefined} turnURL
   * @param {number} [failedForwarder] This incarnation is not probed again.
   */
  async #runProbe(protocol, turnURL, failedForwarder) {
    const peerConnection = new RTCPeerConnection(turnURL ? { iceTransportPolicy: 'relay', iceServers: [{ ...this.turn, urls: turnURL }] } : {});
    if (turnURL) {
      peerConnection.onicecandidate = ({ candidate }) => candidate?.type === 'relay' && this.answeringTURNURLs.add(turnURL);
      peerConnection.onicecandidateerror = ({ errorCode }) => errorCode >= MIN_STUN_ERROR_CODE && errorCode <= MAX_STUN_ERROR_CODE && this.answeringTURNURLs.add(turnURL);
    }
    try {
      peerConnection.addTransceiver('audio', { direction: 'recvonly' });
      await peerConnection.setLocalDescription();
      const { answer } = await this.#sendRequest({ offer: { transport_id: ++this.#lastTransportID, sdp: peerConnection.localDescription?.sdp } });
      const sdp = answer?.sdp.replaceAll(/^a=candidate:\S+ \d+ (\w+) .*\r\n/gm, (line, candidateProtocol) => (candidateProtocol === protocol ? line : ''));
      await peerConnection.setRemoteDescription({ type: 'answer', sdp });
      const forwarder = answer?.forwarder;
      const isConnected = forwarder !== failedForwarder && await new Promise((resolve) => {
        setTimeout(resolve, CONNECT_TIMEOUT_MS, false);
        peerConnection.onconnectionstatechange = () => peerConnection.connectionState === 'connected' && resolve(true);
      });
      let roundTripMs;
      (await peerConnection.getStats()).forEach((entry) => {
        if (entry.type === 'candidate-pair' && entry.state === 'succeeded' && entry.currentRoundTripTime !== undefined) roundTripMs = entry.currentRoundTripTime * 1000;
      });
      this.#socket.send(JSON.stringify({ close_transport: { transport_id: this.#lastTransportID, forwarder } }));
      return { forwarder, result: isConnected ? { roundTripMs } : null };
    } finally {
      peerConnection.close();
    }
  }

  /**
   * @param {object} body
   * @returns {Promise<ServerMessage>}
   */
  async #sendRequest(body) {
    if (this.#socket.readyState !== WebSocket.OPEN) throw new Error('the WebSocket has closed');
    const requestID = ++this.#lastRequestID;
    this.#socket.send(JSON.stringify({ request_id: requestID, ...body }));
    /** @type {ServerMessage} */
    let reply = {};
    await this.#waitForEvent('message', (event) => {
      reply = JSON.parse(/** @type {MessageEvent} */ (event).data);
      return reply.request_id === requestID || reply.error !== undefined;
    });
    if (reply.error) throw new RefusalError(reply.error.message);
    return reply;
  }

  /**
   * @param {string} type
   * @param {(event: Event) => boolean} isExpected
   */
  #waitForEvent(type, isExpected) {
    const listeners = new AbortController();
    return new Promise((resolve, reject) => {
      setTimeout(reject, REQUEST_TIMEOUT_MS, new Error(`no ${type} event within ${REQUEST_TIMEOUT_MS} ms`));
      this.#socket.addEventListener('close', () => reject(new Error('the WebSocket has closed')), { signal: listeners.signal });
      this.#socket.addEventListener(type, (event) => isExpected(event) && resolve(event), { signal: listeners.signal });
    }).finally(() => listeners.abort());
  }
}
