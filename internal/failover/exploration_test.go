package failover

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/lease"
)

var (
	maxRestartCount = flag.Int("restart-count", 1, "voter restarts in the exhaustive exploration")
	maxRoundCount   = flag.Int("round-count", 2, "query rounds in the exhaustive exploration")
)

// world is one global state. The fence is committed from the start: every state
// before the commit is also reachable by delivering no query.
type world struct {
	voters                   [voterCount]stateID
	holder, leader           stateID
	restartCount, roundCount uint16
}

// explorer visits every interleaving of time steps, renewals, queries, restarts and recoveries.
//
// A renewal and a confirmation are each one atomic exchange. Delaying any of their
// messages only shortens the holder's lease or lengthens the leader's wait, and losing
// one is the same as omitting the exchange or delivering a query with no report. The
// latter also stands for the queries of an earlier leader.
type explorer struct {
	voters [voterCount]*automaton[*voterModel, reply]
	holder *automaton[*holderModel, bool]
	leader *automaton[*leaderModel, bool]
}

type action struct {
	name string
	// perform returns false if the action is not enabled.
	perform func(*world) bool
}

func newExplorer(p protocol) *explorer {
	e := &explorer{
		holder: &automaton[*holderModel, bool]{
			create: func() *holderModel {
				return &holderModel{now: startTime, holder: lease.NewNodeHolder(votingZone, activeVersion, leaseDuration)}
			},
			apply: (*holderModel).apply, describe: (*holderModel).describe,
		},
		leader: &automaton[*leaderModel, bool]{
			create: func() *leaderModel {
				return &leaderModel{protocol: p, now: startTime, round: 1, fence: newPendingFence(fencedVersion, exploredConfig.ListZoneFenceQuorums()...)}
			},
			apply: (*leaderModel).apply, describe: (*leaderModel).describe,
		},
	}
	for index := range e.voters {
		e.voters[index] = &automaton[*voterModel, reply]{
			create: func() *voterModel { return newVoterModel(p, index) }, apply: (*voterModel).apply, describe: (*voterModel).describe,
		}
	}
	return e
}

func (e *explorer) stepVoter(state *world, voter uint8, step input) reply {
	return e.voters[voter].applyStep(&state.voters[voter], step)
}

func (e *explorer) listActions() []action {
	actions := []action{
		{"time advances", func(state *world) bool {
			for voter := range uint8(voterCount) {
				e.stepVoter(state, voter, input{kind: inputAdvanceTime})
			}
			e.holder.applyStep(&state.holder, input{kind: inputAdvanceTime})
			e.leader.applyStep(&state.leader, input{kind: inputAdvanceTime})
			return true
		}},
		{"leader starts a round", func(state *world) bool {
			if state.roundCount++; int(state.roundCount) > *maxRoundCount {
				return false
			}
			e.leader.applyStep(&state.leader, input{kind: inputStartRound})
			return true
		}},
	}
	for voter := range uint8(voterCount) {
		actions = append(actions, e.listVoterActions(voter)...)
	}
	return actions
}

func (e *explorer) listVoterActions(voter uint8) []action {
	var actions []action
	addAction := func(name string, perform func(*world)) {
		actions = append(actions, action{fmt.Sprintf("voter %d %s", voter, name), func(state *world) bool {
			perform(state)
			return int(state.restartCount) <= *maxRestartCount
		}})
	}
	addAction("answers a renewal", func(state *world) {
		e.holder.applyStep(&state.holder, input{kind: inputGrant, sender: voter, reply: e.stepVoter(state, voter, input{kind: inputRequest})})
	})
	addAction("confirms", func(state *world) {
		e.leader.applyStep(&state.leader, input{kind: inputConfirmation, sender: voter, reply: e.stepVoter(state, voter, input{kind: inputQuery})})
	})
	addAction("learns the fence, and its report is lost", func(state *world) { e.stepVoter(state, voter, input{kind: inputQuery}) })
	addAction("recovers from the store", func(state *world) {
		e.stepVoter(state, voter, input{kind: inputQuery, reply: reply{isRecovered: true}})
	})
	addAction("restarts", func(state *world) {
		if state.restartCount == 0 && voter > 0 {
			return // The voters are symmetric until the first restart.
		}
		state.restartCount++
		e.stepVoter(state, voter, input{kind: inputRestart})
	})
	for _, peer := range []uint8{(voter + 1) % voterCount, (voter + 2) % voterCount} {
		addAction(fmt.Sprintf("reads the fences of voter %d", peer), func(state *world) {
			e.stepVoter(state, voter, input{kind: inputPeerState, sender: peer, reply: e.stepVoter(state, peer, input{kind: inputReadPeerState})})
		})
	}
	return actions
}

type explorationResult struct {
	stateCount, reassignedCount, holdingCount int
	// counterexample is a shortest sequence of actions after which the leader
	// reassigns while the holder holds its lease.
	counterexample []string
}

func exploreProtocol(p protocol) (result explorationResult) {
	type origin struct {
		previous    world
		actionIndex int8
	}
	e, initial := newExplorer(p), world{roundCount: 1}
	actions, origins, queue := e.listActions(), map[world]origin{initial: {}}, []world{initial}
	for ; len(queue) > 0; queue = queue[1:] {
		state := queue[0]
		result.stateCount++
		isHolding, isReassigned := e.holder.applyStep(&state.holder, input{kind: inputObserve}), e.leader.applyStep(&state.leader, input{kind: inputObserve})
		switch {
		case isHolding && isReassigned:
			for ; state != initial; state = origins[state].previous {
				result.counterexample = append(result.counterexample, actions[origins[state].actionIndex].name)
			}
			slices.Reverse(result.counterexample)
			return result
		case isHolding:
			result.holdingCount++
		case isReassigned:
			result.reassignedCount++
		}
		for index, candidate := range actions {
			next := state
			if !candidate.perform(&next) || next == state {
				continue
			}
			if _, isKnown := origins[next]; !isKnown {
				origins[next], queue = origin{state, int8(index)}, append(queue, next)
			}
		}
	}
	return result
}

func TestNoInterleavingReassignsWhileLeaseIsHeld(t *testing.T) {
	for name, isZoneLease := range map[string]bool{"node lease": false, "zone lease": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			result := exploreProtocol(protocol{isZoneLease: isZoneLease, drift: lease.MaxClockDrift})
			require.Empty(t, result.counterexample)
			require.Positive(t, result.holdingCount)
			require.Positive(t, result.reassignedCount)
			t.Logf("%d states", result.stateCount)
		})
	}
}

func TestExplorationFindsViolationOfDefectiveProtocols(t *testing.T) {
	for name, defective := range map[string]protocol{
		"one confirmation round": {skipsSecondRound: true},
		"drift beyond the bound": {drift: 3 * lease.MaxClockDrift},
	} {
		t.Run(name, func(t *testing.T) {
			result := exploreProtocol(defective)
			require.NotEmpty(t, result.counterexample)
			t.Log(strings.Join(result.counterexample, "; "))
		})
	}
}
