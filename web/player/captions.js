import { cloneTemplate, findElement, setText, setVisible } from '../page/dom.js';

const MAX_SHOWN_COUNT = 3;

/**
 * Shows the cues of a WebVTT file at the time of clock. The controls appear if it has any.
 * @param {HTMLAudioElement} clock
 * @param {string} url
 */
export function startCaptions(clock, url) {
  const overlay = findElement('#caption-overlay', HTMLElement);
  const checkbox = findElement('#show-captions', HTMLInputElement);
  const element = clock.appendChild(Object.assign(document.createElement('track'), { kind: 'metadata', src: url }));
  const { track } = element;
  track.mode = 'hidden';
  element.addEventListener('load', () => setVisible('#caption-controls', Boolean(track.cues?.length)));
  track.addEventListener('cuechange', () => overlay.replaceChildren(...[...(track.activeCues ?? [])].slice(-MAX_SHOWN_COUNT).map((cue) => createCueElement(/** @type {VTTCue} */ (cue)))));
  checkbox.addEventListener('change', () => (overlay.hidden = !checkbox.checked));
  findElement('#download-captions', HTMLAnchorElement).href = url;
}

/** @param {VTTCue} cue */
function createCueElement(cue) {
  const [element, content] = [cloneTemplate('#caption-template'), cue.getCueAsHTML()];
  setText('.speaker', content.querySelector('span')?.title ?? '', element);
  setText('.text', content.textContent ?? '', element);
  return element;
}
