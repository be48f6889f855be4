# Captions

Deaf students had nothing. A caption must name its speaker, stay in its breakout room, survive its acknowledgement, and enter a recording only within the recording's consent.

## Who sends the audio

None of the rejected options was built.

| Option | Decision |
|---|---|
| A worker that joins like the recorder | Rejected. It hears one room and three speakers, so a breakout needs up to 100 sessions, with their reservations and placement |
| A tap in the forwarder | Rejected. It puts utterance detection and HTTP on the packet path, and a failover cuts utterances |
| The browser's speech recognition | Rejected. Most browsers send the audio to their maker's cloud |
| The speaker's page posts to the server | Rejected. The page would need the server's key, and could forge "automatic" text while the chat is off |
| The speaker's page sends each utterance over signaling, and the owner gateway posts it | Chosen. Speaker, room and permission come from the roster, and the request is retried like any other. It costs 32 kbps of the speaker's uplink in base64, and Go clients must send their own audio |

## Where a caption is stored

| Option | Decision |
|---|---|
| In the chat's batches | Rejected. At about 1,000 captions per hour, they would push the chat out of its 256 KiB, and every join would replay them |
| In the roster's head | Rejected. Every commit would rewrite the captions of all rooms |
| As rows of the audit log, like polls | Rejected. Speech would reach the webhook, and an export would scan a year of the meeting's rows |
| An outbox event for a table of its own, and the last 8 in the sender's record | Built first. That record is written anyway, to recognize a retry. It lets a new owner repeat a caption that the old one had committed but not sent. But the HTTP API has no such record, a sender's departure lost its captions, and the owner needed a second list in memory |
| The same, with the API's last 8 in the head | Not built. It keeps the other two defects |
| **The outbox event, and one record per commit with captions, for 20 s** | Chosen. A takeover changes no replay. It costs one put per such commit and a range deletion, and the sender's record no longer repeats up to 8 captions |

## Recordings

Reading the history at playback would have needed the mapping from wall time to the recording's timeline, and tied two retentions together. The recorder stores what it receives instead. Each pause or change of scope already ends its session, so the gateway's rule is short: the speech began during this session, and its speaker is in scope. The last utterance before a pause is therefore missing if its transcription ends after the pause.

A caption's time is on the owner's clock. Both clients learn that clock's offset from `joined`, so no wall clock of a client or recorder matters. In `recording.test.js`, captions that were sent 1 s after their tones were 2 and 4 ms from them in the recording, on loopback.

## Mistakes

- Firefox sent no utterance in the first lesson test. Without an output device it never starts an `AudioContext`, and reports nothing. The page now tells the speaker after 5 s.
- The first screenshots showed a notice over the captions on a laptop, and the captions over the teacher's only tile on a phone. Both moved to the top.

## Figures

`BenchmarkCaptions`, ten rounds of 24 kB utterances, with a server that answers at once. Real processes and all clients share four cores of a busy AMD EPYC VM.

| Lessons and students | Until a student has the caption, median and worst |
|---|---|
| 1 × 30 | 6, 8 ms |
| 1 × 3,000 | 41, 312 ms |
| 300 × 10, all at the same instant | 212, 334 ms |

### Real speech

The threshold of -40 dBFS and the pauses were guesses. To check them, Chromium's fake microphone played the five LibriVox sentences of Debian's `pocketsphinx-testdata` (25 s, 71 words, one reader), between 14 s without speech on each side, through the real page and gateway. PocketSphinx 0.8 with its US English model then decoded the posted files, and for comparison the whole input. One run each.

| Input | Files | Word errors in the files | In the whole input |
|---|---|---|---|
| -26 dBFS, 24 kbps | 6, with 81 kB | 27 | 22 |
| -26 dBFS, 16 kbps | 6, with 58 kB | 29 | 22 |
| -46 dBFS, 24 kbps | 6 | 28 | 22 |
| -26 dBFS with pink noise at -39 dBFS, 24 kbps | 6 | 34 | 32 |

No sentence was omitted, and nothing was sent without speech. The quiet and the noisy input are on the wrong sides of the threshold, so the detector relies on the browser's gain control and noise suppression. A file reached the page as a caption 0.13 to 0.67 s after its last speech, with a server that answers at once. The added errors may come from the codec, the browser's processing, or this decoder's start on each short file; they were not separated. 24 kbps stays.

## Open

No server with a current model was tested, and no child's voice or classroom. There is no interim text: a typed caption appears with Enter, and an automatic one after its utterance.
