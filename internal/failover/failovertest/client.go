package failovertest

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/roster"
)

const (
	clientTickInterval = 300 * time.Millisecond
	// clientTimeout is the silence after which either end drops a connection.
	clientTimeout = time.Second
	// joinRequestID is the ID of a session's first request.
	joinRequestID = 1
)

// client joins a meeting, changes its state, leaves and joins again. It has one
// request outstanding, which it repeats until the outcome is known.
type client struct {
	*process
	cluster   *cluster
	meetingID string
	origin    roster.Origin
	// owner is the gateway that the client is connected to, or nil.
	owner   *node
	heardAt time.Duration

	isMember      bool
	sessionCount  int
	lastRequestID uint64
	request       *roster.Request
	// attemptCount is the number of times that request was sent.
	attemptCount int

	rosterVersion uint64
	members       map[string]signaling.Member
}

func newClient(c *cluster, meetingID, participantID string) *client {
	created := &client{cluster: c, meetingID: meetingID, origin: roster.Origin{ParticipantID: participantID}, members: map[string]signaling.Member{}}
	created.process = c.newProcess("", func() { created.runPeriodically(clientTickInterval, created.advanceClock) })
	return created
}

func (c *client) advanceClock() {
	if c.owner == nil || c.readClock()-c.heardAt > clientTimeout {
		c.connect()
		return
	}
	if c.request == nil && c.cluster.GetTime() < getEndTime()-quietPeriod && c.cluster.random.IntN(4) == 0 {
		c.startRequest()
	}
	c.pollRoster()
	if c.request != nil {
		c.sendRequest()
	}
}

func (c *client) connect() {
	c.owner = nil
	gateway := chooseOne(c.cluster.random, slices.DeleteFunc(slices.Clone(c.cluster.nodes), func(candidate *node) bool { return !candidate.isGateway() }))
	c.cluster.network.call(c.process, gateway.process, func(reply replyFunc) {
		gateway.resolveOwner(c.meetingID, func(owner *node) {
			reply(func() {
				c.owner, c.heardAt = owner, c.readClock()
				c.origin.ConnectionSequence++
			})
		})
	})
}

func (c *client) startRequest() {
	c.lastRequestID++
	c.request, c.attemptCount = &roster.Request{}, 0
	switch {
	case !c.isMember:
		c.sessionCount++
		c.origin.SessionID, c.lastRequestID = fmt.Sprintf("%s-session-%d", c.origin.ParticipantID, c.sessionCount), joinRequestID
		c.request.Join = &roster.Join{Member: signaling.Member{ID: c.origin.ParticipantID, Role: signaling.RoleStudent}}
	case c.cluster.random.IntN(8) == 0:
		c.request.Leave = true
	default:
		c.request.Change = &signaling.Change{Camera: new(!c.members[c.origin.ParticipantID].Camera)}
	}
	c.request.ID = c.lastRequestID
}

// callOwner runs handle on the owner, if that serves the meeting.
func (c *client) callOwner(handle func(meeting *ownedMeeting, reply replyFunc)) {
	owner := c.owner
	c.cluster.network.call(c.process, owner.process, func(reply replyFunc) {
		if meeting := owner.findServedMeeting(c.meetingID); meeting != nil {
			handle(meeting, reply)
		}
	})
}

func (c *client) sendRequest() {
	pending, attempt := c.request, *c.request
	attempt.Origin = c.origin
	c.attemptCount++
	c.callOwner(func(meeting *ownedMeeting, reply replyFunc) {
		meeting.submitRequest(attempt, func(outcome roster.Outcome) {
			reply(func() {
				if outcome.Err == nil {
					c.cluster.checker.checkAcknowledgement(outcome)
				}
				if c.request == pending {
					c.handleOutcome(outcome)
				}
			})
		})
	})
}

func (c *client) handleOutcome(outcome roster.Outcome) {
	switch {
	case outcome.Err == nil:
		c.cluster.result.AcknowledgedRequestCount++
		c.isMember, c.request = !c.request.Leave, nil
	case outcome.Err.Code == signaling.CodeOutcomeUnknown:
	case c.attemptCount == 1:
		c.cluster.checker.recordRefusal(outcome.Request)
		c.isMember, c.request = c.isMember && outcome.Err.Code != signaling.CodeSessionEnded, nil
	case outcome.Err.Code == signaling.CodeSessionEnded:
		c.isMember, c.request = false, nil
	case outcome.Err.Code == signaling.CodeSessionReplaced && outcome.Request.ConnectionSequence == c.origin.ConnectionSequence:
		// A delayed join of an abandoned session has replaced this one.
		c.isMember, c.request = false, nil
	}
}

// pollRoster is the connection's heartbeat. The response has a delta or a snapshot if the roster is newer.
func (c *client) pollRoster() {
	origin, knownVersion := c.origin, c.rosterVersion
	c.callOwner(func(meeting *ownedMeeting, reply replyFunc) {
		if meeting.roster.Connect(origin) == nil {
			meeting.connections[origin] = meeting.session.node.readClock()
		}
		delta, isSnapshot := meeting.roster.GetDelta(knownVersion, false), false
		if delta == nil {
			snapshot := meeting.roster.GetSnapshot()
			delta, isSnapshot = &signaling.RosterDelta{Version: snapshot.Version, Updated: snapshot.Members}, true
		}
		reply(func() {
			c.heardAt = c.readClock()
			if delta.Version > c.rosterVersion && (isSnapshot || delta.FromVersion == c.rosterVersion) {
				c.applyDelta(delta, isSnapshot)
			}
		})
	})
}

func (c *client) applyDelta(delta *signaling.RosterDelta, isSnapshot bool) {
	maps.DeleteFunc(c.members, func(id string, _ signaling.Member) bool { return isSnapshot || slices.Contains(delta.Removed, id) })
	for _, member := range delta.Updated {
		c.members[member.ID] = member
	}
	c.rosterVersion = delta.Version
	c.cluster.checker.checkRosterView(c)
}
