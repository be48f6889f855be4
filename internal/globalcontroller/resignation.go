package globalcontroller

import (
	"context"
	"errors"
	"time"

	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/globalcontroller/core"
)

// termStallTimeout is how long a term may go without a tick. Raft's heartbeats do not depend on the term.
const termStallTimeout = 5 * time.Second

var (
	errTermStalled     = errors.New("the leader's decision loop is blocked")
	errDatabaseStalled = errors.New("the store member applies no committed entry")
)

// resignWhileDatabaseStalls resigns whenever the leading member has applied none of its committed entries
// for termStallTimeout, until ctx ends. It counts ticks, so that a pause of the process is no stall.
func (r *replica) resignWhileDatabaseStalls(ctx context.Context) {
	server := r.member.GetServer()
	var stallDuration time.Duration
	for previousIndex := server.AppliedIndex(); clock.Sleep(ctx, core.TickInterval); {
		appliedIndex := server.AppliedIndex()
		if appliedIndex != previousIndex || appliedIndex >= server.CommittedIndex() || !r.member.IsLeader() {
			previousIndex, stallDuration = appliedIndex, 0
		} else if stallDuration += core.TickInterval; stallDuration >= termStallTimeout {
			r.resignLeadership(errDatabaseStalled)
			stallDuration = 0
		}
	}
}

// resignLeadership blocks until another replica leads the store, or the transfer has failed. It takes no lock of the term.
func (r *replica) resignLeadership(cause error) {
	r.environment.Logger.Warn("transferring the leadership", "cause", cause)
	// A write that Raft drops during an attempt ends the term, which must not end the further attempts.
	if err := r.member.TransferLeadership(context.Background()); err != nil {
		r.environment.Logger.Error("the leadership was not transferred", "error", err)
	}
}
