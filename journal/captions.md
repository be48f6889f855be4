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
| An outbox event for a table of its own, and the last 8 in the sender's record | Chosen. That record is written anyway, to recognize a retry. It lets a new owner repeat a caption that the old one had committed but not sent. It loses them when the session ends |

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

## Open

No real speech or model was used. The threshold of -40 dBFS and the pauses of the utterance detector are guesses, and rely on the browser's noise suppression. There is no interim text: a typed caption appears with Enter, and an automatic one after its utterance.
