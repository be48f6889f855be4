// What a participant reads about a failure. The messages of the service and of the browser are for developers.

import { SignalingError } from '../client/signaling_error.js';
import { defineMessages, translate } from './localization.js';

/** An error whose message is written for the participant. */
export class PageError extends Error {}

/** @type {Record<string, string>} */
const TEXTS_BY_CODE = defineMessages({
  invalid_token: 'This meeting link is not valid. Ask for a new one.',
  token_expired: 'This meeting link has expired. Ask for a new one.',
  token_not_yet_valid: 'This meeting link does not work yet. Open it again when the class starts.',
  session_replaced: 'You joined this meeting from another window or device.',
  removed: 'A teacher removed you from the meeting.',
  banned: 'A teacher has excluded you from this meeting.',
  locked: 'This meeting is locked.',
  meeting_full: 'This meeting is full.',
  meeting_ended: 'The meeting has ended.',
  session_ended: 'You were disconnected from the meeting.',
  outcome_unknown: 'The connection was lost before that was confirmed. Check whether it took effect.',
  recording_disabled: 'Recording is turned off for this lesson.',
  recording_unavailable: 'No recorder is available at the moment. Try again later.',
  forbidden: 'That is not allowed in this class at the moment.',
  invalid_request: 'The service refused that, because it is not valid or exceeds a limit.',
  overloaded: 'The service is busy. Try again in a moment.',
  rate_limited: 'There were too many requests. Try again in a moment.',
  unavailable: 'The service cannot be reached. Try again in a moment.',
  transcription_failed: 'Your speech gets no automatic captions at the moment.',
});

export function describeUnconfirmedAction() {
  return translate('This was not confirmed and may not have taken effect. Check it, and repeat it if necessary.');
}

/** @param {unknown} error */
export function describeFailedAction(error) {
  if (error instanceof SignalingError && error.code === 'outcome_unknown') return describeUnconfirmedAction();
  return `${translate('This was not done.')} ${describeError(error, translate('Please try again.'))}`;
}

/**
 * @param {Error | null} error The cause of a session's end.
 * @param {boolean} wasWaiting The participant was in the lobby.
 * @returns {{text: string, canRejoin: boolean}}
 */
export function describeEnd(error, wasWaiting) {
  const code = error instanceof SignalingError ? error.code : '';
  if (code === 'removed' && wasWaiting) return { text: translate('A teacher did not admit you to the meeting.'), canRejoin: true };
  const text = error ? describeError(error, translate('The meeting could not continue in this browser.')) : translate('You left the meeting.');
  return { text, canRejoin: code !== 'token_expired' && code !== 'invalid_token' };
}

/**
 * @param {unknown} error
 * @param {string} [defaultText]
 */
export function describeError(error, defaultText = translate('That did not work. Please try again.')) {
  if (error instanceof PageError) return error.message;
  const text = error instanceof SignalingError && TEXTS_BY_CODE[error.code];
  if (!text || error.code === 'invalid_request') console.error(error);
  return text ? translate(text) : defaultText;
}
