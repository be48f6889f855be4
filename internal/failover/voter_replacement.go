package failover

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/internal/lease"
)

// With lease.Config.ReplacesVoters, the leader replaces the voters of a zone through a joint configuration.
// Once a controller is silent, it stores three standby voters. A forwarder holds its lease from a majority
// of either set, and a fence needs a majority of both, until the permits of the standby voters have ended.

// getFenceQuorum returns how many of the committee's voterCount voters must confirm the fence of member.
func (c Committee) getFenceQuorum(member Member, voterCount int) int {
	switch {
	case c.Zone == "":
		return lease.GetWitnessFenceQuorum(voterCount)
	case c.Zone != member.Zone || voterCount == 0:
		return 0
	}
	return lease.GetFenceQuorum(voterCount)
}

func (p *witnessPool) getStandbyNames(zone string) []string {
	for _, committee := range slices.Backward(p.committees) {
		if committee.Zone == zone {
			return committee.Names
		}
	}
	return nil
}

// planVoterReplacement returns the next configuration to store, or nil.
func (m *Machine) planVoterReplacement(now time.Duration) *Committee {
	if !m.witnesses.replacesVoters || now-m.resumedAt < reportTimeout {
		return nil
	}
	for _, zone := range m.zones {
		if countReports(now, zone.controllers, ZoneSilenceTimeout) < lease.ControllersPerZone {
			zone.degradedAt = now
		}
		current := m.witnesses.getStandbyNames(zone.name)
		var names []string
		if now-zone.degradedAt < committeeSettlingPeriod {
			names = m.selectStandbyVoters(now, zone.name, current)
		}
		if !slices.Equal(names, current) {
			return &Committee{ID: m.version, Zone: zone.name, Names: names}
		}
	}
	return nil
}

// selectStandbyVoters prefers the current voters, then one forwarder of each other zone in turn.
func (m *Machine) selectStandbyVoters(now time.Duration, zone string, current []string) []string {
	ranks, zoneCounts := map[string]int{}, map[string]int{zone: len(m.members)}
	for _, member := range slices.SortedFunc(maps.Values(m.members), compareIncarnations) {
		witness := m.witnesses.witnesses[member.Name]
		if witness.poll.Incarnation != member.Incarnation || witness.poll.Report.ViewVersion == 0 || now-witness.receivedAt >= reportTimeout {
			continue
		}
		zoneCounts[member.Zone]++
		if ranks[member.Name] = zoneCounts[member.Zone]; slices.Contains(current, member.Name) {
			ranks[member.Name] = 0
		}
	}
	names := slices.SortedFunc(maps.Keys(ranks), func(a, b string) int { return cmp.Or(ranks[a]-ranks[b], cmp.Compare(a, b)) })
	if len(names) < lease.ControllersPerZone {
		return nil
	}
	return slices.Sorted(slices.Values(names[:lease.ControllersPerZone]))
}

// addStandbyVoters makes every forwarder poll without a pause, so that it learns of a replacement at once.
func (m *Machine) addStandbyVoters(directory *Directory, newest map[string]Member) {
	directory.standbyVoters = map[uint64][]lease.Peer{}
	for incarnation, name := range directory.names {
		var voters []lease.Peer
		for _, voter := range m.witnesses.getStandbyNames(m.members[incarnation].Zone) {
			voters = append(voters, lease.Peer{Name: voter, Address: newest[voter].RelayAddress})
		}
		directory.standbyVoters[incarnation], directory.viewReaders[name] = voters, true
	}
}
