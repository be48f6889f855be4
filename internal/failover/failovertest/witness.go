package failovertest

import (
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/internal/failover"
)

// pollTimeout is the time after which a caller abandons the leader.
const pollTimeout = time.Second

// waitingPoll is a poll that the leader has not answered yet.
type waitingPoll struct {
	failover.Poll
	deadline time.Duration
	answer   func(answer failover.Answer, isActive bool)
}

// pollWitnesses polls the leader for as long as the session lasts, as package membership does.
func (s *session) pollWitnesses() {
	n := s.node
	if n.session != s || n.isGateway() {
		return
	}
	requestedAt, isResolved := n.readClock(), false
	scheduleNextPoll := func(delay time.Duration) {
		if !isResolved {
			isResolved = true
			n.runAfter(delay, s.pollWitnesses)
		}
	}
	poll := failover.Poll{Incarnation: s.incarnation, Report: n.witness.BuildReport(requestedAt)}
	n.cluster.callLeader(n.process, func(current *term, reply replyFunc) {
		now := current.replica.readClock()
		current.failover.HandlePoll(now, poll)
		current.waitingPolls = append(current.waitingPolls, waitingPoll{poll, now + failover.WitnessPollTimeout, func(answer failover.Answer, isActive bool) {
			reply(func() {
				if !isActive {
					scheduleNextPoll(failover.PollRetryInterval)
					return
				}
				s.holder.ApplyPermit(n.readClock(), requestedAt, answer.Permit)
				if answer.View != nil {
					n.witness.ApplyView(*answer.View)
				}
				scheduleNextPoll(answer.GetNextPollDelay())
			})
		}})
	})
	n.runAfter(pollTimeout, func() { scheduleNextPoll(0) })
}

func (t *term) answerPolls(now time.Duration) {
	if t.directory == nil {
		return
	}
	t.waitingPolls = slices.DeleteFunc(t.waitingPolls, func(waiting waitingPoll) bool {
		isDue := now >= waiting.deadline || t.directory.HasNews(waiting.Poll)
		if isDue {
			waiting.answer(t.directory.AnswerPoll(now, waiting.Poll))
		}
		return isDue
	})
}

// requestWitnessGrants follows the renewal of now.
func (n *node) requestWitnessGrants(now time.Duration) {
	c, holder := n.cluster, n.session.holder
	if !n.isGateway() && holder.GetExpiry() != 0 && !holder.HoldsLease(now) {
		c.result.LeaseLapseCount++
		if c.faultEndedAt != 0 {
			c.result.LastLapseDelay = max(c.result.LastLapseDelay, c.GetTime()-c.faultEndedAt)
		}
	}
	for _, request := range holder.BuildWitnessRequests(now) {
		index := slices.IndexFunc(c.nodes, func(member *node) bool { return member.description.RelayAddress == request.Address })
		if index < 0 {
			continue
		}
		voter := c.nodes[index]
		c.network.sendDatagram(n.process, voter.process, func() {
			if response, hasResponse := voter.witness.HandleRequest(voter.readClock(), request.Message); hasResponse {
				c.network.sendDatagram(voter.process, n.process, func() { n.handleLeaseResponse(response) })
			}
		})
	}
}
