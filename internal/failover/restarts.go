package failover

import (
	"net/netip"
	"slices"
)

// listRestarted returns the active ones of members, which ascend, that a later one with the same name, role and host follows.
func listRestarted(members []*memberState) (restarted []*memberState) {
	type identity struct {
		name      string
		isGateway bool
		host      netip.Addr
	}
	hasSuccessor := make(map[identity]bool, len(members))
	for _, member := range slices.Backward(members) {
		key := identity{member.Name, member.IsGateway, getHost(member.Member)}
		if hasSuccessor[key] && member.FencedVersion == 0 {
			restarted = append(restarted, member)
		}
		hasSuccessor[key] = key.host.IsValid()
	}
	slices.Reverse(restarted)
	return restarted
}

// listEnded returns the restarted members to fence without the delay of a mass suspicion, which waits for nodes that may resume.
// One that registered in this term must also be overdue. Two running processes with one name would otherwise fence each other in turn.
func (z *zoneState) listEnded(overdue []uint64) (ended []uint64) {
	for _, member := range z.restarted {
		if _, isOverdue := slices.BinarySearch(overdue, member.Incarnation); member.isInherited || isOverdue {
			ended = append(ended, member.Incarnation)
		}
	}
	return ended
}
