package failover

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/lease"
)

func TestPollsOfForwardersWithoutWitnessesCountAsContinuous(t *testing.T) {
	machine, now := NewMachine(startTime, lease.Config{HomeZones: []string{votingZone}}), startTime
	pollAfter := func(delay time.Duration) bool {
		now += delay
		machine.witnesses.recordPoll(now, Member{Zone: votingZone, Name: holderName}, Poll{})
		return machine.areForwardersLeasedByControllers(now)
	}
	pollInterval := Answer{}.GetNextPollDelay() + PollRetryInterval
	for _, partitionDuration := range []time.Duration{time.Minute, 5 * time.Second} {
		require.False(t, pollAfter(partitionDuration), "the polls have only just resumed")
		require.False(t, pollAfter(pollInterval))
		require.False(t, pollAfter(pollInterval))
		require.True(t, pollAfter(pollInterval), "a leader that reaches no zone controller may resign")
	}
}

func TestForwarderIsAWitnessAgainAfterTheDuplicateOfItsNameExpires(t *testing.T) {
	original := Member{Incarnation: 1, Zone: votingZone, Name: holderName, RelayAddress: "10.0.0.1:7300"}
	for name, test := range map[string]struct {
		duplicateAddress      string
		isDuplicateRegistered bool
		fencedVersion         uint64
		expectedIncarnation   uint64
	}{
		"expired duplicate":    {duplicateAddress: "10.0.0.2:7300", expectedIncarnation: 1},
		"registered duplicate": {duplicateAddress: "10.0.0.2:7300", isDuplicateRegistered: true, expectedIncarnation: 2},
		"fenced original":      {duplicateAddress: "10.0.0.2:7300", fencedVersion: 3, expectedIncarnation: 2},
		"same machine":         {duplicateAddress: "10.0.0.1:7301", expectedIncarnation: 2},
	} {
		t.Run(name, func(t *testing.T) {
			machine := NewMachine(startTime, lease.Config{OutageDuration: time.Minute, HomeZones: []string{votingZone}})
			members := []Member{original, {Incarnation: 2, Zone: votingZone, Name: holderName, RelayAddress: test.duplicateAddress}}
			readMembers := func(version uint64) {
				machine.storeRequest = &StoreRequest{}
				machine.CompleteStoreRequest(startTime, Snapshot{Version: version, Members: members})
			}
			readMembers(2)
			machine.HandlePoll(startTime, Poll{Incarnation: 2})
			if members[0].FencedVersion = test.fencedVersion; !test.isDuplicateRegistered {
				members = members[:1]
			}
			readMembers(3)
			machine.HandlePoll(startTime, Poll{Incarnation: 1})
			require.Equal(t, test.expectedIncarnation, machine.witnesses.witnessNodes[holderName].Incarnation)
		})
	}
}
