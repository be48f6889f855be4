package forwarder

import (
	"cmp"
	"slices"
	"time"
)

// absentMemberTimeout is how long an unconnectedMember outlives its last transport. It exceeds a client's handshake timeout on a fallback.
const absentMemberTimeout = 2 * firstConnectionTimeout

// unconnectedMember is the state of a member whose newest transport has never connected.
type unconnectedMember struct {
	// startTime and lastSeenTime are those of the first and the latest load report with such a transport.
	startTime, lastSeenTime time.Time
	// isAbsent means that the member has no transport here. It may have connected to the fallback, so it counts only if it hasReturned before.
	isAbsent, hasReturned bool
}

// updateUnconnectedMembers follows updateConnections, and returns the values of MeetingLoad.HasUnconnectedMajority and UnconnectedMemberIndexes.
// A client that receives nothing replaces its transport, so the newest one shows whether it reaches the forwarder.
// A member whose newest transport has connected and then ended has probably left, and does not count.
// A fallback reports no majority.
func (m *meeting) updateUnconnectedMembers(now time.Time) (isMajority bool, retryingIndexes []uint32) {
	c := &m.connections
	if len(c.connectTimes) > 0 {
		c.lastConnectedTime = now
	}
	if len(c.connectTimes) == len(m.transports) && len(c.unconnectedMembers) == 0 {
		c.unconnectedMembers = nil
		return false, nil
	}
	newestTransports := map[uint32]*transport{}
	for key, candidate := range m.transports {
		if newest := newestTransports[key.MemberIndex]; candidate.parameters != nil && (newest == nil || candidate.admitTime.After(newest.admitTime)) {
			newestTransports[key.MemberIndex] = candidate
		}
	}
	members, memberCount, overdueCount := map[uint32]unconnectedMember{}, 0, 0
	for key, candidate := range m.transports {
		switch index := key.MemberIndex; {
		case candidate != newestTransports[index]:
		case !c.connectTimes[key].IsZero():
			memberCount++
		case !candidate.hasEverConnected:
			memberCount++
			previous := c.unconnectedMembers[index]
			startTime := cmp.Or(previous.startTime, now)
			members[index] = unconnectedMember{startTime: startTime, lastSeenTime: now, hasReturned: previous.hasReturned || previous.isAbsent}
			if now.Sub(startTime) >= firstConnectionTimeout {
				if overdueCount++; candidate.admitTime.After(startTime) {
					retryingIndexes = append(retryingIndexes, index)
				}
			}
		}
	}
	for index, member := range c.unconnectedMembers {
		if m.hasFallback && newestTransports[index] == nil && now.Sub(member.lastSeenTime) < absentMemberTimeout {
			member.isAbsent = true
			if members[index] = member; member.hasReturned {
				memberCount, overdueCount = memberCount+1, overdueCount+1
			}
		}
	}
	c.unconnectedMembers = members
	slices.Sort(retryingIndexes)
	return !m.isFallback && overdueCount >= minUnansweredMemberCount && 2*overdueCount > memberCount, retryingIndexes
}
