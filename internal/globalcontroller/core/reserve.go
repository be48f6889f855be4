package core

import (
	"math"
	"slices"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/ordered"
	"github.com/galewood-learning/galemeet/internal/placement"
)

// minReserveChange is the least change of a share of the reserve that is worth a write per forwarder.
// It exceeds the effect of calibration, and that of one forwarder on a large fleet.
const minReserveChange = 0.02

// announceReserve sends a changed reserve to every forwarder, in the assignment of one of its meetings.
// A forwarder without a meeting gets it with its first.
func (l *Leader) announceReserve() {
	reserve := l.fleet.UpdateReserve()
	if max(math.Abs(reserve.BaseShare-l.reserve.GetBaseShare()), math.Abs(reserve.LostShare-l.reserve.GetLostShare())) < minReserveChange {
		return
	}
	l.reserve = &clusterpb.Reserve{BaseShare: reserve.BaseShare, LostShare: reserve.LostShare}
	for _, target := range ordered.Entries(l.nodes) {
		if target.forwarder == nil {
			continue
		}
		if index := slices.IndexFunc(target.forwarder.GetShares(), func(share *placement.Share) bool { return !share.IsLeaving }); index >= 0 {
			l.commitMeeting(l.meetings[target.forwarder.ListMeetings()[index].ID], nil)
		}
	}
}
