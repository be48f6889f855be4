import { SignalingError } from '../client/galemeet.js';
import { describeError } from './errors.js';
import { formatTime, translate } from './localization.js';

/** @typedef {{sub: string, meeting: string, role: string, name?: string, nbf?: number}} TokenClaims */
/** @typedef {import('../client/messages.js').TokenCheck} TokenCheck */

/** A slower check is given up, because the join verifies the token too. */
const CHECK_TIMEOUT_MS = 3000;
/** @type {TokenCheck} */
const FAILED_CHECK = { record: 'everyone', record_unknown: true };

/**
 * The claims are only displayed. The gateway verifies them.
 * @param {string} token
 * @returns {TokenClaims | null}
 */
export function decodeClaims(token) {
  try {
    const payload = atob(token.split('.')[1].replaceAll('-', '+').replaceAll('_', '/'));
    return JSON.parse(new TextDecoder().decode(Uint8Array.from(payload, (character) => character.charCodeAt(0))));
  } catch {
    return null;
  }
}

/**
 * @param {string} token
 * @returns {Promise<TokenCheck>} After a failure, the lesson may be recorded.
 */
export function checkToken(token) {
  return fetch('/check-token', { method: 'POST', body: token, signal: AbortSignal.timeout(CHECK_TIMEOUT_MS) })
    .then((response) => (response.ok ? response.json() : FAILED_CHECK))
    .catch(() => FAILED_CHECK);
}

/**
 * @param {TokenCheck} check
 * @param {TokenClaims} claims
 * @returns {{text: string, isFinal: boolean} | null} Null unless the gateway refuses the token.
 */
export function findLinkProblem({ error: refusal }, claims) {
  if (!refusal) return null;
  if (refusal.code !== 'token_not_yet_valid') return { text: describeError(new SignalingError(refusal)), isFinal: true };
  const startText = formatTime(Number(claims.nbf) * 1000, { dateStyle: 'full', timeStyle: Number(claims.nbf) % 60 === 0 ? 'short' : 'medium' });
  return { text: translate('This meeting link works from {time}.', { time: startText }), isFinal: false };
}
