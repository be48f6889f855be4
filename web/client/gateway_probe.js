// Firefox delays each WebSocket to a host whose last one failed, by a time that grows to 60 s (RFC 6455, section 7.2.3).
// That outlasts the member timeout, so an HTTP request tests a failed gateway before the next WebSocket.

const PROBE_PATH = '/icon.svg';
/** Probes that keep failing may be blocked. They permit one WebSocket per this time, which is twice Firefox's longest delay. */
const MAX_PROBING_MS = 120_000;

/** @type {Map<string, number>} The time of the first of the consecutive failed probes, by origin. */
const failureTimesMs = new Map();

/** @type {Set<string>} The origins for which the page's Content-Security-Policy permits only WebSockets. */
const blockedOrigins = new Set();
globalThis.addEventListener?.('securitypolicyviolation', ({ blockedURI, effectiveDirective }) => {
  if (effectiveDirective === 'connect-src' && blockedURI.includes('://')) blockedOrigins.add(new URL(blockedURI).origin);
});

/**
 * @param {string} gatewayURL
 * @param {string} path
 */
export const buildHTTPURL = (gatewayURL, path) => new URL(path, gatewayURL.replace(/^ws/, 'http'));

/**
 * Without credentials, the request does not reuse the connections that loaded the page, which a change of address has ended too.
 * @param {string} gatewayURL
 * @param {number} timeoutMs
 * @returns {Promise<boolean | null>} Whether the gateway has answered, or null after timeoutMs.
 */
export function requestGateway(gatewayURL, timeoutMs) {
  const signal = AbortSignal.timeout(timeoutMs);
  const response = fetch(buildHTTPURL(gatewayURL, PROBE_PATH), { method: 'HEAD', mode: 'no-cors', credentials: 'omit', cache: 'no-store', signal });
  return response.then(() => true, () => (signal.aborted ? null : false));
}

/**
 * @param {string} gatewayURL
 * @param {number} timeoutMs
 * @returns {Promise<boolean | null>} False if a WebSocket would fail too, and null if it would time out.
 */
export async function probeGateway(gatewayURL, timeoutMs) {
  const url = buildHTTPURL(gatewayURL, PROBE_PATH);
  const isAnswered = await requestGateway(gatewayURL, timeoutMs);
  const failureTimeMs = failureTimesMs.get(url.origin) ?? performance.now();
  const mayBeReachable = isAnswered || blockedOrigins.has(url.origin) || performance.now() - failureTimeMs >= MAX_PROBING_MS;
  if (mayBeReachable) failureTimesMs.delete(url.origin);
  else failureTimesMs.set(url.origin, failureTimeMs);
  return mayBeReachable || isAnswered;
}
