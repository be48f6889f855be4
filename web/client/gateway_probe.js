// Firefox delays each WebSocket to a host whose last one failed, by a time that grows to 60 s (RFC 6455, section 7.2.3).
// That outlasts the member timeout, so an HTTP request tests a failed gateway before the next WebSocket.

const PROBE_PATH = '/icon.svg';

/** @type {Set<string>} The origins for which the page's Content-Security-Policy permits only WebSockets. */
const blockedOrigins = new Set();
globalThis.addEventListener?.('securitypolicyviolation', ({ blockedURI, effectiveDirective }) => {
  if (effectiveDirective === 'connect-src' && URL.canParse(blockedURI)) blockedOrigins.add(new URL(blockedURI).origin);
});

/**
 * @param {string} gatewayURL
 * @param {number} timeoutMs
 * @returns {Promise<boolean>} False if a WebSocket would fail too.
 */
export function probeGateway(gatewayURL, timeoutMs) {
  const url = new URL(PROBE_PATH, gatewayURL.replace(/^ws/, 'http'));
  return fetch(url, { method: 'HEAD', mode: 'no-cors', cache: 'no-store', signal: AbortSignal.timeout(timeoutMs) }).then(() => true, () => blockedOrigins.has(url.origin));
}
