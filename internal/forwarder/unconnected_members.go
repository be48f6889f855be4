package forwarder

import (
	"cmp"
	"slices"
	"time"
)

// updateUnconnectedMembers follows updateConnections, and returns the values of MeetingLoad.HasUnconnectedMajority and UnconnectedMemberIndexes.
// A client that receives nothing replaces its transport, so the newest one shows whether it reaches the forwarder.
// A member whose newest transport has connected and then ended has probably left, and does not count.
func (m *meeting) updateUnconnectedMembers(now time.Time) (isMajority bool, retryingIndexes []uint32) {
	c := &m.connections
	if m.isFallback || len(c.connectTimes) == len(m.transports) {
		c.handshakeStartTimes = nil
		return false, nil
	}
	newestTransports := map[uint32]*transport{}
	for key, candidate := range m.transports {
		if newest := newestTransports[key.MemberIndex]; candidate.parameters != nil && (newest == nil || candidate.admitTime.After(newest.admitTime)) {
			newestTransports[key.MemberIndex] = candidate
		}
	}
	startTimes, connectedCount, overdueCount := map[uint32]time.Time{}, 0, 0
	for key, candidate := range m.transports {
		switch index := key.MemberIndex; {
		case candidate != newestTransports[index]:
		case !c.connectTimes[key].IsZero():
			connectedCount++
		case !candidate.hasEverConnected:
			startTimes[index] = cmp.Or(c.handshakeStartTimes[index], now)
			if now.Sub(startTimes[index]) >= firstConnectionTimeout {
				if overdueCount++; candidate.admitTime.After(startTimes[index]) {
					retryingIndexes = append(retryingIndexes, index)
				}
			}
		}
	}
	c.handshakeStartTimes = startTimes
	slices.Sort(retryingIndexes)
	return overdueCount >= minUnansweredMemberCount && 2*overdueCount > connectedCount+len(startTimes), retryingIndexes
}
