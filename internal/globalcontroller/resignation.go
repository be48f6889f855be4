package globalcontroller

import (
	"context"
	"errors"
	"time"
)

// termStallTimeout is how long a term may go without a tick. Raft's heartbeats do not depend on the term.
const termStallTimeout = 5 * time.Second

var errTermStalled = errors.New("the leader's decision loop is blocked")

// resignLeadership blocks until another replica leads the store, or the transfer has failed. It takes no lock of the term.
func (r *replica) resignLeadership(cause error) {
	r.environment.Logger.Warn("transferring the leadership", "cause", cause)
	// A write that Raft drops during an attempt ends the term, which must not end the further attempts.
	if err := r.member.TransferLeadership(context.Background()); err != nil {
		r.environment.Logger.Error("the leadership was not transferred", "error", err)
	}
}
