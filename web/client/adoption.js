/** @import { Adopt } from './messages.js' */

const UDP_PRIORITY = 2130706431;
const TCP_PRIORITY = 1518280447;
/** Orders the candidates of one protocol. Those of a later transport stay above all earlier ones. */
const MAX_CANDIDATE_COUNT = 64;
const SSRC_BASE_STEP = 2 ** 16;

/**
 * Gives each slot the SSRCs that the adopted transport with transportID sends.
 * @param {string} answerSDP
 * @param {number} transportID
 */
export function replaceSSRCs(answerSDP, transportID) {
  const replaceSSRC = (/** @type {string} */ ssrc) => String(transportID * SSRC_BASE_STEP + (Number(ssrc) % SSRC_BASE_STEP));
  return answerSDP.replaceAll(/(?<=^a=ssrc:)\d+|(?<=^a=ssrc-group:FID (\d+ )?)\d+/gm, replaceSSRC);
}

/**
 * Renumbers the payload types that the browser sends. Those of the slots stay.
 * @param {string} answerSDP Has the payload types of the first answer.
 * @param {Record<string, number>} payloadTypes
 */
export function replaceUplinkPayloadTypes(answerSDP, payloadTypes) {
  const payloadTypePattern = /(?<=^m=.*SAVPF(?: \d+)* |^a=(?:rtpmap|fmtp|rtcp-fb):| apt=)\d+/gm;
  const replaceInSection = (/** @type {string} */ section) => section.replaceAll(payloadTypePattern, (type) => String(payloadTypes[type] ?? type));
  return answerSDP.split(/^(?=m=)/m).map((section) => (section.includes('a=recvonly') ? replaceInSection(section) : section)).join('');
}

/**
 * Names the successor's credentials and candidates. The fingerprint stays, so the browser keeps its SRTP keys.
 * @param {string} answerSDP
 * @param {Adopt} adopt
 */
export function replaceForwarder(answerSDP, adopt) {
  // Chromium leaves a path that it still considers working only for a higher priority.
  const candidateLines = adopt.candidates.map(({ protocol, address, port }, index) => {
    const priority = (protocol === 'tcp' ? TCP_PRIORITY : UDP_PRIORITY) + adopt.transport_id * MAX_CANDIDATE_COUNT - index;
    return `a=candidate:${index + 1} 1 ${protocol} ${priority} ${address} ${port} typ host${protocol === 'tcp' ? ' tcptype passive' : ''}\r\n`;
  });
  return answerSDP
    .replace(/^a=ice-ufrag:.*/m, () => `a=ice-ufrag:${adopt.ice_ufrag}`)
    .replace(/^a=ice-pwd:.*/m, () => `a=ice-pwd:${adopt.ice_password}`)
    .replace(/(^a=candidate:.*\r\n)+/m, () => candidateLines.join(''));
}

/**
 * Returns a candidate that is never checked, because no answer has its username fragment. While one is pending,
 * libwebrtc looks for new candidates every 48 ms instead of every 250 ms. It also forgets the earlier ones, which
 * later local addresses need, so those of the answer follow.
 * @param {string} answerSDP
 * @returns {RTCIceCandidateInit[]}
 */
export function listPendingCandidates(answerSDP) {
  const candidates = (answerSDP.match(/(?<=^a=)candidate:.*/gm) ?? []).filter((candidate) => !candidate.startsWith('candidate:0 '));
  const pending = `candidate:0 1 udp ${2 ** 31 - 1} ${candidates[0]?.split(' ')[4]} 65535 typ host ufrag pending`;
  return [pending, ...candidates].map((candidate) => ({ sdpMLineIndex: 0, candidate }));
}

/**
 * If an answer lacks this attribute of the offer, Chromium replaces its encoders at each negotiation.
 * @param {string} answerSDP
 */
export function allowMixedExtensions(answerSDP) {
  return answerSDP.replace('a=ice-lite\r\n', '$&a=extmap-allow-mixed\r\n');
}
