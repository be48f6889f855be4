// The browser client of galemeet. docs/browser-client.md shows how to embed it.

export { MeetingSession } from './session.js';
export { MAX_CAPTION_BYTES } from './captions.js';
export { MAX_CHAT_BYTES } from './chat.js';
export { SignalingError } from './connection.js';
export { canPublish, MAX_SPOTLIGHT_COUNT } from './permissions.js';
export { getSourceID } from './sources.js';
