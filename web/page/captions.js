/** @import { CaptionMessage } from '../client/messages.js' */
/** @import { MeetingSession } from '../client/session.js' */

import { cloneTemplate, findElement, setText, setVisible } from './dom.js';
import { getDisplayName } from './names.js';

/** @typedef {{key: string, speaker: string, text: string}} TranscriptEntry */

const MAX_OVERLAY_COUNT = 3;
const MIN_OVERLAY_DURATION_MS = 6000;
const READING_TIME_PER_CHARACTER_MS = 80;
const MAX_TRANSCRIPT_COUNT = 1000;
/** A reader who is further than this from the end is not scrolled to a new caption. */
const FOLLOW_DISTANCE_PIXELS = 40;

/** @param {TranscriptEntry} entry */
function createCueElement({ speaker, text }) {
  const element = cloneTemplate('#caption-template');
  setText('.speaker', speaker, element);
  setText('.text', text, element);
  return element;
}

/** Shows the room's latest captions over the stage, and all that this page has received in the panel. */
export class CaptionView {
  /** @type {TranscriptEntry[]} */
  entries;
  #checkbox = findElement('#show-captions', HTMLInputElement);
  #overlay = findElement('#caption-overlay', HTMLElement);
  #transcript = findElement('#transcript', HTMLElement);
  #isFollowing = true;
  #room = 0;
  #session;

  /**
   * @param {MeetingSession} session
   * @param {TranscriptEntry[]} [entries] Those of the page before a reload.
   */
  constructor(session, entries = []) {
    this.entries = entries;
    this.#session = session;
    const transcript = this.#transcript;
    transcript.append(...entries.map(createCueElement));
    this.#checkbox.addEventListener('change', () => this.render());
    transcript.addEventListener('scroll', () => (this.#isFollowing = transcript.scrollHeight - transcript.scrollTop - transcript.clientHeight < FOLLOW_DISTANCE_PIXELS));
    new ResizeObserver(() => this.#followTranscript()).observe(transcript);
    session.addEventListener('caption', (event) => this.#addCaption(/** @type {CustomEvent<CaptionMessage>} */ (event).detail));
  }

  clearLesson() {
    this.entries = [];
    for (const element of [this.#transcript, this.#overlay]) element.replaceChildren();
  }

  render() {
    const { self, room, settings, canTranscribe } = this.#session;
    if (room !== this.#room) this.#overlay.replaceChildren();
    this.#room = room;
    const hasCaptions = this.#transcript.childElementCount > 0;
    this.#transcript.hidden = !hasCaptions;
    this.#overlay.hidden = !this.#checkbox.checked || !hasCaptions;
    setVisible('#captions-section', hasCaptions || self?.role === 'teacher' || Boolean(self?.captioner || (canTranscribe && settings.automatic_captions)));
    setVisible('#automatic-captions', canTranscribe && self?.role === 'teacher');
  }

  /** @param {CaptionMessage} caption */
  #addCaption({ id: captionID, start_unix_ms: unixMs, speaker_id: id, name, text, room = 0 }) {
    const entry = { key: `${captionID} ${unixMs}`, speaker: id ? getDisplayName({ id, name }) : '', text };
    // A resumed session gets the latest captions again.
    if (this.entries.some(({ key }) => key === entry.key)) return;
    this.entries = [...this.entries, entry].slice(-MAX_TRANSCRIPT_COUNT);
    const element = createCueElement(entry);
    this.#transcript.append(element.cloneNode(true));
    if (this.#transcript.childElementCount > MAX_TRANSCRIPT_COUNT) this.#transcript.firstElementChild?.remove();
    this.render();
    this.#followTranscript();
    if (room !== this.#room) return;
    this.#overlay.append(element);
    if (this.#overlay.childElementCount > MAX_OVERLAY_COUNT) this.#overlay.firstElementChild?.remove();
    // The overlay of a phone is too small for three long captions.
    this.#overlay.scrollTop = element.offsetTop;
    setTimeout(() => element.remove(), Math.max(MIN_OVERLAY_DURATION_MS, text.length * READING_TIME_PER_CHARACTER_MS));
  }

  #followTranscript() {
    if (this.#isFollowing) this.#transcript.scrollTop = this.#transcript.scrollHeight;
  }
}
