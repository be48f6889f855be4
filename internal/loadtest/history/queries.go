package history

import (
	"cmp"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
)

// Transport is one transport of a session, from its answer until the client stopped using it.
type Transport struct {
	scenario.Interval
	ID        uint16
	Forwarder uint64
	IsPlanned bool
}

// FindAdmission returns the time at which the client got the acknowledgement of its join.
func (s *Session) FindAdmission() (at time.Duration, isAdmitted bool) {
	for _, attempt := range s.Attempts {
		if attempt.Operation == OperationJoin && attempt.Outcome == OutcomeAcknowledged {
			return attempt.End, true
		}
	}
	return 0, false
}

// GetActualEnd returns the scheduled end of the session, or the time of an earlier eviction.
func (s *Session) GetActualEnd() time.Duration {
	if len(s.Evictions) > 0 {
		return min(s.End, s.Evictions[0].At)
	}
	return s.End
}

// ListTransports returns the session's transports in the order of opening.
func (s *Session) ListTransports() []Transport {
	transports := make([]Transport, len(s.OpenedTransports))
	for index, opened := range s.OpenedTransports {
		end := s.GetActualEnd()
		if next := s.OpenedTransports[index+1:]; len(next) > 0 && !next[0].IsPlanned {
			end = min(end, next[0].At)
		}
		for _, closed := range s.ClosedTransports {
			if closed.TransportID == opened.TransportID && closed.At >= opened.At {
				end = min(end, closed.At)
			}
		}
		transports[index] = Transport{scenario.Interval{Start: opened.At, End: end}, opened.TransportID, opened.Forwarder, opened.IsPlanned}
	}
	return transports
}

// FindSentPicture returns the index in SentPictures of the picture with this number.
func (s *Session) FindSentPicture(number uint32) (index int, isPresent bool) {
	if len(s.SentPictures) > 0 {
		index = int(number) - int(s.SentPictures[0].Number)
		if index >= 0 && index < len(s.SentPictures) && s.SentPictures[index].Number == number {
			return index, true
		}
	}
	return slices.BinarySearchFunc(s.SentPictures, number, func(picture SentPicture, number uint32) int {
		return cmp.Compare(picture.Number, number)
	})
}

// MapForwarders returns every forwarder that an assignment of the meeting names, by incarnation.
func (m *Meeting) MapForwarders() map[uint64]Forwarder {
	forwarders := map[uint64]Forwarder{}
	add := func(assigned []Forwarder) {
		for _, forwarder := range assigned {
			forwarders[forwarder.Incarnation] = forwarder
		}
	}
	for _, session := range m.Sessions {
		for _, view := range session.AssignmentViews {
			add(view.Forwarders)
		}
	}
	for _, assignment := range m.Assignments {
		add(assignment.Forwarders)
	}
	return forwarders
}
