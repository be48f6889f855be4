package failover

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/lease"
)

func TestOnlyTheSameMachineEndsTheWaitForWitnesses(t *testing.T) {
	fenced := Member{Incarnation: 1, Name: holderName, RelayAddress: "10.0.0.1:7300", FencedVersion: 2}
	for relayAddress, isExpected := range map[string]bool{"10.0.0.1:7301": true, "10.0.0.2:7300": false} {
		pool := newWitnessPool(startTime, lease.Config{OutageDuration: time.Minute})
		pool.replaceCommittees(startTime, []Committee{{ID: 1, Names: []string{"a", "b", "c"}}})
		require.False(t, pool.isExpired(startTime, fenced, startTime))

		pool.recordPoll(startTime, Member{Incarnation: 3, Name: holderName, RelayAddress: relayAddress}, Poll{Incarnation: 3})
		require.Equal(t, isExpected, pool.isExpired(startTime, fenced, startTime), "the name registered again from %s", relayAddress)
	}
}

func TestSecondMachineWithTheNameOfAWitnessConfirmsNoFence(t *testing.T) {
	fenced := Member{Incarnation: 1, Name: holderName, FencedVersion: 2}
	for relayAddress, isExpected := range map[string]bool{"10.0.0.1:7300": true, "10.0.0.9:7300": false} {
		pool := newWitnessPool(startTime, lease.Config{OutageDuration: time.Minute, HomeZones: []string{votingZone}})
		now := startTime + committeeSettlingPeriod
		recordPoll := func(pollTime time.Duration, name, address string, version uint64) {
			report := lease.WitnessReport{Report: lease.Report{ViewVersion: version}}
			pool.recordPoll(pollTime, Member{Zone: votingZone, Name: name, RelayAddress: address}, Poll{Incarnation: version, Report: report})
		}
		for _, pollTime := range []time.Duration{startTime, now} {
			for name, address := range map[string]string{"a": "10.0.0.1:7300", "b": "10.0.0.2:7300", "c": "10.0.0.3:7300"} {
				recordPoll(pollTime, name, address, 1)
			}
		}
		pool.replaceCommittees(now, []Committee{*pool.planChange(now, 1).Committee})

		recordPoll(now, "a", relayAddress, 3)
		require.Equal(t, isExpected, pool.isExpired(now, fenced, now), "the confirmation came from %s", relayAddress)
	}
}

func TestIsolatedLeaderKeepsTheCommittee(t *testing.T) {
	pool, now := newWitnessPool(startTime, lease.Config{OutageDuration: time.Minute, HomeZones: []string{votingZone}}), startTime
	runPolls := func(duration time.Duration, names ...string) {
		for end := now + duration; now < end; now += WitnessPollTimeout {
			for _, name := range names {
				report := lease.WitnessReport{Report: lease.Report{ViewVersion: 1}}
				pool.recordPoll(now, Member{Zone: votingZone, Name: name, RelayAddress: "10.0.0." + name + ":7300"}, Poll{Report: report})
			}
			if change := pool.planChange(now, uint64(now)); change != nil {
				pool.replaceCommittees(now, []Committee{*change.Committee})
			}
		}
	}
	names := []string{"1", "2", "3", "4"}
	runPolls(3*time.Second, names...)
	runPolls(7 * time.Second)
	runPolls(4*time.Second, names[:3]...)
	require.Equal(t, names, pool.getCurrentNames(), "connections recover one by one")
	runPolls(2*time.Second, names[:3]...)
	require.Equal(t, names[:3], pool.getCurrentNames())
}

// Six of nine witnesses are no hold quorum, so leases from witnesses need the next committee.
func TestCommitteeOmitsALostZoneBeforeItsZoneLeaseEnds(t *testing.T) {
	zones := []string{"north", "south", "west"}
	pool, now := newWitnessPool(startTime, lease.Config{OutageDuration: time.Minute, HomeZones: zones}), startTime
	runPolls := func(duration time.Duration, forwarderCount int) {
		for end := now + duration; now < end; now += PollRetryInterval {
			for index := range forwarderCount {
				member := Member{Zone: zones[index/3], Name: fmt.Sprint(index), RelayAddress: fmt.Sprintf("10.0.0.%d:7300", index)}
				pool.recordPoll(now, member, Poll{Report: lease.WitnessReport{Report: lease.Report{ViewVersion: 1}}})
			}
			if change := pool.planChange(now, uint64(now)); change != nil {
				pool.replaceCommittees(now, append(pool.committees, *change.Committee))
			}
		}
	}
	runPolls(10*time.Second, 9)
	require.Len(t, pool.getCurrentNames(), 9)
	runPolls(3600*time.Millisecond, 6)
	require.Equal(t, []string{"0", "1", "2", "3", "4", "5"}, pool.getCurrentNames())
	require.True(t, pool.canConfirm(now, Member{Name: "0"}), "both committees keep a fence quorum")
}
