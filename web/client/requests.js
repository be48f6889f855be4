/** @import { ClientMessage, ServerMessage } from './messages.js' */

import { createEndedError, SignalingError } from './signaling_error.js';

/** @typedef {Pick<ClientMessage, 'change' | 'leave' | 'moderate' | 'chat' | 'vote' | 'caption' | 'offer' | 'lobby_version'>} RequestBody */
/** @typedef {{resolve: (answer: ServerMessage) => void, reject: (error: Error) => void}} OutcomeListener */

/**
 * A change of room does not, because it has no roster version and would undo a teacher's later move.
 * @param {RequestBody} body
 */
export const continuesInNextSession = ({ change }) => change !== undefined && change.room === undefined;

/** A message that is repeated under one ID until its answer is final. */
export class Request {
  isInFlight = false;
  /** An attempt that has ended may have been applied. */
  isUncertain = false;
  /** The answer timeout while isInFlight, and otherwise the earliest time of the next attempt. */
  deadlineMs = -Infinity;
  /** When the last attempt was sent. */
  startTimeMs = 0;

  /**
   * @param {number} id
   * @param {RequestBody} [body] A join has none, because each attempt describes the current state.
   * @param {OutcomeListener} [listener]
   */
  constructor(id, body = {}, listener = undefined) {
    this.id = id;
    this.body = body;
    this.listener = listener;
  }

  get mayBeApplied() {
    return this.isInFlight || this.isUncertain;
  }

  /**
   * @param {number} nowMs
   * @param {number} deadlineMs
   */
  startAttempt(nowMs, deadlineMs) {
    [this.isInFlight, this.startTimeMs, this.deadlineMs] = [true, nowMs, deadlineMs];
  }

  /**
   * @param {number} retryTimeMs
   * @param {SignalingError} [refusal]
   */
  failAttempt(retryTimeMs, refusal) {
    this.isUncertain ||= !refusal || refusal.code === 'outcome_unknown';
    [this.isInFlight, this.deadlineMs] = [false, retryTimeMs];
  }
}

/**
 * The unanswered requests. Only the first of each queue is sent, because the gateway applies them in the order of arrival.
 * The queues are independent, so that re-homing never waits for the store, nor muting for the chat, nor the chat for a transcription.
 */
export class RequestQueues {
  /** @type {Record<'offer' | 'caption' | 'chat' | 'roster', Request[]>} The roster's is last, because its request may end the session. */
  #queues = { offer: [], caption: [], chat: [], roster: [] };
  /** The first part of a chat message's `id`. */
  memberIndex = 0;

  /** @param {Request} request An offer replaces the previous one, whose transport is closed. */
  addRequest(request) {
    if (request.body.offer) this.#queues.offer.pop()?.listener?.resolve({});
    this.#selectQueue(request).push(request);
  }

  /** @param {Request} request One of listFirstRequests. */
  removeRequest(request) {
    this.#selectQueue(request).shift();
  }

  listFirstRequests() {
    return Object.values(this.#queues).flatMap((queue) => queue.slice(0, 1));
  }

  /** Returns the `id` of the unanswered chat message if that may have been stored, else an empty string. */
  findUnconfirmedChatID() {
    const [request] = this.#queues.chat;
    return request?.body.chat && request.mayBeApplied ? `${this.memberIndex}.${request.id}` : '';
  }

  /**
   * Reports each request of an ended session as applied, not applied or unknown.
   * @param {Error | null} cause
   * @returns {Request[]} The changes that were not applied, which the caller repeats or rejects.
   */
  endSession(cause) {
    const [chatID, queues] = [this.findUnconfirmedChatID(), this.#queues];
    this.#queues = { offer: [], caption: [], chat: [], roster: [] };
    const unappliedChanges = [];
    for (const request of [...queues.roster, ...queues.chat, ...queues.caption, ...queues.offer]) {
      const lastRequestID = cause instanceof SignalingError && request === queues.roster[0] ? cause.lastRequestID : undefined;
      if (request.id === lastRequestID) {
        request.listener?.resolve({});
      } else if (lastRequestID === undefined && request.mayBeApplied) {
        const error = new SignalingError({ code: 'outcome_unknown', message: 'The session ended before the answer arrived. The request may have been applied.' });
        if (request.body.chat) error.chatID = chatID;
        request.listener?.reject(error);
      } else if (continuesInNextSession(request.body)) {
        unappliedChanges.push(request);
      } else {
        request.listener?.reject(createEndedError());
      }
    }
    return unappliedChanges;
  }

  /** @param {Request} request */
  #selectQueue({ body }) {
    return this.#queues[body.offer ? 'offer' : body.caption ? 'caption' : body.chat || body.vote ? 'chat' : 'roster'];
  }
}
