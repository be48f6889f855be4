package forwarder

import (
	"errors"
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
)

const (
	// contactTimeout is how long after its admission a client's first datagram is overdue. A client
	// repeats its connectivity check several times within it.
	contactTimeout = 2 * time.Second
	// minUnansweredMemberCount keeps one client's firewall from counting as the forwarder's fault.
	minUnansweredMemberCount = 2
)

var errUnreachable = errors.New("no admitted client reaches the forwarder; check --public-address and the firewall")

// reachability detects that clients cannot reach the forwarder. One datagram of any client refutes that.
type reachability struct {
	acceptedDatagramCount uint64
	// contactTime is that of the last report before which a client's datagram arrived, or zero.
	contactTime   time.Time
	isUnreachable bool
}

// reportReachability completes report, whose meetings are those of the registry.
func (r *registry) reportReachability(now time.Time, report *clusterpb.ForwarderLoad) {
	state := &r.reachability
	var acceptedCount uint64
	for _, loop := range r.loops {
		statistics := loop.GetStatistics()
		acceptedCount += statistics.ReceivedDatagrams - statistics.RejectedDatagrams
	}
	if acceptedCount != state.acceptedDatagramCount {
		*state = reachability{acceptedDatagramCount: acceptedCount, contactTime: now}
		return
	}
	var unanswered []*clusterpb.MeetingLoad
	memberCount := 0
	for _, load := range report.Meetings {
		memberIndexes := map[uint32]bool{}
		for key, admitted := range r.meetings[load.MeetingId].transports {
			if admitted.parameters != nil && admitted.isCommitted && admitted.admitTime.After(state.contactTime) && now.Sub(admitted.admitTime) >= contactTimeout {
				memberIndexes[key.MemberIndex] = true
			}
		}
		if memberCount += len(memberIndexes); len(memberIndexes) > 0 {
			unanswered = append(unanswered, load)
		}
	}
	if memberCount >= minUnansweredMemberCount {
		state.isUnreachable = true
		for _, load := range unanswered {
			load.Unanswered = true
		}
	}
	report.Unreachable, report.NeverReached = state.isUnreachable, state.isUnreachable && state.contactTime.IsZero()
}

func (r *registry) checkReachability() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.reachability.isUnreachable {
		return errUnreachable
	}
	return nil
}
