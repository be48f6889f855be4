package signaling

import "time"

// A long message takes longer than HeartbeatTimeout on a slow link. These values let both ends see its progress.
const (
	// FragmentsParameter is the query parameter of Path that, with the value 1, permits fragments: the
	// start of a long text comes in binary messages, and its end in a text message. Each is valid UTF-8.
	FragmentsParameter = "fragments"
	// MaxFragmentBytes arrives within HeartbeatTimeout at 17 kbps.
	MaxFragmentBytes = 4 << 10

	// ProgressReport is the client's message that stands for a pong while the ping waits behind other data.
	// A client sends it when it has received ProgressReportBytes, and ProgressReportInterval has passed, since the last one.
	ProgressReport         = "{}"
	ProgressReportBytes    = 8 << 10
	ProgressReportInterval = 3 * time.Second
)
