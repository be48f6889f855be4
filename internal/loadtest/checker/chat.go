package checker

import (
	"cmp"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/internal/loadtest/history"
	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
)

// chatLog is one meeting's committed chat. The maps are keyed by history.HashChat.
type chatLog struct {
	requests map[uint64]*request
	// messages is in the order of the commits, and indexes has the index of each.
	messages []committedMessage
	indexes  map[uint64]int
	// successors has the message after each one, in the store's log or else at the first member that received both.
	successors map[uint64]uint64
}

type committedMessage struct {
	sighting
	digest uint64
}

func (l *chatLog) addMessage(message committedMessage) {
	l.indexes[message.digest], l.messages = len(l.messages), append(l.messages, message)
}

// checkChat runs checks 1 to 3 on the chat. Without the store's log, the acknowledged messages are the committed ones.
func (c *Checker) checkChat(meeting *history.Meeting, requests []*request, sightings sightingList, hasLog bool) {
	log := &chatLog{requests: map[uint64]*request{}, indexes: map[uint64]int{}, successors: map[uint64]uint64{}}
	for _, r := range requests {
		if log.requests[r.ChatDigest] = r; !hasLog && r.acknowledgement != nil {
			log.addMessage(committedMessage{sighting{r.acknowledgement.End, r.acknowledgement.RosterVersion}, r.ChatDigest})
		}
	}
	c.replayChat(meeting, log, sightings)
	for _, r := range requests {
		// The acknowledgement of a retry may have a later version than the message.
		if index, isStored := log.indexes[r.ChatDigest]; r.acknowledgement != nil && (!isStored || log.messages[index].version > r.acknowledgement.RosterVersion) {
			c.reportViolation(CheckDurability, r.acknowledgement.End, describeSession(r.session.ID), "the chat message was acknowledged at roster version %d, by which the store does not have it", r.acknowledgement.RosterVersion)
		}
	}
	for _, session := range meeting.Sessions {
		c.checkChatDelivery(session, log, c.checkChatViews(session, log, hasLog))
	}
}

// replayChat adds the stored messages to log. Each must be the effect of one request.
func (c *Checker) replayChat(meeting *history.Meeting, log *chatLog, sightings sightingList) {
	records := slices.Clone(meeting.Chat)
	slices.SortFunc(records, func(a, b history.StoredChat) int {
		return cmp.Or(cmp.Compare(a.Version, b.Version), cmp.Compare(a.At, b.At))
	})
	for index, record := range records {
		report := func(check Check, format string) {
			c.reportViolation(check, record.At, describeMeeting(meeting), format, record.Version)
		}
		if index > 0 && records[index-1].Version == record.Version {
			if !slices.Equal(records[index-1].Digests, record.Digests) {
				report(CheckDurability, "a read of roster version %d returned chat messages that differ from the committed ones")
			}
			continue
		}
		for _, digest := range record.Digests {
			switch _, isStored := log.indexes[digest]; {
			case log.requests[digest] == nil:
				report(CheckAcknowledgement, "roster version %d stores a chat message that no member sent")
			case !log.requests[digest].mayApply:
				report(CheckAcknowledgement, "roster version %d stores a chat message that was refused")
			case isStored:
				report(CheckAcknowledgement, "roster version %d stores a chat message a second time")
				continue
			default:
				c.checkRealTimeOrder(log.requests[digest], record.Version, sightings)
			}
			if len(log.messages) > 0 {
				log.successors[log.messages[len(log.messages)-1].digest] = digest
			}
			log.addMessage(committedMessage{sighting{record.At, record.Version}, digest})
		}
	}
}

// checkChatViews checks that a member received committed messages, each once and in the common order.
// It returns the time of each digest's last arrival.
func (c *Checker) checkChatViews(session *history.Session, log *chatLog, hasLog bool) map[uint64]time.Duration {
	c.countObservations(CheckRosterAgreement, len(session.ChatViews))
	arrivalTimes := make(map[uint64]time.Duration, len(session.ChatViews))
	var previous uint64
	for _, view := range session.ChatViews {
		_, isRepeated := arrivalTimes[view.Digest]
		_, isCommitted := log.indexes[view.Digest]
		switch r := log.requests[view.Digest]; {
		case view.Digest == 0:
		case !isCommitted && (hasLog || r == nil || !r.mayApply):
			c.reportViolation(CheckAcknowledgement, view.At, describeSession(session.ID), "the member received a chat message that the store never committed")
		case isRepeated:
			c.reportViolation(CheckRosterAgreement, view.At, describeSession(session.ID), "the member received a chat message twice")
		case cmp.Or(log.successors[previous], view.Digest) != view.Digest || hasLog && previous != 0 && log.successors[previous] == 0:
			c.reportViolation(CheckRosterAgreement, view.At, describeSession(session.ID), "the member's chat skips or reorders a message")
		case previous != 0:
			log.successors[previous] = view.Digest
		}
		arrivalTimes[view.Digest], previous = view.At, view.Digest
	}
	return arrivalTimes
}

// checkChatDelivery checks that each message that was sent after a member's admission reached it within
// convergenceDeadline of its commit. The announcement of a later gap replaces the message.
func (c *Checker) checkChatDelivery(session *history.Session, log *chatLog, arrivalTimes map[uint64]time.Duration) {
	admittedAt, isAdmitted := session.FindAdmission()
	for _, message := range log.messages {
		if r := log.requests[message.digest]; !isAdmitted || r == nil || r.Start < admittedAt+c.tolerance {
			continue
		}
		missing := scenario.Interval{Start: message.at, End: session.GetActualEnd()}
		if arrivalTime, hasArrived := arrivalTimes[message.digest]; hasArrived {
			missing.End = min(missing.End, arrivalTime)
		} else if gapTime := arrivalTimes[0]; gapTime > message.at {
			missing.End = min(missing.End, gapTime)
		}
		if deadline := convergenceDeadline + c.tolerance; missing.GetDuration() > deadline && c.subtractRecovery(session, missing) > deadline {
			c.reportViolation(CheckRosterAgreement, message.at, describeSession(session.ID), "the member lacked the chat message of roster version %d for %.1f s", message.version, missing.GetDuration().Seconds())
			return
		}
	}
}
