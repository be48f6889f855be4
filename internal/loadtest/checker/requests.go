package checker

import (
	"cmp"
	"slices"

	"github.com/galewood-learning/galemeet/internal/loadtest/history"
	"github.com/galewood-learning/galemeet/internal/loadtest/score"
)

// request is one roster or chat request. The embedded attempt is its first one.
type request struct {
	*history.Attempt
	session     *history.Session
	lastAttempt *history.Attempt
	// mayApply is false if every attempt was refused.
	mayApply bool
	// acknowledgement is nil if no attempt was acknowledged.
	acknowledgement *history.Attempt
	// appliedVersion is the acknowledgement's version, else that of the one commit that the request explains, else 0.
	appliedVersion uint64
}

// participantRequests has the requests that can change one participant's entry, each list in the order of sending.
type participantRequests struct{ own, moderations []*request }

// meetingRequests has the requests of one meeting.
type meetingRequests struct {
	all, chat []*request
	// byParticipant is keyed by participant ID.
	byParticipant map[string]participantRequests
}

func groupRequests(meeting *history.Meeting) meetingRequests {
	grouped := meetingRequests{byParticipant: map[string]participantRequests{}}
	for _, session := range meeting.Sessions {
		grouped.all = append(grouped.all, listRequests(session)...)
	}
	for _, r := range grouped.all {
		if r.Operation == history.OperationModerate && r.TargetID == "" {
			grouped.addMeetingAction(meeting, r)
			continue
		}
		id := cmp.Or(r.TargetID, r.session.Participant.GetIdentity())
		requests := grouped.byParticipant[id]
		switch r.Operation {
		case history.OperationChat:
			grouped.chat = append(grouped.chat, r)
		case history.OperationModerate:
			requests.moderations = append(requests.moderations, r)
		default:
			requests.own = append(requests.own, r)
		}
		grouped.byParticipant[id] = requests
	}
	return grouped
}

// addMeetingAction adds a moderation that concerns every member.
func (g meetingRequests) addMeetingAction(meeting *history.Meeting, r *request) {
	for _, member := range meeting.Members {
		requests := g.byParticipant[member.GetIdentity()]
		requests.moderations = append(requests.moderations, r)
		g.byParticipant[member.GetIdentity()] = requests
	}
}

// listRequests groups a session's attempts to write by request, in the order of sending.
func listRequests(session *history.Session) []*request {
	type requestKey struct {
		id        uint64
		operation history.Operation
	}
	var requests []*request
	requestsByKey := map[requestKey]*request{}
	for index := range session.Attempts {
		attempt := &session.Attempts[index]
		if !attempt.Operation.IsWrite() {
			continue
		}
		key := requestKey{attempt.RequestID, attempt.Operation}
		r := requestsByKey[key]
		if r == nil {
			r = &request{Attempt: attempt, session: session}
			requests, requestsByKey[key] = append(requests, r), r
		}
		r.lastAttempt, r.mayApply = attempt, r.mayApply || score.MayApply(*attempt)
		if attempt.Outcome == history.OutcomeAcknowledged && r.acknowledgement == nil {
			r.acknowledgement, r.appliedVersion = attempt, attempt.RosterVersion
		}
	}
	return requests
}

// listSuccessors returns the requests after last, or all of them if last is nil.
func listSuccessors(requests []*request, last *request) []*request {
	return requests[slices.Index(requests, last)+1:]
}
