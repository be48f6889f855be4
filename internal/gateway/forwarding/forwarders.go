package forwarding

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/budget"
	"github.com/galewood-learning/galemeet/internal/lease"
)

const (
	// recoveryTimeout ends a new owner's wait for a forwarder that does not answer. Until
	// then the forwarders keep the previous owner's list of publishers.
	recoveryTimeout = 2 * time.Second
	// suspicionTimeout is how long a request may stay unanswered before the forwarder is reported.
	suspicionTimeout = 500 * time.Millisecond
	// confirmationInterval separates calls of ConfirmStopped for one forwarder.
	confirmationInterval = 500 * time.Millisecond
)

type forwarder struct {
	incarnation                uint64
	isLeaving, isFallback      bool
	allowsSlowMove             bool
	reservedKbps, capacityKbps int64
	// admittedCost is the cost of transports.
	admittedCost budget.Cost
	transports   map[*transport]struct{}

	// requestID is not zero while a roster sync or CloseMeeting is unanswered, since requestTime.
	requestID   uint64
	requestTime time.Duration
	// isRefused means that this request was refused, and is to be repeated.
	isRefused   bool
	enforcement enforcementState
	// syncRequestID is not zero while a change of the assignment or the publishers is unanswered, since syncRequestTime.
	syncRequestID   uint64
	syncRequestTime time.Duration
	// hasReported is set once this owner knows the forwarder's transports.
	hasReported bool
	// isSuspect is set while the forwarder does not answer. Admissions then avoid it.
	isSuspect            bool
	lastMediaTimeoutTime time.Duration
	// firstMediaTimeoutRequestID is the coordinator's lastRequestID at the first of the current media timeouts.
	firstMediaTimeoutRequestID uint64
	// isTimedOut means that most of the clients on it had a media timeout at the last check.
	isTimedOut bool
	// nextTimeoutCheckTime paces the calls of the global leader about that.
	nextTimeoutCheckTime time.Duration
	unavailableUntil     time.Duration
	fullUntil            [classCount]time.Duration
	preemptibleFullUntil time.Duration

	// After isCloseSent, any other command would create the meeting again.
	isCloseSent, isClosed bool
	nextConfirmationTime  time.Duration
}

func (f *forwarder) getFreeKbps() int64 { return f.reservedKbps - f.admittedCost.Full.Kbps }

func (f *forwarder) attachTransport(t *transport) {
	t.forwarder = f
	f.transports[t] = struct{}{}
	f.admittedCost = f.admittedCost.Add(t.member.cost)
}

// listTransports returns a copy of the transports, in the order in which the members joined.
func (f *forwarder) listTransports() []*transport {
	return slices.SortedFunc(maps.Keys(f.transports), compareTransports)
}

func compareTransports(a, b *transport) int {
	return cmp.Or(cmp.Compare(a.member.Index, b.member.Index), cmp.Compare(a.id, b.id))
}

func (c *Coordinator) findForwarder(incarnation uint64) *forwarder {
	for _, f := range c.forwarders {
		if f.incarnation == incarnation {
			return f
		}
	}
	return nil
}

// SetAssignment applies a newer assignment of the same owner epoch.
func (c *Coordinator) SetAssignment(now time.Duration, assignment *clusterpb.Assignment) {
	previous := c.forwarders
	forwarders := make([]*forwarder, len(assignment.Forwarders))
	for index, assigned := range assignment.Forwarders {
		forwarders[index] = c.findForwarder(assigned.Node.Incarnation)
	}
	if !proto.Equal(assignment.GetReserve(), c.assignment.GetReserve()) {
		c.forgetRefusals()
	}
	c.assignment, c.forwarders = assignment, forwarders
	for _, f := range previous {
		if index := slices.Index(forwarders, f); index < 0 || assignment.Forwarders[index].Abandoned {
			c.dropTransports(now, f, func(*transport) bool { return true })
		}
	}
	c.refreshPublishers()
	for index, assigned := range assignment.Forwarders {
		f := forwarders[index]
		if f == nil || (f.isCloseSent && !assigned.Leaving && !c.isClosing) {
			f = &forwarder{incarnation: assigned.Node.Incarnation, transports: map[*transport]struct{}{}}
			forwarders[index] = f
			c.sendRosterSync(now, f)
		} else if !f.isCloseSent {
			c.sendSync(now, f)
		}
		if assigned.Abandoned && !f.isCloseSent {
			f.hasReported = true
			c.sendClose(now, f)
		}
		f.reservedKbps, f.capacityKbps = int64(assigned.ReservedKbps), int64(assigned.Node.CapacityKbps)
		f.isFallback, f.allowsSlowMove = assigned.IsFallback, assigned.AllowsSlowMove
		c.setLeaving(f, assigned.Leaving)
	}
	c.publishers.isUnsent, c.rooms.isUnsent = false, false
	clear(c.extension.retryTimes[:])
}

// HandleStreamReset reports that commands to a forwarder, and its events, may have been lost.
func (c *Coordinator) HandleStreamReset(now time.Duration, incarnation uint64) {
	f := c.findForwarder(incarnation)
	switch {
	case f == nil || f.isClosed:
	case f.isCloseSent:
		c.sendClose(now, f)
	default:
		f.isSuspect = true
		c.sendRosterSync(now, f)
	}
}

// dropTransports forgets the transports of f that match isLost, because f does not hold them.
func (c *Coordinator) dropTransports(now time.Duration, f *forwarder, isLost func(*transport) bool) {
	for _, t := range f.listTransports() {
		switch {
		case !isLost(t):
		case t.isActive():
			c.forgetTransport(t)
			c.queueMove(t.member)
		default:
			c.restartAdmission(now, t)
		}
	}
}

func (c *Coordinator) buildSync(roster *clusterpb.RosterIndexes) *clusterpb.Command {
	sync := &clusterpb.SyncMeeting{Assignment: c.assignment, Roster: roster, KeepPublishers: c.recoveryDeadline != 0, Rooms: c.rooms.shareRooms()}
	sync.RecordsOnlyTeachers, sync.RecordsEveryone = c.rooms.recordingScope == signaling.ScopeTeachers, c.rooms.recordingScope == signaling.ScopeEveryone
	if !sync.KeepPublishers {
		sync.Publishers = c.publishers.list
	}
	return &clusterpb.Command{Kind: &clusterpb.Command_SyncMeeting{SyncMeeting: sync}}
}

// sendSync asks for an answer, unless one is outstanding or f has no peer. A forwarder that misses the change keeps
// subscribing to its peers, and must be reported before it reports them.
func (c *Coordinator) sendSync(now time.Duration, f *forwarder) {
	if f.syncRequestID != 0 || len(c.forwarders) == 1 {
		c.sendCommand(f, c.buildSync(nil))
		return
	}
	f.syncRequestID, f.syncRequestTime = c.sendRequest(f, c.buildSync(nil)), now
}

// sendRosterSync makes f release every admission that is not an active one of a member, and report the rest.
func (c *Coordinator) sendRosterSync(now time.Duration, f *forwarder) {
	c.dropTransports(now, f, func(t *transport) bool { return !t.isActive() })
	roster := &clusterpb.RosterIndexes{MemberIndexes: make([]uint32, 0, len(c.members))}
	for index, m := range c.members {
		if m.isCommitted {
			roster.MemberIndexes = append(roster.MemberIndexes, index)
		}
	}
	f.requestID, f.requestTime, f.isRefused = c.sendRequest(f, c.buildSync(roster)), now, false
	f.enforcement.requestID, f.syncRequestID = 0, 0
	for _, t := range f.listTransports() {
		c.sendSubscription(t, t.member.subscription)
	}
}

// reconcileTransports makes the owner's and f's lists of transports equal.
func (c *Coordinator) reconcileTransports(now time.Duration, f *forwarder, syncRequestID uint64, keys []*clusterpb.TransportKey) {
	reported := make(map[*transport]bool, len(keys))
	for _, key := range keys {
		t := c.findTransport(f, key)
		m := c.members[key.MemberIndex]
		if t == nil && !f.hasReported && m != nil && m.isCommitted && (key.TransportId == 0 || !m.hasListedTransports) {
			t = c.recoverTransport(m, uint16(key.TransportId), f)
			if t != nil && t.id == 0 && m.isConnected {
				c.notifyMember(m, &signaling.ServerMessage{Reservation: &signaling.Reservation{Forwarder: f.incarnation}})
			}
		}
		if t == nil {
			c.sendCommand(f, &clusterpb.Command{Kind: &clusterpb.Command_Release{Release: key}})
			continue
		}
		reported[t] = true
		if f.isLeaving {
			c.queueMove(t.member)
		}
	}
	f.hasReported = true
	c.dropTransports(now, f, func(t *transport) bool { return t.requestID < syncRequestID && !reported[t] })
}

func (c *Coordinator) findTransport(f *forwarder, key *clusterpb.TransportKey) *transport {
	m := c.members[key.GetMemberIndex()]
	if m == nil {
		return nil
	}
	return m.findTransport(func(t *transport) bool { return t.forwarder == f && uint32(t.id) == key.GetTransportId() })
}

func (c *Coordinator) finishRecovery(now time.Duration) {
	isReportMissing := slices.ContainsFunc(c.forwarders, func(f *forwarder) bool { return !f.hasReported })
	if c.recoveryDeadline == 0 || (isReportMissing && now < c.recoveryDeadline) {
		return
	}
	c.recoveryDeadline = 0
	c.publishers.isUnsent = true
	for _, index := range slices.Sorted(maps.Keys(c.members)) {
		c.queueMove(c.members[index])
	}
}

func (c *Coordinator) sendClose(now time.Duration, f *forwarder) {
	f.isCloseSent, f.isRefused, f.requestTime, f.syncRequestID = true, false, now, 0
	f.requestID = c.sendRequest(f, &clusterpb.Command{Kind: &clusterpb.Command_CloseMeeting{CloseMeeting: &clusterpb.CloseMeeting{}}})
}

// closeForwarders closes the meeting on the forwarders that no longer need it.
func (c *Coordinator) closeForwarders(now time.Duration) {
	for _, f := range c.forwarders {
		isVacated := f.isLeaving && f.hasReported && len(f.transports) == 0
		if !f.isCloseSent && (c.isClosing || isVacated) {
			c.sendClose(now, f)
		}
		if f.isClosed && !c.isClosing && now >= f.nextConfirmationTime {
			f.nextConfirmationTime = now + confirmationInterval
			c.effects.Stopped = append(c.effects.Stopped, f.incarnation)
		}
	}
}

// checkForwarder repeats a refused request, and reports a forwarder that does not answer.
func (c *Coordinator) checkForwarder(now time.Duration, f *forwarder) {
	c.checkEnforcement(now, f)
	f.updateTimeout(now)
	switch {
	case f.isRefused && f.isCloseSent:
		c.sendClose(now, f)
	case f.isRefused:
		c.sendRosterSync(now, f)
	case f.requestID != 0 && now-f.requestTime >= suspicionTimeout, f.syncRequestID != 0 && now-f.syncRequestTime >= suspicionTimeout:
		f.isSuspect = true
		c.reportFailedPath(lease.PathControl, f)
	}
}

// probeForwarder gives a silent forwarder a request, so that it is reported until it answers.
func (c *Coordinator) probeForwarder(now time.Duration, f *forwarder) {
	f.isSuspect = true
	if f.requestID == 0 && !f.isCloseSent {
		c.sendRosterSync(now, f)
	}
}
