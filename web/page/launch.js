// Translates the pages that a gateway writes before the meeting page: a refusal, and a learning platform's form.

import { findElement, setText } from './dom.js';
import { defineMessages, localizePage, translate } from './localization.js';

/** @type {Record<string, string>} By error code. */
const REASON_TEXTS = defineMessages({
  token_expired: 'This link has expired or is incomplete.',
  not_found: 'This meeting has not started, has ended or does not exist.',
  overloaded: 'The service is busy. Try again in a moment.',
  rate_limited: 'There were too many requests. Try again in a moment.',
  unavailable: 'The service cannot be reached. Try again in a moment.',
  default: 'The service refused the request of your school’s platform.',
});

// The labels of the form, which package lti writes.
defineMessages({ open: 'Open the meeting in a new window', add: 'Add this course’s video meeting' });

// A platform accepts the form's lti_message_hint only once.
document.querySelector('form[target="_blank"]')?.addEventListener('submit', () => {
  const notice = Object.assign(document.createElement('p'), { role: 'status', textContent: translate('The meeting has its own window now. To open it again, reload this page.') });
  findElement('button', HTMLButtonElement).replaceWith(notice);
});

await localizePage();
if (document.querySelector('#detail')) {
  setText('#reason', translate(REASON_TEXTS[findElement('#detail', HTMLElement).dataset.errorCode ?? ''] ?? REASON_TEXTS.default));
}
