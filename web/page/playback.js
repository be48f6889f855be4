import { setVisible } from './dom.js';

/**
 * Keeps every stream playing. Safari ignores `autoplay` in Low Power Mode, and pauses the elements for a call or
 * another app. Any browser may require a click before it plays sound.
 */
export function startPlayback() {
  for (const type of ['loadstart', 'pause']) document.addEventListener(type, ({ target }) => playElement(target), { capture: true });
  for (const type of ['click', 'visibilitychange']) document.addEventListener(type, playAllElements);
}

function playAllElements() {
  setVisible('#enable-sound', false);
  document.querySelectorAll('audio, video').forEach(playElement);
}

/** @param {EventTarget | null} element */
function playElement(element) {
  if (!(element instanceof HTMLMediaElement) || !element.srcObject) return;
  element.play().catch((error) => error.name === 'NotAllowedError' && setVisible('#enable-sound', true));
}
