// Package browser adds real Chromium participants to a run, as guests of the plan's meetings.
//
// Synthetic pictures have no image, so the browsers form groups of one publisher and its viewers.
// Each is a Chromium process with the page of web/bench and a copy of a planned member's link.
//
// Each group has one publisher and up to three viewers, and joins one of the largest meetings 1 s after its host.
//
//   - Links: The publisher copies the host's link and provider, and the viewers those of the next members, with their
//     scheduled changes. Media passes a UDP relay, and signaling an HTTP proxy. Reordering, shared provider queues,
//     egress limits and address changes do not apply.
//   - Video: 720p at 30 fps, with the capture time drawn into each picture. A freeze is 183 ms between two displayed
//     pictures.
//   - Audio: A tone that changes every second, at -56 dBov, which never makes it the dominant speaker. The offset is
//     the delay of a change, from capture to playout, minus that of the picture on display.
//   - Faults: forwarder_with_most_viewers is the forwarder with the most browsers.
//
// Browsers count only in the browser_ metrics, but the other members' reference allocations include a publisher's
// audio.
package browser
