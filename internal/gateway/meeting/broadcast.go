package meeting

import (
	"cmp"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/roster"
)

const (
	// intervalPerMember limits a meeting to 10,000 broadcast messages per second. A class
	// sees each change at once, and an assembly of 3,000 gets at most 3.3 deltas per second.
	intervalPerMember = 100 * time.Microsecond
	// promptMessagesPerSecond is what a gateway spends on telling members at once about joins and
	// leaves that change no tile. It is about 1% of a core.
	promptMessagesPerSecond = 250
	// Beyond that, they wait until deferralMargin before a heartbeat would follow the meeting's last
	// broadcast, and replace it. Meetings that are due within deferralResolution share their proxy batches.
	deferralMargin     = 100 * time.Millisecond
	deferralResolution = 10 * time.Millisecond
	// A large meeting gets them in steps of about stepMemberCount members, so that no answer to a join
	// waits behind thousands of writes. A member's stripe is its index modulo stripeCount.
	stepMemberCount = 100
	stripeCount     = 32
)

// broadcastState has what every member is still to be told.
type broadcastState struct {
	// isPending means that some member may lack the roster's version or chat.
	isPending bool
	// pendingStripeCount stripes, from nextStripe on, may lack changes that can wait until deferredTime.
	pendingStripeCount, nextStripe int
	// nextTime is the earliest time of the next broadcast, and deferredTime the latest.
	nextTime, deferredTime time.Duration
	speaker                signaling.Speaker
	// announcedSpeaker is the last Current that all clients were sent, or 0 after that member has left.
	announcedSpeaker uint32
	// receivers is empty except during a broadcast, and keeps its capacity.
	receivers []*Client
}

func (b *broadcastState) getSpeaker() *signaling.Speaker {
	if b.speaker == (signaling.Speaker{}) {
		return nil
	}
	speaker := b.speaker
	return &speaker
}

// forgetSpeaker keeps a member that left out of later messages. Clients see it leave in the roster.
func (b *broadcastState) forgetSpeaker(index uint32) {
	if b.speaker.Previous == index {
		b.speaker.Previous = 0
	}
	if b.speaker.Current == index {
		b.speaker, b.announcedSpeaker = signaling.Speaker{Current: b.speaker.Previous}, 0
	}
}

func (m *Meeting) announceSpeaker(index uint32) {
	if speaker := &m.broadcast.speaker; speaker.Current != index {
		*speaker = signaling.Speaker{Current: index, Previous: speaker.Current}
	}
	if m.broadcast.announcedSpeaker != index {
		m.broadcast.announcedSpeaker = index
		// The roster goes with it, so that clients know the speaker's entry.
		m.sendToMembers(&signaling.ServerMessage{Speaker: m.broadcast.getSpeaker()})
	}
}

// NewPromptMessageLimiter returns the value for Services.PromptMessages.
func NewPromptMessageLimiter() *rate.Limiter {
	return rate.NewLimiter(promptMessagesPerSecond, 4*promptMessagesPerSecond)
}

// addChanges schedules the broadcast of a commit.
func (b *broadcastState) addChanges(changes []roster.RecordChange, areSettingsChanged bool) {
	b.pendingStripeCount = stripeCount
	if areSettingsChanged || slices.ContainsFunc(changes, isUrgentChange) {
		b.isPending = true
	}
}

// isUrgentChange is false for the join or leave of a member without sources who is no teacher.
func isUrgentChange(change roster.RecordChange) bool {
	wasMember, isMember := change.Previous.IsMember(), change.Current.IsMember()
	return wasMember && (isMember || isProminent(&change.Previous.Member)) || isMember && isProminent(&change.Current.Member)
}

func (m *Meeting) flushBroadcast() {
	b := &m.broadcast
	memberCount := m.roster.GetMemberCount()
	switch {
	case !b.isPending && b.pendingStripeCount == 0:
	case !b.isPending && m.now >= b.deferredTime:
		m.sendToStripes(m.countStripesPerStep(), nil)
	case m.now < b.nextTime:
		m.requestWake(b.nextTime)
	case b.isPending || m.services.PromptMessages.AllowN(m.services.System.ReadWallClock(), memberCount):
		b.isPending, b.nextTime = false, m.now+time.Duration(memberCount)*intervalPerMember
		m.sendToMembers(m.chat.takePending(m.ownerEpoch))
		m.acknowledgeChat()
	}
	if b.pendingStripeCount > 0 && !b.isPending {
		m.requestWake(b.deferredTime)
	}
}

func (m *Meeting) countStripesPerStep() int {
	return min(max(stripeCount*stepMemberCount/max(m.roster.GetMemberCount(), 1), 1), stripeCount)
}

// sendToMembers sends message, which may be nil, and the missing roster changes to every joined client.
func (m *Meeting) sendToMembers(message *signaling.ServerMessage) {
	m.sendToStripes(stripeCount, message)
}

// sendToStripes is sendToMembers for the next count stripes.
func (m *Meeting) sendToStripes(count int, message *signaling.ServerMessage) {
	b, firstStripe := &m.broadcast, m.broadcast.nextStripe
	b.nextStripe, b.pendingStripeCount = (firstStripe+count)%stripeCount, max(b.pendingStripeCount-count, 0)
	// The interval does not depend on count, so that all steps fit one heartbeat interval after a full broadcast too.
	stepCount := (stripeCount-1)/m.countStripesPerStep() + 1
	stepInterval := (m.services.GetHeartbeatInterval() - deferralMargin) / time.Duration(stepCount)
	b.deferredTime = (m.now + stepInterval).Round(deferralResolution)
	for client := range m.clients {
		// A client that has only a preview does not wait for its stripe.
		if client.isJoined && (client.sentVersion == 0 || (int(client.session.index)+stripeCount-firstStripe)%stripeCount < count) {
			b.receivers = append(b.receivers, client)
		}
	}
	m.sendToReceivers(message)
}

// sendToReceivers sends message, which may be nil, and the missing roster changes to the joined clients in
// broadcastState.receivers, and empties that list. Clients with the same update get one payload
// consecutively, so that it crosses each proxy stream once.
func (m *Meeting) sendToReceivers(message *signaling.ServerMessage) {
	b, version := &m.broadcast, m.roster.GetVersion()
	for len(b.receivers) > 0 {
		key, payload := b.receivers[0].getUpdateKey(), []byte(nil)
		if message != nil || key.fromVersion != version {
			combined := *cmp.Or(message, &signaling.ServerMessage{})
			payload = Encode(m.addUpdateFrom(key, &combined))
		}
		b.receivers = slices.DeleteFunc(b.receivers, func(client *Client) bool {
			if client.getUpdateKey() != key {
				return false
			}
			if client.sentVersion = version; payload != nil {
				client.connection.Send(payload)
			}
			return true
		})
	}
}

// addRosterUpdate adds what brings a joined client's roster up to date to message, which the caller must send.
func (m *Meeting) addRosterUpdate(client *Client, message *signaling.ServerMessage) *signaling.ServerMessage {
	key := client.getUpdateKey()
	client.sentVersion = m.roster.GetVersion()
	return m.addUpdateFrom(key, message)
}

func (m *Meeting) addUpdateFrom(key updateKey, message *signaling.ServerMessage) *signaling.ServerMessage {
	if key.fromVersion == m.roster.GetVersion() && message.Joined == nil {
		return message
	}
	if message.Delta = m.roster.GetDelta(key.fromVersion, key.hasCompactHands); message.Delta == nil {
		message.Roster = m.roster.GetSnapshot()
	}
	return message
}
