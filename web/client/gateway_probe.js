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
  if (effectiveDirective === 'connect-src' && URL.canParse(blockedURI)) blockedOrigins.add(new URL(blockedURI).origin);
});

/**
 * @param {string} gatewayURL
 * @param {number} timeoutMs
 * @returns {Promise<boolean>} False if a WebSocket would fail too.
 */
export async function probeGateway(gatewayURL, timeoutMs) {
  const url = new URL(PROBE_PATH, gatewayURL.replace(/^ws/, 'http'));
  const isAnswered = await fetch(url, { method: 'HEAD', mode: 'no-cors', cache: 'no-store', signal: AbortSignal.timeout(timeoutMs) }).then(() => true, () => false);
  const failureTimeMs = failureTimesMs.get(url.origin) ?? performance.now();
  const mayBeReachable = isAnswered || blockedOrigins.has(url.origin) || performance.now() - failureTimeMs >= MAX_PROBING_MS;
  if (mayBeReachable) failureTimesMs.delete(url.origin);
  else failureTimesMs.set(url.origin, failureTimeMs);
  return mayBeReachable;
}
