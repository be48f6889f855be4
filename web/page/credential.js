// Keeps a page's token in its tab and out of its address, which users copy and browsers list in their history.

import { hasTimedOut } from '../client/contact_timer.js';
import { readItem, writeItem } from './storage.js';

/** A page that was unloaded for longer is no reload: the computer's next user may have reopened its tab. */
export const RELOAD_TIMEOUT_MS = 60_000;
const RENEWAL_INTERVAL_MS = 5000;

const getStorageKey = () => `galemeet.token:${location.pathname}`;

/**
 * Mail and chat programs percent-encode links and attach the punctuation that follows them.
 * @param {string} fragment
 * @returns {string | undefined} Undefined if fragment has no token parameter.
 */
export function parseToken(fragment) {
  return fragment.match(/[#&]token(?:=|%3D)(?:%20)*([\w-]*(?:\.[\w-]+){0,2})/i)?.[1];
}

/** @type {string} */
let storedToken;

/** Stores the earliest time at which the page can have been unloaded, because a browser can save a tab or crash without a pagehide event. */
function renewToken() {
  const item = { token: storedToken, unloadUnixMs: Date.now() };
  // The state of a history entry also belongs to one tab, and is no part of the address.
  if (!writeItem(getStorageKey(), item)) history.replaceState(item, '');
}

/** @param {string} token Is used by the next load of the page in this tab. */
export function storeToken(token) {
  storedToken = token;
  history.replaceState(null, '', location.pathname + location.search);
  renewToken();
}

/**
 * Moves the link's token from the address to the tab's storage. Call it once per page.
 * @returns {string} The token of the link or of the posted form, else the one from before a reload, else an empty string.
 */
export function takeToken() {
  const postedToken = document.querySelector('meta[name="galemeet-token"]')?.getAttribute('content') || undefined;
  if (postedToken) history.replaceState(null, '', '/');
  const stored = readItem(getStorageKey()) ?? history.state;
  // A fragment without a token is that of a damaged link, which is not for the tab's previous user.
  const isReload = !location.hash && !hasTimedOut(stored?.unloadUnixMs ?? 0, RELOAD_TIMEOUT_MS);
  const token = postedToken ?? parseToken(location.hash) ?? (isReload ? stored.token : '');
  storeToken(token);
  const renewalTimer = setInterval(renewToken, RENEWAL_INTERVAL_MS);
  addEventListener('pagehide', () => {
    clearInterval(renewalTimer);
    renewToken();
  }, { once: true });
  addEventListener('hashchange', () => location.reload());
  // A page from the back-forward cache would keep its token beyond RELOAD_TIMEOUT_MS, and has given its session up.
  addEventListener('pageshow', (event) => event.persisted && location.reload());
  return token;
}
