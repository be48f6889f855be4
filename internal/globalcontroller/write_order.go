package globalcontroller

import (
	"context"
	"fmt"
	"maps"
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/globalcontroller/core"
)

// ticketLifetime bounds the time for which writeOrder must remember a target. It exceeds the callers' timeout.
const ticketLifetime = 10 * time.Second

var errTicketSuperseded = fmt.Errorf("%w: the ticket has expired, or a later request has written its target", core.ErrStaleEpoch)

// writeTarget is what an operator's request writes: the schedules of a meeting, or a drain.
type writeTarget struct {
	meetingID string
	drain     core.DrainTarget
}

type orderedWrite struct {
	issuedAt   time.Duration
	isInFlight bool
	// deferredCalls wait for the end of the write.
	deferredCalls []func()
}

// writeOrder keeps a delayed request, whose caller may have reported an error, from overwriting a later one.
// The term's mutex protects it.
type writeOrder struct {
	lastWrites map[writeTarget]*orderedWrite
	prunedAt   time.Duration
}

// runWrite calls write once no write to one of targets is in flight, because the core decides on committed state.
// It replies errTicketSuperseded instead if the ticket of issuedAt has expired, or precedes that of a write to one of targets.
func (o *writeOrder) runWrite(issuedAt time.Duration, targets []writeTarget, write func(reply func(error)), reply func(error)) {
	now := clock.ReadBootTime()
	if o.lastWrites == nil {
		o.lastWrites = map[writeTarget]*orderedWrite{}
	}
	if now-o.prunedAt > ticketLifetime {
		o.prunedAt = now
		maps.DeleteFunc(o.lastWrites, func(_ writeTarget, last *orderedWrite) bool {
			return !last.isInFlight && now-last.issuedAt > ticketLifetime
		})
	}
	for _, target := range targets {
		switch last := o.lastWrites[target]; {
		case now-issuedAt > ticketLifetime || last != nil && last.issuedAt > issuedAt:
			reply(errTicketSuperseded)
			return
		case last != nil && last.isInFlight:
			last.deferredCalls = append(last.deferredCalls, func() { o.runWrite(issuedAt, targets, write, reply) })
			return
		}
	}
	current := &orderedWrite{issuedAt: issuedAt, isInFlight: true}
	for _, target := range targets {
		o.lastWrites[target] = current
	}
	write(func(err error) {
		reply(err)
		deferredCalls := current.deferredCalls
		current.isInFlight, current.deferredCalls = false, nil
		for _, call := range deferredCalls {
			call()
		}
	})
}

func (r *replica) GetWriteTicket(ctx context.Context, _ *clusterpb.GetWriteTicketRequest) (*clusterpb.WriteTicket, error) {
	current, err := r.getServingTerm(ctx, apiRoles...)
	if err != nil {
		return nil, err
	}
	return &clusterpb.WriteTicket{LeaderEpoch: current.epoch, IssuedAtNs: int64(clock.ReadBootTime())}, nil
}

// callLeaderInOrder is callLeader for an operator's write to targets. A nil ticket counts as issued now.
func callLeaderInOrder[Response any](ctx context.Context, self *replica, ticket *clusterpb.WriteTicket, targets []writeTarget,
	call func(leader *core.Leader, reply func(error)),
) (*Response, error) {
	current, err := self.getServingTerm(ctx, apiRoles...)
	if err != nil {
		return nil, err
	}
	return callTerm(ctx, current, func(now time.Duration, leader *core.Leader, reply func(*Response, error)) {
		issuedAt := time.Duration(ticket.GetIssuedAtNs())
		if ticket == nil {
			issuedAt = now
		} else if ticket.LeaderEpoch != current.epoch {
			reply(nil, errTicketSuperseded)
			return
		}
		current.writeOrder.runWrite(issuedAt, targets, func(reply func(error)) { call(leader, reply) }, func(err error) { reply(new(Response), err) })
	})
}

func listScheduleTargets(request *clusterpb.SetScheduleRequest) []writeTarget {
	var targets []writeTarget
	if request.Schedule != nil {
		targets = append(targets, writeTarget{meetingID: request.Schedule.MeetingId})
	}
	for _, schedule := range request.Schedules {
		targets = append(targets, writeTarget{meetingID: schedule.MeetingId})
	}
	return targets
}
