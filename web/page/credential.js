// Keeps a page's token in its tab and out of its address, which users copy and browsers list in their history.

import { hasTimedOut } from '../client/contact_timer.js';
import { readItem, writeItem } from './storage.js';

/** A page that was unloaded for longer is no reload: the computer's next user may have reopened its tab. */
export const RELOAD_TIMEOUT_MS = 60_000;

const getStorageKey = () => `galemeet.token:${location.pathname}`;

/**
 * Mail and chat programs percent-encode links and attach the punctuation that follows them.
 * @param {string} fragment
 * @returns {string | undefined} Undefined if fragment has no token parameter.
 */
export function parseToken(fragment) {
  return fragment.match(/[#&]token(?:=|%3D)(?:%20)*([\w-]*(?:\.[\w-]+){0,2})/i)?.[1];
}

/** @param {string} token Is used by the next load of the page in this tab. */
export function storeToken(token) {
  const isStored = writeItem(getStorageKey(), { token });
  // The state of a history entry also belongs to one tab, and is no part of the address.
  history.replaceState(isStored ? null : { token }, '', location.pathname + location.search);
}

/**
 * Moves the link's token from the address to the tab's storage. Call it once per page.
 * @returns {string} The token of the link or of the posted form, else the one from before a reload, else an empty string.
 */
export function takeToken() {
  const postedToken = document.querySelector('meta[name="galemeet-token"]')?.getAttribute('content') || undefined;
  if (postedToken) history.replaceState(null, '', '/');
  const stored = readItem(getStorageKey()) ?? history.state;
  const hasExpired = stored?.unloadUnixMs && hasTimedOut(stored.unloadUnixMs, RELOAD_TIMEOUT_MS);
  const token = postedToken ?? parseToken(location.hash) ?? (hasExpired ? '' : (stored?.token ?? ''));
  storeToken(token);
  addEventListener('pagehide', () => writeItem(getStorageKey(), { ...readItem(getStorageKey()), unloadUnixMs: Date.now() }), { once: true });
  addEventListener('hashchange', () => location.reload());
  // A page from the back-forward cache would keep its token beyond RELOAD_TIMEOUT_MS, and has given its session up.
  addEventListener('pageshow', (event) => event.persisted && location.reload());
  return token;
}
