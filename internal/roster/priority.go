package roster

import "github.com/galewood-learning/galemeet/internal/store/commitqueue"

// getPriority returns the priority of request at a saturated store.
func (r *Roster) getPriority(request *Request) commitqueue.Priority {
	switch sender := r.FindParticipant(request.ParticipantID); {
	case (request.Change != nil || request.Chat != nil || request.Caption != nil || request.Vote != nil || request.Moderate != nil) && sender != nil && !sender.isTeacher():
		return commitqueue.PriorityChange
	case request.Change != nil || request.Chat != nil || request.Caption != nil || request.Vote != nil || request.Join != nil || request.Leave || request.LeavesLobby:
		return commitqueue.PriorityMembership
	}
	return commitqueue.PriorityModeration
}

// computePriority returns the highest priority of the requests of pending, and of what it writes without a request.
func (r *Roster) computePriority(pending *pendingCommit) commitqueue.Priority {
	priority := commitqueue.PriorityChange
	if pending.isContinuation {
		priority = commitqueue.PriorityModeration
	} else if len(pending.outcomes) == 0 || len(pending.commit.Events) > 0 {
		priority = commitqueue.PriorityMembership
	}
	for _, outcome := range pending.outcomes {
		priority = min(priority, r.getPriority(outcome.Request))
	}
	return priority
}

// inheritPriority gives the pending commit the priority of request, which waits for it.
func (r *Roster) inheritPriority(request *Request) {
	if priority := r.getPriority(request); r.pending != nil && priority < r.pending.commit.Priority {
		r.pending.commit.Priority, r.pending.isPriorityRaised = priority, true
	}
}

// TakeRaisedPriority returns the priority of the pending commit, once after each request that has raised it.
func (r *Roster) TakeRaisedPriority() (priority commitqueue.Priority, isRaised bool) {
	if r.pending == nil || !r.pending.isPriorityRaised {
		return 0, false
	}
	r.pending.isPriorityRaised = false
	return r.pending.commit.Priority, true
}
