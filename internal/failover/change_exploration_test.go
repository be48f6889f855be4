//go:build !race

package failover

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/lease"
)

// unconfirmed is the step count of a fence without its quorums.
const unconfirmed = 100

// changeWorld is one global state. The change and the fence are committed from the start.
type changeWorld struct {
	voters [2 * voterCount]stateID
	holder stateID
	// The leader's state is the number of time steps until the fence expires, and until the previous Config is retired.
	fenceStepCount, retirementStepCount int8
	restartCount                        int8
}

// changeExplorer visits every interleaving of time steps, views of current and deposed leaders, confirmations, restarts
// with the old or the new cluster file, and recoveries.
//
// The holder renews with all voters after every step. The voters that have a fence confirm it at one instant, which
// is what the two rounds of TestNoInterleavingReassignsWhileLeaseIsHeld establish.
type changeExplorer struct {
	exploredChange
	processes []exploredProcess
	table     stepTable
	voters    []*automaton[*changingVoter, changeStep]
	holder    *automaton[*changingHolder, bool]
}

func newChangeExplorer(change exploredChange) *changeExplorer {
	e := &changeExplorer{exploredChange: change, processes: change.listProcesses(), table: stepTable{indexes: map[changeStep]int{}}}
	for _, process := range e.processes {
		e.voters = append(e.voters, &automaton[*changingVoter, changeStep]{
			create: func() *changingVoter { return newChangingVoter(change, process) }, describe: (*changingVoter).describe,
			apply: func(voter *changingVoter, step input) changeStep { return voter.apply(e.table.steps[step.duration]) },
		})
	}
	e.holder = &automaton[*changingHolder, bool]{
		create: func() *changingHolder { return newChangingHolder(change) }, describe: (*changingHolder).describe,
		apply: func(holder *changingHolder, step input) bool { return holder.apply(e.table.steps[step.duration]) },
	}
	return e
}

func (e *changeExplorer) stepVoter(state *changeWorld, voter int, step changeStep) changeStep {
	return e.voters[voter].applyStep(&state.voters[voter], e.table.encodeStep(step))
}

func (e *changeExplorer) stepHolder(state *changeWorld, step changeStep) bool {
	return e.holder.applyStep(&state.holder, e.table.encodeStep(step))
}

// renewLease reports whether the holder has a lease afterwards.
func (e *changeExplorer) renewLease(state *changeWorld) bool {
	request := changeStep{kind: inputRequest, isZoneLease: true, peer: lease.ControllerID{Zone: holdingZone}}
	var zoneGrantCounts [changedFenceVersion]int
	if !e.isZoneLease {
		request.peer.Zone = votingZone
		for voter := range e.voters {
			if grant := e.stepVoter(state, voter, request); grant.duration > 0 {
				zoneGrantCounts[grant.configVersion]++
			}
		}
		request.isZoneLease = false
	}
	for voter := range e.voters {
		grant := e.stepVoter(state, voter, request)
		if grant.duration > 0 && (e.isZoneLease || zoneGrantCounts[grant.configVersion] >= lease.GetHoldQuorum(voterCount*len(e.buildConfig(grant.configVersion).HomeZones))) {
			e.stepHolder(state, grant)
		}
	}
	return e.stepHolder(state, changeStep{kind: inputObserve})
}

func (e *changeExplorer) advanceTime(state *changeWorld) {
	for voter := range e.voters {
		e.stepVoter(state, voter, changeStep{kind: inputAdvanceTime})
	}
	e.stepHolder(state, changeStep{kind: inputAdvanceTime})
	for _, stepCount := range []*int8{&state.fenceStepCount, &state.retirementStepCount} {
		if *stepCount != unconfirmed {
			*stepCount = max(0, *stepCount-1)
		}
	}
}

// collectConfirmations passes the reports of all linked voters to the leader's real quorum logic.
func (e *changeExplorer) collectConfirmations(state *changeWorld) {
	config := e.buildConfig(newVersion)
	retiring := newRetirement(0, config)
	if state.retirementStepCount == 0 || e.ignoresPreviousVoters {
		config.Previous = nil
	}
	fence := newPendingFence(changedFenceVersion, config.ListNodeFenceQuorums(votingZone)...)
	if e.isZoneLease {
		fence.replaceQuorums(config.ListZoneFenceQuorums())
	}
	for voter, process := range e.processes {
		report := e.stepVoter(state, voter, changeStep{kind: inputConfirmation})
		if isLinked := process.isNew || !slices.Contains(e.replaced, process.id); isLinked && report.configVersion == newVersion {
			retiring.fence.addConfirmation(process.id, confirmation{grantExpiry: lease.AddDriftMargin(e.old.ZoneLeaseDuration)})
			if report.viewVersion == changedFenceVersion {
				fence.addConfirmation(process.id, confirmation{grantExpiry: lease.AddDriftMargin(report.duration)})
			}
		}
	}
	countSteps := func(expiry time.Duration) int8 {
		return int8((min(expiry, unconfirmed*changeTimeStep) + changeTimeStep - 1) / changeTimeStep)
	}
	state.fenceStepCount = min(state.fenceStepCount, countSteps(fence.expiry))
	state.retirementStepCount = min(state.retirementStepCount, countSteps(max(retiring.fence.expiry, retiring.earliestEnd)))
}

type changeAction struct {
	name    string
	perform func(*changeWorld)
}

func (e *changeExplorer) listActions() []changeAction {
	actions := []changeAction{{"time advances", e.advanceTime}, {"the leader collects confirmations", e.collectConfirmations}}
	for voter, process := range e.processes {
		addAction := func(name string, perform func(*changeWorld)) {
			actions = append(actions, changeAction{fmt.Sprintf("voter %d %s", voter, name), perform})
		}
		// A replaced process gets no view, and a deposed leader's view recovers no later boot.
		for _, step := range []changeStep{{viewVersion: newVersion}, {viewVersion: changedFenceVersion, isRecovered: true}} {
			if step.kind = inputQuery; process.isNew || !slices.Contains(e.replaced, process.id) {
				addAction(fmt.Sprint("gets view ", step.viewVersion), func(state *changeWorld) {
					query := step
					query.isRecovered = step.isRecovered || state.restartCount == 0
					e.stepVoter(state, voter, query)
				})
			}
		}
		// The first controller of a zone stands for the others that share its role in the change.
		// By default only one zone's restarts, which takes a tenth of the time.
		restartsZone := *maxRestartCount > 1 || (process.id.Zone == votingZone) == (len(e.lost) == 0)
		if (process.id.Index > 0 || !restartsZone) && !slices.Contains(e.replaced, process.id) {
			continue
		}
		for _, fileVersion := range []uint64{oldVersion, newVersion} {
			addAction(fmt.Sprint("restarts with the file of version ", fileVersion), func(state *changeWorld) {
				if int(state.restartCount) < *maxRestartCount && process.getIndex(fileVersion) >= 0 {
					state.restartCount++
					e.stepVoter(state, voter, changeStep{kind: inputRestart, configVersion: fileVersion})
				}
			})
		}
		for peer := range e.processes {
			addAction(fmt.Sprint("reads the state of voter ", peer), func(state *changeWorld) {
				if peer != voter {
					e.stepVoter(state, voter, e.stepVoter(state, peer, changeStep{kind: inputReadPeerState}))
				}
			})
		}
	}
	return actions
}

func exploreChange(change exploredChange) (result explorationResult) {
	type origin struct {
		previous    changeWorld
		actionIndex int
	}
	e, initial := newChangeExplorer(change), changeWorld{fenceStepCount: unconfirmed, retirementStepCount: unconfirmed}
	actions, origins := e.listActions(), map[changeWorld]origin{initial: {}}
	for queue := []changeWorld{initial}; len(queue) > 0; queue = queue[1:] {
		state := queue[0]
		result.stateCount++
		switch isHolding, isReassigned := e.renewLease(&state), state.fenceStepCount == 0; {
		case isHolding && isReassigned:
			for state = queue[0]; state != initial; state = origins[state].previous {
				result.counterexample = slices.Insert(result.counterexample, 0, actions[origins[state].actionIndex].name)
			}
			return result
		case isHolding:
			result.holdingCount++
		case isReassigned:
			result.reassignedCount++
		}
		// With six voters, no grant outlasts a step. The smaller changes cover the accounting of grants.
		if len(e.voters) == len(state.voters) {
			e.advanceTime(&state)
		}
		for index, action := range actions {
			next := state
			action.perform(&next)
			if _, isKnown := origins[next]; !isKnown {
				origins[next], queue = origin{queue[0], index}, append(queue, next)
			}
		}
	}
	return result
}

func listExploredChanges() map[string]exploredChange {
	twoZones, longLeases := exploredConfig, exploredConfig
	twoZones.HomeZones = []string{votingZone, "second"}
	longLeases.NodeLeaseDuration, longLeases.ZoneLeaseDuration = 2*leaseDuration, 2*leaseDuration
	changes := map[string]exploredChange{}
	for name, change := range map[string]exploredChange{
		"replaced controller": {old: exploredConfig, next: exploredConfig, replaced: []lease.ControllerID{{Zone: votingZone, Index: 2}}},
		"added zone":          {old: exploredConfig, next: twoZones},
		"removed zone":        {old: twoZones, next: exploredConfig},
		"lost zone":           {old: twoZones, next: exploredConfig, lost: lease.ListControllers("second")},
		"shorter leases":      {old: longLeases, next: exploredConfig},
		"longer leases":       {old: exploredConfig, next: longLeases},
	} {
		changes[name+", node lease"] = change
		change.isZoneLease = true
		changes[name+", zone lease"] = change
	}
	return changes
}

func TestNoInterleavingOfAChangeReassignsWhileLeaseIsHeld(t *testing.T) {
	for name, change := range listExploredChanges() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			result := exploreChange(change)
			require.Empty(t, result.counterexample)
			require.Positive(t, result.holdingCount)
			require.Positive(t, result.reassignedCount)
			t.Logf("%d states", result.stateCount)
		})
	}
}

func TestExplorationFindsViolationWithoutOverlappingQuorums(t *testing.T) {
	for _, name := range []string{"replaced controller, node lease", "added zone, zone lease", "removed zone, zone lease"} {
		change := listExploredChanges()[name]
		change.ignoresPreviousVoters = true
		result := exploreChange(change)
		require.NotEmpty(t, result.counterexample, name)
		t.Log(name+":", strings.Join(result.counterexample, "; "))
	}
}
