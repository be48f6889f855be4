// The browser client of galemeet. docs/browser-client.md shows how to embed it.

export { MeetingSession } from './session.js';
export { MAX_CAPTION_BYTES, MAX_CHAT_BYTES, MAX_SPOTLIGHT_COUNT } from './protocol.js';
export { SignalingError } from './signaling_error.js';
export { canPublish } from './permissions.js';
export { getSourceID } from './sources.js';
