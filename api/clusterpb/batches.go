package clusterpb

import (
	"iter"
	"time"
)

// CommandBatchInterval is the longest time between two batches of a control stream. They may be empty.
const CommandBatchInterval = 2 * time.Second

// maxRunLength holds a class's failover. An assembly's publishers, who come first, do not wait for all its viewers.
const maxRunLength = 256

// SplitByMeeting yields the runs of consecutive commands or events of one meeting.
func SplitByMeeting[M interface{ GetMeetingId() string }](messages []M) iter.Seq[[]M] {
	return func(yield func([]M) bool) {
		for start, end := 0, 1; start < len(messages); end++ {
			if end == len(messages) || end-start == maxRunLength || messages[end].GetMeetingId() != messages[start].GetMeetingId() {
				if !yield(messages[start:end]) {
					return
				}
				start = end
			}
		}
	}
}
