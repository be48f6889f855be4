package forwarder

import (
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/internal/budget"
)

// reservationRetentionTime covers a reconnection or the reload of a page. A release does not say whether its member has left.
const reservationRetentionTime = 15 * time.Second

type memberKey struct {
	meetingID   string
	memberIndex uint32
}

// retainedReservation is the cost of a released transport on an overcommitted forwarder, which would refuse to reserve
// it again. It stays committed and is entirely idle, so only preemptible transports can use it.
type retainedReservation struct {
	cost       budget.Cost
	expiryTime time.Time
}

// retainReservation passes the reservation of a released transport on to the member's next one.
func (r *registry) retainReservation(m *meeting, memberIndex uint32, cost budget.Cost) {
	successorIndex := slices.IndexFunc(r.preemptible, func(p preemptibleTransport) bool {
		return p.meeting == m && p.key.MemberIndex == memberIndex && !r.isReleased(p)
	})
	if successorIndex >= 0 {
		r.grantReservation(r.preemptible[successorIndex])
		r.preemptible = slices.Delete(r.preemptible, successorIndex, successorIndex+1)
		return
	}
	member := memberKey{m.id, memberIndex}
	r.dropRetainedReservation(member)
	r.retainedReservations[member] = retainedReservation{cost, r.system.ReadWallClock().Add(reservationRetentionTime)}
	r.replaceRetainedCost(budget.Cost{}, cost)
}

func (r *registry) dropRetainedReservation(member memberKey) {
	r.replaceRetainedCost(r.retainedReservations[member].cost, budget.Cost{})
	delete(r.retainedReservations, member)
}

func (r *registry) replaceRetainedCost(previous, next budget.Cost) {
	r.budget.ReplaceCost(previous, next)
	r.budget.ReplaceIdleCost(previous, next)
}

func (r *registry) expireRetainedReservations() {
	for member, retained := range r.retainedReservations {
		if r.loadTime.After(retained.expiryTime) || r.meetings[member.meetingID] == nil {
			r.dropRetainedReservation(member)
		}
	}
}
