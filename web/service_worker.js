// Serves the last copy of the meeting page while its gateway is down, so that a reload can resume through another one.
// The page's files are in the browser's HTTP cache.

const CACHE_NAME = 'galemeet';
const PAGE_PATH = '/';
const GATEWAY_TIMEOUT_MS = 3000;

/** @param {Response} response Only a page that the browser loads has its files in the HTTP cache. */
function storePage(response) {
  const copy = response.clone();
  // Without storage, the page only lacks its fallback.
  if (response.ok) caches.open(CACHE_NAME).then((cache) => cache.put(PAGE_PATH, copy)).catch(() => {});
  return response;
}

/** @param {Request} request */
async function loadPage(request) {
  const response = fetch(request);
  const stored = await caches.match(PAGE_PATH).catch(() => undefined);
  if (!stored) return response;
  const timeout = new Promise((resolve) => setTimeout(resolve, GATEWAY_TIMEOUT_MS, stored));
  return Promise.race([response.then((fresh) => (fresh.status >= 500 ? stored : fresh), () => stored), timeout]);
}

addEventListener('install', (/** @type {any} */ event) => event.waitUntil(fetch(PAGE_PATH).then(storePage)));
addEventListener('fetch', (/** @type {any} */ event) => {
  if (event.request.mode === 'navigate' && new URL(event.request.url).pathname === PAGE_PATH) event.respondWith(loadPage(event.request).then(storePage));
});
