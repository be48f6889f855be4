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

// broadcaster sends the roster's changes, the chat and the speaker to the joined clients.
type broadcaster struct {
	*executor
	services *Services
	roster   *roster.Roster
	// clients is the meeting's map, which the broadcaster only reads.
	clients map[*Client]struct{}
	chat    *chatRelay

	// isPending means that some member may lack the roster's version or chat.
	isPending bool
	// pendingStripeCount stripes, from nextStripe on, may lack changes that can wait until deferredTime.
	pendingStripeCount, nextStripe int
	// nextTime is the earliest time of the next broadcast, and deferredTime the latest.
	nextTime, deferredTime time.Duration
	// speakers has the history of each room in which somebody has spoken.
	speakers map[uint8]speakerHistory
	polls    pollState
	// receivers is empty except during a broadcast, and keeps its capacity.
	receivers []*Client
}

// NewPromptMessageLimiter returns the value for Services.PromptMessages.
func NewPromptMessageLimiter() *rate.Limiter {
	return rate.NewLimiter(promptMessagesPerSecond, 4*promptMessagesPerSecond)
}

// addChanges schedules the broadcast of a commit. isUrgent is set if it has changed the settings or the chat.
func (b *broadcaster) addChanges(changes []roster.RecordChange, isUrgent bool) {
	b.pendingStripeCount = stripeCount
	if isUrgent || slices.ContainsFunc(changes, isUrgentChange) {
		b.isPending = true
	}
}

// isUrgentChange is false for the join or leave of a member without sources who is no teacher.
func isUrgentChange(change roster.RecordChange) bool {
	wasMember, isMember := change.Previous.IsMember(), change.Current.IsMember()
	return wasMember && (isMember || isProminent(&change.Previous.Member)) || isMember && isProminent(&change.Current.Member)
}

func (b *broadcaster) flush() {
	b.flushPoll()
	memberCount := b.roster.GetMemberCount()
	switch {
	case !b.isPending && b.pendingStripeCount == 0:
	case !b.isPending && b.now >= b.deferredTime:
		b.sendToStripes(b.countStripesPerStep(), nil)
	case b.now < b.nextTime:
		b.requestWake(b.nextTime)
	case b.isPending || b.services.PromptMessages.AllowN(b.services.System.ReadWallClock(), memberCount):
		b.sendPending()
	}
	if b.pendingStripeCount > 0 && !b.isPending {
		b.requestWake(b.deferredTime)
	}
}

// sendPending sends the unsent chat and roster changes at once.
func (b *broadcaster) sendPending() {
	b.isPending, b.nextTime = false, b.now+time.Duration(b.roster.GetMemberCount())*intervalPerMember
	b.sendChat(b.chat.takeUnsent())
	b.sendToMembers(nil)
	b.chat.sendAcknowledgements()
}

func (b *broadcaster) countStripesPerStep() int {
	return min(max(stripeCount*stepMemberCount/max(b.roster.GetMemberCount(), 1), 1), stripeCount)
}

// sendToSelected sends message and the missing roster changes to the joined clients whose participants match isSelected.
func (b *broadcaster) sendToSelected(message *signaling.ServerMessage, isSelected func(*roster.Participant) bool) {
	for client := range b.clients {
		if client.isJoined && isSelected(b.roster.FindParticipant(client.origin.ParticipantID)) {
			b.receivers = append(b.receivers, client)
		}
	}
	b.sendToReceivers(message)
}

// sendToMembers sends message, which may be nil, and the missing roster changes to every joined client.
func (b *broadcaster) sendToMembers(message *signaling.ServerMessage) {
	b.sendToStripes(stripeCount, message)
}

// sendToStripes is sendToMembers for the next count stripes.
func (b *broadcaster) sendToStripes(count int, message *signaling.ServerMessage) {
	firstStripe := b.nextStripe
	b.nextStripe, b.pendingStripeCount = (firstStripe+count)%stripeCount, max(b.pendingStripeCount-count, 0)
	// The interval does not depend on count, so that all steps fit one heartbeat interval after a full broadcast too.
	stepCount := (stripeCount-1)/b.countStripesPerStep() + 1
	stepInterval := (b.services.GetHeartbeatInterval() - deferralMargin) / time.Duration(stepCount)
	b.deferredTime = (b.now + stepInterval).Round(deferralResolution)
	for client := range b.clients {
		// A client that has only a preview does not wait for its stripe.
		if client.isJoined && (client.sentVersion == 0 || (int(client.session.index)+stripeCount-firstStripe)%stripeCount < count) {
			b.receivers = append(b.receivers, client)
		}
	}
	b.sendToReceivers(message)
}

// sendToReceivers sends message, which may be nil, and the missing roster changes to the joined clients in
// broadcaster.receivers, and empties that list. Clients with the same update get one payload
// consecutively, so that it crosses each proxy stream once.
func (b *broadcaster) sendToReceivers(message *signaling.ServerMessage) {
	version := b.roster.GetVersion()
	for len(b.receivers) > 0 {
		key, payload := b.receivers[0].getUpdateKey(), []byte(nil)
		if message != nil || key.fromVersion != version {
			combined := *cmp.Or(message, &signaling.ServerMessage{})
			payload = Encode(b.addUpdateFrom(key, &combined))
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
func (b *broadcaster) addRosterUpdate(client *Client, message *signaling.ServerMessage) *signaling.ServerMessage {
	key := client.getUpdateKey()
	client.sentVersion = b.roster.GetVersion()
	return b.addUpdateFrom(key, message)
}

func (b *broadcaster) addUpdateFrom(key updateKey, message *signaling.ServerMessage) *signaling.ServerMessage {
	if key.fromVersion == b.roster.GetVersion() && message.Joined == nil {
		return message
	}
	if message.Delta = b.roster.GetDelta(key.fromVersion, key.hasCompactHands); message.Delta == nil {
		message.Roster = b.roster.GetSnapshot()
	}
	if key.hasCompactStudents && message.Delta != nil {
		message.Delta.Students, message.Delta.Updated = signaling.ExtractStudents(message.Delta.Updated)
	} else if key.hasCompactStudents {
		message.Roster.Students, message.Roster.Members = signaling.ExtractStudents(message.Roster.Members)
	}
	return message
}

func (b *broadcaster) sendToTeachers(message *signaling.ServerMessage) {
	payload := Encode(message)
	for client := range b.clients {
		if client.isJoined && client.claims.Role == signaling.RoleTeacher {
			client.connection.Send(payload)
		}
	}
}
