// A teacher's downloads of the lesson's attendance, polls and captions.

/** @import { MeetingSession } from '../client/galemeet.js' */

import { buildHTTPURL } from '../client/gateway_probe.js';
import { handleClick, setVisible } from './dom.js';
import { PageError } from './errors.js';
import { defineMessages, translate } from './localization.js';

const DOWNLOAD_TIMEOUT_MS = 60_000;
/** @type {Record<string, Record<number, string>>} By the name of the download, and by HTTP status. Status 0 stands for any other. */
const ERROR_TEXTS = defineMessages({
  attendance: {
    0: 'The attendance is not available right now. Please try again.',
    400: 'The attendance is too long to download here. Ask your school for it.',
    403: 'Only a teacher of this lesson can download its attendance, until one hour after leaving it.',
    404: 'A part of this lesson’s attendance may have been lost, so it was not downloaded. Ask your school for it.',
  },
  polls: {
    0: 'The poll results are not available right now. Please try again.',
    403: 'Only a teacher of this lesson can download its poll results, until one hour after leaving it.',
    404: 'A part of this lesson’s poll results may have been lost, so they were not downloaded. Ask your school for them.',
  },
  captions: {
    0: 'The captions are not available right now. Please try again.',
    403: 'Only a teacher of this lesson can download its captions, until one hour after leaving it.',
    404: 'A part of this lesson’s captions may have been lost, so they were not downloaded. Ask your school for them.',
  },
});

/** @param {string} name A key of ERROR_TEXTS. */
const getExtension = (name) => (name === 'captions' ? 'vtt' : 'csv');

/** @param {string} name A key of ERROR_TEXTS. */
const listButtonSelectors = (name) => [`#download-${name}`, `#download-final-${name}`];

/**
 * @param {string} name A key of ERROR_TEXTS.
 * @param {string} token
 * @param {MeetingSession} session
 * @returns {Promise<Blob>} Rejected if the response is truncated.
 */
async function fetchFile(name, token, { lessonID, gatewayURLs }) {
  /** @type {Response | null} */
  let response = null;
  // The gateway that served the page may be down.
  for (const gatewayURL of new Set([...gatewayURLs, location.origin])) {
    const options = { headers: { Authorization: `Bearer ${token}` }, signal: AbortSignal.timeout(DOWNLOAD_TIMEOUT_MS) };
    response ??= await fetch(`${buildHTTPURL(gatewayURL, `/lesson-${name}.${getExtension(name)}`)}?lesson_id=${lessonID}`, options).catch(() => null);
  }
  const content = response?.ok && (await response.blob().catch(() => null));
  const status = response?.status === 401 ? 403 : (response?.status ?? 0);
  if (!content) throw new PageError(translate(ERROR_TEXTS[name][status] ?? ERROR_TEXTS[name][0]));
  return content;
}

/** Offers the downloads in the panels, and on the screen that follows the meeting. */
export class Downloads {
  #hasCaptions;
  #session;

  /**
   * @param {MeetingSession} session
   * @param {string} token
   * @param {string} meetingID
   * @param {() => boolean} hasCaptions
   */
  constructor(session, token, meetingID, hasCaptions) {
    this.#session = session;
    this.#hasCaptions = hasCaptions;
    const downloadFile = async (/** @type {string} */ name) => {
      const href = URL.createObjectURL(await fetchFile(name, token, session));
      // This locale has the ISO order.
      const localTime = new Date().toLocaleString('sv', { dateStyle: 'short', timeStyle: 'short' }).replace(/\D/g, '-');
      Object.assign(document.createElement('a'), { href, download: `${name}-${meetingID}-${localTime}.${getExtension(name)}` }).click();
      setTimeout(() => URL.revokeObjectURL(href), DOWNLOAD_TIMEOUT_MS);
    };
    for (const name of Object.keys(ERROR_TEXTS)) for (const selector of listButtonSelectors(name)) handleClick(selector, () => downloadFile(name));
  }

  render() {
    const { self, poll } = this.#session;
    // The buttons stay when the roster entry has gone.
    if (self?.role !== 'teacher') return;
    // A teacher who joined late has not received the earlier captions, so the panel always offers them.
    setVisible('#download-captions', true);
    const names = Object.entries({ attendance: true, polls: poll, captions: this.#hasCaptions() }).filter(([, isOffered]) => isOffered).map(([name]) => name);
    for (const selector of names.flatMap(listButtonSelectors)) setVisible(selector, true);
  }
}
