// The browser client of galemeet. docs/browser-client.md shows how to embed it.

export { MeetingSession } from './session.js';
export { MAX_CAPTION_BYTES, MAX_CHAT_BYTES, MAX_SPOTLIGHT_COUNT } from './protocol.js';
export { SignalingError } from './signaling_error.js';
export { canPublish } from './permissions.js';
export { getSourceID } from './sources.js';

/** @typedef {import('./captions.js').CaptionOptions} CaptionOptions */
/** @typedef {import('./chat.js').ChatAudience} ChatAudience */
/** @typedef {import('./messages.js').Action} Action */
/** @typedef {import('./messages.js').CaptionMessage} CaptionMessage */
/** @typedef {import('./messages.js').ChatMessage} ChatMessage */
/** @typedef {import('./messages.js').ErrorCode} ErrorCode */
/** @typedef {import('./messages.js').Lobby} Lobby */
/** @typedef {import('./messages.js').Member} Member */
/** @typedef {import('./messages.js').Poll} Poll */
/** @typedef {import('./messages.js').Rooms} Rooms */
/** @typedef {import('./messages.js').Settings} Settings */
/** @typedef {import('./messages.js').Timetable} Timetable */
/** @typedef {import('./quality.js').ConnectionQuality} ConnectionQuality */
/** @typedef {import('./session.js').ActionParameters} ActionParameters */
/** @typedef {import('./session.js').SessionEventMap} SessionEventMap */
/** @typedef {import('./session.js').SessionOptions} SessionOptions */
/** @typedef {import('./session.js').SessionState} SessionState */
/** @typedef {import('./session.js').SuspendedSession} SuspendedSession */
/** @typedef {import('./sources.js').SourceKind} SourceKind */
/** @typedef {import('./sources.js').TileRequest} TileRequest */
