/** @import { ErrorBody } from './messages.js' */

/** An explicit refusal by the service. docs/protocol.md lists the codes. */
export class SignalingError extends Error {
  /** @param {ErrorBody} body */
  constructor(body) {
    super(body.message);
    this.code = body.code;
    /** Zero if a retry cannot succeed. */
    this.retryAfterMs = body.retry_after_ms ?? 0;
    /** Only the meeting's owner has changed, so the next connection goes to the same gateway. */
    this.sameGateway = body.same_gateway ?? false;
    this.otherZone = body.other_zone ?? false;
    /** The last `change`, `leave` or `moderate` that an ended session applied, if the meeting remembers the session. */
    this.lastRequestID = body.last_request?.request_id;
    /** With `outcome_unknown` for a chat message, the `id` that it has if it was stored. A later `chat` event then has it. */
    this.chatID = '';
  }
}

/** Returns the refusal of a request that was not applied before its session ended. */
export function createEndedError() {
  return new SignalingError({ code: 'session_ended', message: 'The session has ended.' });
}
