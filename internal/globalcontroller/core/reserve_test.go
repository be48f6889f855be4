package core_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
)

// requireReserve checks the reserve of the newest assignment that names each of forwarderCount forwarders.
func (l *testLeader) requireReserve(forwarderCount int, baseShare, extraShare float64) {
	l.t.Helper()
	newest := map[uint64]*clusterpb.Assignment{}
	for _, assignment := range l.assignments {
		for _, incarnation := range listIncarnations(assignment) {
			if newest[incarnation] == nil || assignment.Reserve.IsNewerThan(newest[incarnation].Reserve) {
				newest[incarnation] = assignment
			}
		}
	}
	require.Len(l.t, newest, forwarderCount)
	for _, assignment := range newest {
		require.InDelta(l.t, baseShare, assignment.Reserve.GetBaseShare(), 1e-9)
		require.InDelta(l.t, extraShare, assignment.Reserve.GetExtraShare(), 1e-9)
	}
}

func TestEveryForwarderLearnsAChangedReserve(t *testing.T) {
	leader := newTestLeader(t, 4)
	for index := range 12 {
		leader.createMeeting(fmt.Sprint("class-", index), 30)
		leader.advance(time.Minute)
	}
	leader.requireReserve(4, 0.25, 0)
	leader.ExpireNodes(leader.now, listIncarnations(leader.assignments["class-0"]))
	leader.advance(5 * time.Second)
	leader.requireReserve(3, 1.0/3, 0.33)

	leader.startTerm()
	leader.advance(time.Second)
	leader.requireReserve(3, 1.0/3, 0)
	version := leader.version
	leader.startTerm()
	leader.advance(time.Second)
	require.Equal(t, version, leader.version, "an unchanged reserve needs no write")
}
