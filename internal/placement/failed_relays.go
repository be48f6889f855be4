package placement

import (
	"slices"
	"time"
)

// minRelayRepairBackoff separates a meeting's first two repairs. It is below the time to detect the next failed relay.
const minRelayRepairBackoff = 4 * time.Second

// SetFailedRelays replaces the pairs of forwarder incarnations that no meeting should span.
func (f *Fleet) SetFailedRelays(pairs [][2]uint64) {
	f.failedRelayPeers = map[uint64][]uint64{}
	for _, pair := range pairs {
		if first, second := pair[0], pair[1]; !slices.Contains(f.failedRelayPeers[first], second) {
			f.failedRelayPeers[first] = append(f.failedRelayPeers[first], second)
			f.failedRelayPeers[second] = append(f.failedRelayPeers[second], first)
		}
	}
}

func (f *Fleet) countFailedRelays(forwarder *Forwarder) int {
	return len(f.failedRelayPeers[forwarder.Incarnation])
}

// needsFailedRelay reports whether forwarder would have to relay to another one of meeting, and has failed with that one or with several.
func (f *Fleet) needsFailedRelay(forwarder *Forwarder, meeting *Meeting) bool {
	peers := f.failedRelayPeers[forwarder.Incarnation]
	return len(peers) > 0 && slices.ContainsFunc(meeting.Shares, func(share *Share) bool {
		return !share.IsLeaving && share.Forwarder != forwarder && (len(peers) > 1 || peers[0] == share.Forwarder.Incarnation)
	})
}

// RepairRelay starts planned moves that end every use of the relay between two forwarders, and returns their meetings.
func (f *Fleet) RepairRelay(now time.Duration, first, second *Forwarder) (moved []*Meeting) {
	f.now = now
	for _, share := range slices.Clone(first.shares) {
		meeting := share.Meeting
		if peer := meeting.FindShare(second.Incarnation); peer != nil && !peer.IsLeaving && !share.IsLeaving && f.separateShares(share, peer) {
			moved = append(moved, meeting)
		}
	}
	return moved
}

// separateShares moves the share whose forwarder has more failed relays, and else a fallback or the smaller one.
// With equal counts either end may be at fault, so the other share follows if the first has needed a new forwarder.
func (f *Fleet) separateShares(leaving, staying *Share) bool {
	meeting, difference := leaving.Meeting, f.countFailedRelays(leaving.Forwarder)-f.countFailedRelays(staying.Forwarder)
	if difference < 0 || difference == 0 && !leaving.IsFallback && (staying.IsFallback || staying.getDisplacedKbps() < leaving.getDisplacedKbps()) {
		leaving, staying = staying, leaving
	}
	if leaving.IsFallback {
		f.replaceFallback(leaving)
		return true
	}
	// The repairs of one pass count as one.
	if f.now < meeting.relayRepairBackoff.endTime && f.now != meeting.relayRepairBackoff.startTime {
		return false
	}
	shareCount := len(meeting.Shares)
	if !f.moveShare(leaving, MoveReasonFailedPath, 1) && !f.moveShare(leaving, MoveReasonFailedPath, unboundedUtilization) {
		return false
	}
	if difference == 0 && len(meeting.Shares) > shareCount {
		f.moveShare(staying, MoveReasonFailedPath, 1)
	}
	if f.now != meeting.relayRepairBackoff.startTime {
		meeting.relayRepairBackoff.recordChange(f.now, minRelayRepairBackoff)
	}
	return true
}

// MoveShare starts the planned move of a share whose forwarder is an end of a failed path, and reports whether its load fits elsewhere.
func (f *Fleet) MoveShare(now time.Duration, share *Share) bool {
	f.now = now
	return f.moveShare(share, MoveReasonFailedPath, 1)
}
