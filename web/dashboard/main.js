import { storeToken, takeToken } from '../page/credential.js';
import { findElement, setVisible } from '../page/dom.js';
import { API, APIError } from './api.js';
import { FleetView, renderProviderGroups } from './fleet.js';
import { Inspector } from './inspector.js';
import { LessonView } from './lessons.js';
import { setCell } from './widgets.js';

const POLL_INTERVAL_MS = 1000;

const connectionBadge = findElement('#connection', HTMLElement);
const fleetElement = findElement('#fleet', HTMLElement);
const token = takeToken();
let isSignedIn = Boolean(token);

/**
 * Calls refresh until the token is refused. A slow call delays the next one, and a hidden page makes none.
 * @param {() => Promise<void>} refresh
 */
async function poll(refresh) {
  while (isSignedIn) {
    const pause = new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
    if (!document.hidden) await refresh();
    await pause;
  }
}

/** @param {APIError} error */
function showFailure(error) {
  isSignedIn &&= !error.isUnauthorized;
  setCell(connectionBadge, { text: isSignedIn ? `Not live: ${error.message}` : `Token refused: ${error.message}`, severity: 'bad' });
  fleetElement.classList.add('stale');
  fleetElement.hidden ||= !isSignedIn;
  setVisible('#sign-in', !isSignedIn);
}

/** @param {API} api */
function startDashboard(api) {
  const fleet = new FleetView();
  const inspector = new Inspector(api);
  new LessonView(api);
  poll(async () => {
    const status = await api.getStatus();
    if (status instanceof APIError) return showFailure(status);
    fleet.render(status);
    setCell(connectionBadge, { text: 'Live', severity: 'good' });
    fleetElement.classList.remove('stale');
    fleetElement.hidden = false;
  });
  poll(async () => renderProviderGroups(await api.listProviderGroups()));
  poll(() => inspector.refresh());
}

findElement('#sign-in form', HTMLFormElement).addEventListener('submit', (event) => {
  event.preventDefault();
  storeToken(findElement('#token', HTMLInputElement).value.trim());
  location.reload();
});
setVisible('#sign-in', !isSignedIn);
if (token) startDashboard(new API(token));
