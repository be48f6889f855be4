# Keeping the pages true

**Problem.** Use of 1bae2d4 in a browser showed seven bugs. Each has a test in `web/test/page_integrity.test.js` or `devices.test.js` that fails on that release. Figures are from real processes and headless browsers on 4 cores of a loaded 32-vCPU VM.

## address-bar-keeps-teacher-token

The page moves the token to `sessionStorage` and calls `history.replaceState`. It stores the token at once, because a crashed or discarded tab has no `pagehide`. A tab that is reopened over 60 s after it was closed drops it.

The first guess, that this also clears the browser's history, was wrong. After each of these, the history databases of Chromium 156 and Firefox ESR still had the link, both typed and clicked:

| Attempt | Result |
|---|---|
| `history.replaceState`; `location.replace` of the fragment or of the document | Stored by both |
| Serving the page with status 404 or 401 | Stored by both; Chromium marks it hidden |

So no page can erase a link. `POST /join` takes the token from a portal's form, and no URL ever has it. Single-use links would close the rest, but a participant could then not change devices or reopen a closed tab; they were not built.

## pending-action-lost

`ActionTracker` stores each action while it is pending, and reports a failed or interrupted one until it is dismissed or repeated. Repeating it automatically was rejected: the unloading page sends a later request, after which the gateway no longer deduplicates the earlier one. A closed tab has no next page, so a teacher's pending action also triggers `beforeunload`.

## lobby-click-admits-other

Freezing a list under the pointer helps neither touch nor a pointer that is still approaching, and covers one list at a time. Instead each render records the old bounds of every control that moved. For 800 ms, a click inside them on another control is refused with a notice. The same holds for a toggle that somebody else has just switched, where a student's own mute would undo the teacher's. "Admit all" sends the lobby version of 800 ms earlier, because refusing it would block it while a class arrives.

With this and the new layout, a roster change with the people panel open costs 11.5 to 17.6 ms of CPU time in three runs, against 10.1 to 12.4 ms in one run before.

## indicator-says-good

The indicator read only the downlink estimate. It is now the worst of signaling, uplink and downlink over 4 s. Firefox has no uplink estimate, so loss and round trip count too. On a 200 kbps uplink both browsers show "poor" after 2 to 3 s, and "good" 2 to 7 s after the limit ends. Counting audio loss made a viewer's downlink "poor" for its publisher's loss, because audio slots keep gaps. Audio therefore counts only while no video is requested.

An independent test then lost the whole uplink, and the page said "poor when receiving", or "good" for all of 20 s: a forwarder that gets nothing reports no loss. Sent packets now count as lost after 4 s of video or 8 s of audio without a receiver report or a STUN response (`quality_monitor.test.js`).

## device-press-ignored, chat-hides-new-messages

A starting device was drawn as off, so a press was ambiguous and was dropped. It is now drawn as on, and a press cancels it. The chat took scroll anchoring after a rotation for the reader's scrolling. It now ignores scrolling that comes with a resize, and counts messages below the view as unread.

## removed-tiles-leak-video

A live track retains its `video` element. `KeyedList` now detaches it. `web/tools/measure_day.js`, one run each, after the first and the eighth lesson:

| | DOM nodes | Listeners | Renderer's anonymous memory, MiB | JavaScript heap, MB |
|---|---|---|---|---|
| 1bae2d4 | 36,144 to 276,720 | 275 to 1,619 | 104 to 287 | 1.8 to 2.2 |
| Fixed | 4,596 to 4,172 | 208 to 198 | 68 to 69 | 2.1 to 2.4 |

The heap grew by 0.02 MB in the last three lessons. Its earlier growth was not analyzed.
