package globalcontroller

import (
	"cmp"
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/globalcontroller/core"
)

// The values of ClusterEvent.Kind.
const (
	eventLeaderElected = "leader_elected"
	eventFailover      = "failover"
	eventZoneState     = "zone_state"
)

// maxEventCount is what a dashboard shows. The log output has the complete history.
const maxEventCount = 50

// eventLog holds the latest events of a term, oldest first. An event is immutable once added.
type eventLog []*clusterpb.ClusterEvent

func (l *eventLog) add(event *clusterpb.ClusterEvent) {
	event.SequenceNumber, event.UnixTimeMs = 1, time.Now().UnixMilli()
	if count := len(*l); count > 0 {
		event.SequenceNumber = (*l)[count-1].SequenceNumber + 1
	}
	*l = append((*l)[max(0, len(*l)+1-maxEventCount):], event)
}

// addFailover describes what incarnations carry. It must precede the reassignment.
func (l *eventLog) addFailover(leader *core.Leader, incarnations []uint64) {
	event := &clusterpb.ClusterEvent{Kind: eventFailover}
	for _, incarnation := range incarnations {
		if status := leader.GetNodeStatus(incarnation); status != nil {
			event.Subject = cmp.Or(event.Subject, status.Node.Name)
			event.NodeCount++
			event.MeetingCount += status.RunningMeetingCount
			event.MemberCount += status.MemberCount
		}
	}
	if event.NodeCount > 0 {
		l.add(event)
	}
}
