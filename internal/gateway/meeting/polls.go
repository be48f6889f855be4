package meeting

import (
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/roster"
)

// pollResultInterval separates the results that teachers get while votes arrive.
const pollResultInterval = 250 * time.Millisecond

// pollState has the last poll records that the teachers and the other members were sent.
type pollState struct {
	sentToTeachers, sentToVoters *roster.Poll
	nextResultTime               time.Duration
}

// describePoll returns what participant may know of the latest poll, or nil.
func (b *broadcaster) describePoll(participant *roster.Participant) *signaling.Poll {
	switch poll := b.roster.FindLatestPoll(); {
	case poll == nil || !participant.IsMember():
		return nil
	case participant.Role == signaling.RoleTeacher:
		return b.roster.DescribePollForTeacher()
	default:
		return poll.DescribeForVoter(b.roster.HasVoted(poll, participant.ID))
	}
}

// flushPoll tells everybody of an opening or a close, and only the teachers of votes. A voter's acknowledgement has its own vote.
func (b *broadcaster) flushPoll() {
	state, poll := &b.polls, b.roster.FindLatestPoll()
	if poll == nil || poll == state.sentToTeachers {
		return
	}
	if sent := state.sentToVoters; sent == nil || sent.ID != poll.ID || sent.IsClosed != poll.IsClosed {
		state.sentToVoters, state.nextResultTime = poll, 0
		for _, hasVoted := range []bool{false, true} {
			b.sendToSelected(&signaling.ServerMessage{Poll: poll.DescribeForVoter(hasVoted)}, func(participant *roster.Participant) bool {
				return participant.Role != signaling.RoleTeacher && b.roster.HasVoted(poll, participant.ID) == hasVoted
			})
		}
	}
	if b.now < state.nextResultTime {
		b.requestWake(state.nextResultTime)
		return
	}
	state.sentToTeachers, state.nextResultTime = poll, b.now+pollResultInterval
	b.sendToTeachers(&signaling.ServerMessage{Poll: b.roster.DescribePollForTeacher()})
}
