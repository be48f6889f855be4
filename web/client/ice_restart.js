/**
 * @param {string} sdp
 * @param {'ufrag' | 'pwd'} name
 */
function readCredential(sdp, name) {
  return new TextEncoder().encode(sdp.match(new RegExp(`^a=ice-${name}:(.*)`, 'm'))?.[1]);
}

/**
 * An ICE restart needs no signaling, but the forwarder needs the new password for its consent checks.
 * Each connectivity check carries the forwarder's username fragment, so that gets the password as an encrypted suffix.
 * @param {string} signaledOfferSDP The offer that the forwarder has.
 * @param {string} offerSDP A later offer of the same connection.
 * @returns {Promise<string>} Empty if both have the same password.
 */
export async function createRestartSuffix(signaledOfferSDP, offerSDP) {
  const [signaledPassword, password] = [readCredential(signaledOfferSDP, 'pwd'), readCredential(offerSDP, 'pwd')];
  if (String(password) === String(signaledPassword)) return '';
  const key = await crypto.subtle.importKey('raw', signaledPassword, 'HKDF', false, ['deriveBits']);
  const parameters = { name: 'HKDF', hash: 'SHA-256', salt: new Uint8Array(), info: readCredential(offerSDP, 'ufrag') };
  const keystream = new Uint8Array(await crypto.subtle.deriveBits(parameters, key, 8 * password.length));
  return `+${btoa(String.fromCharCode(...password.map((byte, index) => byte ^ keystream[index]))).replaceAll('=', '')}`;
}

/**
 * The password gets the suffix too, because a browser accepts only a change of both.
 * @param {string} answerSDP
 * @param {string} suffix
 */
export function appendRestartSuffix(answerSDP, suffix) {
  return answerSDP.replaceAll(/^a=ice-(ufrag|pwd):.*/gm, (line) => line + suffix);
}
