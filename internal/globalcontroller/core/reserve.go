package core

import (
	"math"
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/ordered"
)

const (
	// minReserveChange is the least change of a share of the reserve that is worth a write per forwarder.
	// It exceeds the effect of calibration, and that of one forwarder on a large fleet.
	minReserveChange = 0.02
	// reserveWriteInterval limits the mean rate of those writes.
	reserveWriteInterval = time.Millisecond
)

func (l *Leader) buildReserve() *clusterpb.Reserve {
	reserve := l.fleet.UpdateReserve()
	return &clusterpb.Reserve{
		BaseShare: reserve.BaseShare, ExtraShare: reserve.ExtraShare, IsSingleForwarder: reserve.IsSingleForwarder,
		LeaderEpoch: l.epoch, SequenceNumber: l.reserve.GetSequenceNumber() + 1,
	}
}

// announceReserve sends a changed reserve to every forwarder, in the assignment of one of its meetings.
// A forwarder without a meeting gets it with its first.
func (l *Leader) announceReserve(now time.Duration) {
	reserve := l.buildReserve()
	shareChange := max(math.Abs(reserve.BaseShare-l.reserve.GetBaseShare()), math.Abs(reserve.ExtraShare-l.reserve.GetExtraShare()))
	if now < l.nextReserveTime || shareChange < minReserveChange && reserve.IsSingleForwarder == l.reserve.GetIsSingleForwarder() {
		return
	}
	l.reserve, l.nextReserveTime = reserve, now
	change := &bulkChange{changeMeeting: func(_ time.Duration, target *meeting) { l.commitMeeting(target, nil) }}
	for _, target := range ordered.Entries(l.nodes) {
		if target.forwarder == nil {
			continue
		}
		for _, share := range target.forwarder.GetShares() {
			if !share.IsLeaving {
				change.remaining = append(change.remaining, l.meetings[share.Meeting.ID])
				l.nextReserveTime += reserveWriteInterval
				break
			}
		}
	}
	l.startBulkChange(now, change)
}
