package checker

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/internal/loadtest/history"
)

// readmissionSlack covers the length of a wire run: a forwarder that an assignment takes back
// within this time of a run's start may have sent the run's last packets legitimately.
const readmissionSlack = 2500 * time.Millisecond

// assignment is one epoch of a meeting.
type assignment struct {
	epoch uint64
	// forwarders has the ascending incarnations.
	forwarders []uint64
	// committedBy is the earliest time at which this epoch or a later one was seen.
	committedBy time.Duration
}

// assignmentList is in ascending order of epoch.
type assignmentList []*assignment

func (a *assignment) includes(forwarder uint64) bool { return slices.Contains(a.forwarders, forwarder) }

// checkAssignments runs check 4 and returns the meeting's assignments.
func (c *Checker) checkAssignments(meeting *history.Meeting) assignmentList {
	byEpoch := map[uint64]*assignment{}
	add := func(subject func() string, at time.Duration, epoch uint64, forwarders []history.Forwarder) {
		c.countObservations(CheckAssignment, 1)
		incarnations := make([]uint64, len(forwarders))
		for index, forwarder := range forwarders {
			incarnations[index] = forwarder.Incarnation
		}
		slices.Sort(incarnations)
		if known := byEpoch[epoch]; known == nil {
			byEpoch[epoch] = &assignment{epoch, incarnations, at}
		} else if known.committedBy = min(known.committedBy, at); !slices.Equal(known.forwarders, incarnations) {
			c.reportViolation(CheckAssignment, at, subject(), "epoch %d names the forwarders %v, and %v in another record", epoch, incarnations, known.forwarders)
		}
	}
	stored := slices.Clone(meeting.Assignments)
	slices.SortStableFunc(stored, func(a, b history.StoredAssignment) int { return cmp.Compare(a.At, b.At) })
	var latest history.StoredAssignment
	for _, record := range stored {
		add(func() string { return describeMeeting(meeting) }, record.At, record.Epoch, record.Forwarders)
		if record.Epoch > latest.Epoch {
			latest = record
		} else if record.Epoch < latest.Epoch && (!record.IsSnapshot || record.At > latest.At+snapshotSlack) {
			c.reportViolation(CheckAssignment, record.At, describeMeeting(meeting), "the stored epoch decreased from %d to %d", latest.Epoch, record.Epoch)
		}
	}
	for _, session := range meeting.Sessions {
		subject := func() string { return describeSession(session.ID) }
		var previous uint64
		for _, view := range session.AssignmentViews {
			add(subject, view.At, view.Epoch, view.Forwarders)
			if view.Epoch < previous {
				c.reportViolation(CheckAssignment, view.At, subject(), "the epoch decreased from %d to %d", previous, view.Epoch)
			}
			if previous = view.Epoch; !c.scorer.Manifest.IsExternalCluster && !mayBeCommitted(stored, view.Epoch) {
				c.reportViolation(CheckAssignment, view.At, subject(), "the client got epoch %d, which the store never committed", view.Epoch)
			}
		}
	}
	assignments := assignmentList(slices.SortedFunc(maps.Values(byEpoch), func(a, b *assignment) int { return cmp.Compare(a.epoch, b.epoch) }))
	for index := len(assignments) - 2; index >= 0; index-- {
		assignments[index].committedBy = min(assignments[index].committedBy, assignments[index+1].committedBy)
	}
	return assignments
}

// mayBeCommitted reports whether the store's log has an epoch, or a gap in which it can lie.
func mayBeCommitted(stored []history.StoredAssignment, epoch uint64) bool {
	index := slices.IndexFunc(stored, func(record history.StoredAssignment) bool { return record.Epoch >= epoch })
	return index >= 0 && (stored[index].Epoch == epoch || stored[index].IsSnapshot)
}

// findExclusion returns the assignment that made forwarder stale, if it is stale at epoch and no
// later assignment that was committed by readmissionLimit includes it.
func (l assignmentList) findExclusion(forwarder, epoch uint64, readmissionLimit time.Duration) *assignment {
	var exclusion *assignment
	wasIncluded := false
	for _, current := range l {
		switch {
		case current.includes(forwarder) && (current.epoch <= epoch || current.committedBy <= readmissionLimit):
			wasIncluded, exclusion = true, nil
		case wasIncluded && exclusion == nil && current.epoch <= epoch:
			exclusion = current
		}
	}
	return exclusion
}

// findEpochBefore returns the highest epoch that is known to have been committed before at, or 0.
func (l assignmentList) findEpochBefore(at time.Duration) uint64 {
	for _, current := range slices.Backward(l) {
		if current.committedBy < at {
			return current.epoch
		}
	}
	return 0
}

// checkStaleForwarders runs check 5 on the packets that arrived before the client's filter.
func (c *Checker) checkStaleForwarders(session *history.Session, assignments assignmentList) {
	forwarders := map[uint16]uint64{}
	for _, opened := range session.OpenedTransports {
		forwarders[opened.TransportID] = opened.Forwarder
		if !slices.ContainsFunc(assignments, func(current *assignment) bool { return current.includes(opened.Forwarder) }) {
			c.reportViolation(CheckAssignment, opened.At, describeSession(session.ID), "transport %d leads to forwarder %d, which no assignment names", opened.TransportID, opened.Forwarder)
		}
	}
	c.countObservations(CheckStaleForwarder, len(session.WireRuns))
	for _, run := range session.WireRuns {
		forwarder, isOpened := forwarders[run.TransportID]
		if !isOpened {
			c.reportViolation(CheckStaleForwarder, run.At, describeSession(session.ID), "packets arrived on transport %d, which no answer opened", run.TransportID)
			continue
		}
		if exclusion := assignments.findExclusion(forwarder, assignments.findEpochBefore(run.LatestCapture-c.tolerance), run.At+readmissionSlack); exclusion != nil {
			c.reportViolation(CheckStaleForwarder, run.LatestCapture, describeSession(session.ID), "forwarder %d sent a packet captured at %.3f s, although epoch %d, committed by %.3f s, omits it",
				forwarder, run.LatestCapture.Seconds(), exclusion.epoch, exclusion.committedBy.Seconds())
		}
		var learnedEpoch uint64
		for _, view := range session.AssignmentViews {
			if view.At < run.LastAcceptedAt {
				learnedEpoch = max(learnedEpoch, view.Epoch)
			}
		}
		if exclusion := assignments.findExclusion(forwarder, learnedEpoch, run.LastAcceptedAt); exclusion != nil {
			c.reportViolation(CheckStaleForwarder, run.LastAcceptedAt, describeSession(session.ID), "the client accepted a packet of forwarder %d after it had learned that epoch %d omits it", forwarder, learnedEpoch)
		}
	}
}
