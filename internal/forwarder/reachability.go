package forwarder

import (
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/forwarder/engine"
)

const (
	// contactTimeout is how long after its admission a client's first datagram is overdue. A client
	// repeats its connectivity check several times within it.
	contactTimeout = 2 * time.Second
	// firstConnectionTimeout is how long clients' datagrams may arrive while no transport is connected.
	// It covers two handshakes at a round trip of 1 s.
	firstConnectionTimeout = 10 * time.Second
	// minUnansweredMemberCount keeps one client's firewall from counting as the forwarder's fault.
	minUnansweredMemberCount = 2
)

var errUnreachable = errors.New("no admitted client reaches the forwarder; check --public-address and the firewall")

// connectionTracker knows which transports of a meeting are connected.
type connectionTracker struct {
	// changes maps an engine.SessionKey to its new state. The loops write it without the registry's mutex.
	changes sync.Map
	// connectTimes has, for each connected transport, the first load report after it connected.
	connectTimes map[engine.SessionKey]time.Time
	// lastConnectedTime is that of the latest load report with a connected transport, or zero.
	lastConnectedTime time.Time
	// unconnectedMembers is keyed by member index.
	unconnectedMembers map[uint32]unconnectedMember
}

func (c *connectionTracker) recordEvent(event *clusterpb.Event) {
	if state := event.GetTransportState(); state != nil {
		c.changes.Store(convertToSessionKey(state.Transport), state.Connected)
	}
}

// updateConnections applies the recorded events, and returns the value of MeetingLoad.ReconnectedMemberIndexes.
func (m *meeting) updateConnections(now time.Time) (reconnectedIndexes []uint32) {
	c := &m.connections
	if c.connectTimes == nil {
		c.connectTimes = map[engine.SessionKey]time.Time{}
	}
	for storedKey := range c.changes.Range {
		key, _ := storedKey.(engine.SessionKey)
		state, _ := c.changes.LoadAndDelete(key)
		if isConnected, _ := state.(bool); !isConnected {
			delete(c.connectTimes, key)
		} else if c.connectTimes[key].IsZero() {
			c.connectTimes[key] = now
		}
	}
	for key, connectTime := range c.connectTimes {
		connected := m.transports[key]
		if connected == nil {
			delete(c.connectTimes, key)
			continue
		}
		connected.hasEverConnected = true
		if key.TransportID > 1 && !connected.isAdopted && now.Sub(connectTime) < contactTimeout {
			reconnectedIndexes = append(reconnectedIndexes, key.MemberIndex)
		}
	}
	slices.Sort(reconnectedIndexes)
	return reconnectedIndexes
}

// reachability detects that clients and the forwarder cannot exchange datagrams. One datagram of any client refutes
// that, if a transport is connected. A forwarder that cannot send still receives the clients' connectivity checks.
type reachability struct {
	acceptedDatagramCount uint64
	// contactTime is that of the last report before which a client's datagram arrived, or zero.
	contactTime time.Time
	// unconnectedSince is when the forwarder began to have minUnansweredMemberCount members and no connection, or zero.
	unconnectedSince                time.Time
	hasEverConnected, isUnreachable bool
}

// reportReachability completes report, whose meetings are those of the registry.
func (r *registry) reportReachability(now time.Time, report *clusterpb.ForwarderLoad) {
	state := &r.reachability
	var acceptedCount uint64
	for _, loop := range r.loops {
		statistics := loop.GetStatistics()
		acceptedCount += statistics.ReceivedDatagrams - statistics.RejectedDatagrams
	}
	hasConnection := false
	for _, load := range report.Meetings {
		m := r.meetings[load.MeetingId]
		load.ReconnectedMemberIndexes = m.updateConnections(now)
		load.HasUnconnectedMajority, load.UnconnectedMemberIndexes = m.updateUnconnectedMembers(now)
		load.HasRecentConnection = now.Sub(m.connections.lastConnectedTime) < absentMemberTimeout
		hasConnection = hasConnection || len(m.connections.connectTimes) > 0
	}
	if acceptedCount != state.acceptedDatagramCount && hasConnection {
		*state = reachability{acceptedDatagramCount: acceptedCount, contactTime: now, hasEverConnected: true}
		return
	}
	if acceptedCount != state.acceptedDatagramCount {
		state.acceptedDatagramCount, state.contactTime = acceptedCount, now
	}
	unanswered, memberCount := r.listMembersAdmittedBetween(time.Time{}, now, report)
	if hasConnection || memberCount < minUnansweredMemberCount {
		state.unconnectedSince = time.Time{}
	} else if state.unconnectedSince.IsZero() {
		state.unconnectedSince = now
	}
	if state.unconnectedSince.IsZero() || now.Sub(state.unconnectedSince) < firstConnectionTimeout {
		unanswered, memberCount = r.listMembersAdmittedBetween(state.contactTime, now.Add(-contactTimeout), report)
	}
	if memberCount >= minUnansweredMemberCount {
		state.isUnreachable = true
		for load, memberIndexes := range unanswered {
			load.Unanswered, load.UnansweredMemberIndexes = true, memberIndexes
		}
	}
	report.Unreachable, report.NeverReached = state.isUnreachable, state.isUnreachable && !state.hasEverConnected
}

// listMembersAdmittedBetween returns, for each meeting of report, the members with a committed transport of (startTime, endTime].
func (r *registry) listMembersAdmittedBetween(startTime, endTime time.Time, report *clusterpb.ForwarderLoad) (members map[*clusterpb.MeetingLoad][]uint32, memberCount int) {
	members = map[*clusterpb.MeetingLoad][]uint32{}
	for _, load := range report.Meetings {
		if r.meetings[load.MeetingId].isFallback {
			continue
		}
		memberIndexes := map[uint32]bool{}
		for key, admitted := range r.meetings[load.MeetingId].transports {
			if admitted.parameters != nil && admitted.isCommitted && admitted.admitTime.After(startTime) && !admitted.admitTime.After(endTime) {
				memberIndexes[key.MemberIndex] = true
			}
		}
		if memberCount += len(memberIndexes); len(memberIndexes) > 0 {
			members[load] = slices.Sorted(maps.Keys(memberIndexes))
		}
	}
	return members, memberCount
}

func (r *registry) checkReachability() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.reachability.isUnreachable {
		return errUnreachable
	}
	return nil
}
