package client

import (
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
)

// versionRetention covers the longest caption, and a sender's delay of the same length.
const versionRetention = 2 * signaling.MaxCaptionDurationMs * time.Millisecond

type receivedVersion struct {
	receiveTime time.Duration
	version     uint64
}

// versionHistory has the roster versions of the last versionRetention, oldest first.
type versionHistory []receivedVersion

func (h *versionHistory) addVersion(now time.Duration, version uint64) {
	entries := *h
	for len(entries) > 1 && entries[1].receiveTime <= now-versionRetention {
		entries = entries[1:]
	}
	*h = append(entries, receivedVersion{now, version})
}

// findVersionAt returns the version at engineTime, the oldest one for an earlier time, and zero without any.
func (h *versionHistory) findVersionAt(engineTime time.Duration) uint64 {
	for index, entry := range slices.Backward(*h) {
		if entry.receiveTime <= engineTime || index == 0 {
			return entry.version
		}
	}
	return 0
}
