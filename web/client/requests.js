/** @import { GatewayConnection } from './connection.js' */
/** @import { ServerMessage } from './messages.js' */

import { createEndedError } from './connection.js';

/** @typedef {Partial<Record<'change' | 'leave' | 'moderate' | 'chat' | 'vote' | 'caption' | 'offer', object>> & {lobby_version?: number}} RequestBody */

/**
 * Sends roster requests one at a time, and chat messages with votes, and captions, likewise, because the gateway applies them in the order of arrival.
 * A request belongs to the session in which it was made. Only a `change` that was not applied continues in the next one.
 */
export class RequestQueues {
  /** @type {Record<'roster' | 'chat' | 'caption', Promise<unknown>>} The last request of each queue. Muting never waits for the chat. */
  #lastRequests = { roster: Promise.resolve(), chat: Promise.resolve(), caption: Promise.resolve() };
  #getConnection;
  #isRejoining;

  /**
   * @param {() => GatewayConnection | null} getConnection Returns that of the current session, or null after the end.
   * @param {() => boolean} isRejoining True between two sessions. The next one may be in another lesson.
   */
  constructor(getConnection, isRejoining) {
    this.#isRejoining = isRejoining;
    this.#getConnection = getConnection;
  }

  /** @param {RequestBody} body */
  queueRequest(body) {
    const queueName = body.chat || body.vote ? 'chat' : body.caption ? 'caption' : 'roster';
    const firstConnection = this.#isRejoining() ? null : this.#getConnection();
    /** @returns {Promise<ServerMessage>} */
    const sendRequest = async () => {
      const connection = this.#getConnection();
      if (!connection || (connection !== firstConnection && !body.change)) throw createEndedError();
      return connection.sendRequest(body).catch((error) => {
        if (error.code !== 'session_ended' || connection === this.#getConnection()) throw error;
        return sendRequest();
      });
    };
    const response = this.#lastRequests[queueName].then(sendRequest);
    this.#lastRequests[queueName] = response.catch(() => {});
    return response;
  }
}
