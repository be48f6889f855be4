package failover

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/lease"
)

const (
	witnessCount    = 5
	witnessTimeStep = lease.WitnessGrantDuration * 499 / 1000
	holderName      = "holder"
)

func getWitnessName(index uint8) string { return fmt.Sprint("witness-", index) }

// witnessProtocol selects what is explored.
type witnessProtocol struct {
	// committees has the witness indexes of each stored committee. The holder starts with
	// the permit of the first, and may get that of the second at any time.
	committees [][]uint8
	drift      float64
	// ignoresEarlierCommittee is a deliberate defect: the leader waits only for the newest one.
	ignoresEarlierCommittee bool
}

func (p witnessProtocol) buildPermit(committeeIndex int) lease.Permit {
	permit := lease.Permit{Duration: 1000 * time.Hour}
	for _, index := range p.committees[committeeIndex] {
		permit.Witnesses = append(permit.Witnesses, lease.Peer{Name: getWitnessName(index)})
	}
	return permit
}

func (p witnessProtocol) listStoredCommittees() (stored []Committee) {
	for id, indexes := range p.committees {
		stored = append(stored, Committee{ID: uint64(id)})
		for _, index := range indexes {
			stored[id].Names = append(stored[id].Names, getWitnessName(index))
		}
	}
	if p.ignoresEarlierCommittee {
		return stored[1:]
	}
	return stored
}

// witnessModel is a real lease.Witness with its own clock.
type witnessModel struct {
	drift   float64
	now     time.Duration
	witness *lease.Witness
}

func (w *witnessModel) apply(step input) reply {
	switch step.kind {
	case inputAdvanceTime:
		w.now += time.Duration(float64(witnessTimeStep) * (1 + w.drift))
	case inputRestart:
		w.witness = lease.NewWitness(w.now, getWitnessName(0))
	case inputRequest:
		response, _ := w.witness.HandleRequest(w.now, lease.Message{Type: lease.WitnessRequest, Session: activeVersion, Payload: []byte(getWitnessName(0))})
		return reply{duration: response.Duration}
	case inputQuery:
		w.witness.ApplyView(protocol{}.buildView(step.hasFence))
	}
	report := w.witness.BuildReport(w.now)
	return reply{isRecovered: report.ViewVersion != 0, hasFence: report.ViewVersion == fencedVersion, duration: report.GetRemainingGrant(activeVersion)}
}

// witnessedHolderModel is a real lease.WitnessedHolder whose permit never ends.
type witnessedHolderModel struct {
	witnessProtocol
	committeeIndex int
	now            time.Duration
	holder         *lease.WitnessedHolder
	grantExpiries  [witnessCount]time.Duration
}

func (h *witnessedHolderModel) apply(step input) bool {
	switch step.kind {
	case inputAdvanceTime:
		h.now += witnessTimeStep
	case inputPermit:
		if last := len(h.committees) - 1; h.committeeIndex < last {
			h.committeeIndex, h.grantExpiries = last, [witnessCount]time.Duration{}
			h.holder.ApplyPermit(h.now, h.now, h.buildPermit(last))
		}
	case inputGrant:
		if witnessIndex := slices.Index(h.committees[h.committeeIndex], step.sender); witnessIndex >= 0 {
			h.holder.HandleResponse(lease.Message{Type: lease.WitnessGrant, Session: activeVersion, SentAt: h.now, SenderIndex: witnessIndex, Duration: step.duration})
			h.grantExpiries[step.sender] = max(h.grantExpiries[step.sender], h.now+step.duration)
		}
	}
	return h.holder.HoldsLease(h.now)
}

// poolModel is the real confirmation logic of the global leader.
type poolModel struct {
	drift float64
	now   time.Duration
	pool  *witnessPool
}

func (p *poolModel) apply(step input) bool {
	switch step.kind {
	case inputAdvanceTime:
		p.now += time.Duration(float64(witnessTimeStep) * (1 + p.drift))
	case inputConfirmation:
		report := lease.WitnessReport{Report: lease.Report{ViewVersion: fencedVersion, BootGrantRemaining: step.duration}}
		p.pool.recordPoll(p.now, Member{Name: getWitnessName(step.sender)}, Poll{Report: report})
	}
	return p.pool.isExpired(p.now, Member{Incarnation: activeVersion, Name: holderName, FencedVersion: fencedVersion}, p.now)
}

func (p *poolModel) describe() (description string) {
	for index := range uint8(witnessCount) {
		if witness, hasPolled := p.pool.witnesses[getWitnessName(index)]; hasPolled {
			description += fmt.Sprint(max(0, witness.receivedAt+lease.AddDriftMargin(witness.poll.Report.BootGrantRemaining)-p.now))
		}
		description += ","
	}
	return description
}

type witnessWorld struct {
	witnesses      [witnessCount]stateID
	holder, leader stateID
	hasRestarted   bool
}

// exploreWitnesses visits every interleaving of time steps, renewals, confirmations, a new permit and one restart. A witness that
// restarts gets the fenced view if it had one, because its view is no older than its new incarnation.
func exploreWitnesses(p witnessProtocol) (result explorationResult, hasViolation bool) {
	drift, usedCount := p.drift, slices.Max(slices.Concat(p.committees...))+1
	witness := &automaton[*witnessModel, reply]{
		create: func() *witnessModel {
			model := &witnessModel{drift: drift, now: startTime, witness: lease.NewWitness(0, getWitnessName(0))}
			model.apply(input{kind: inputQuery})
			return model
		},
		apply: (*witnessModel).apply,
		describe: func(w *witnessModel) string {
			return fmt.Sprint(w.apply(input{kind: inputObserve}), w.apply(input{kind: inputQuery, reply: reply{hasFence: true}}))
		},
	}
	holder := &automaton[*witnessedHolderModel, bool]{
		create: func() *witnessedHolderModel {
			model := &witnessedHolderModel{witnessProtocol: p, now: startTime, holder: &lease.WitnessedHolder{Holder: lease.NewNodeHolder(votingZone, activeVersion, leaseDuration)}}
			model.holder.ApplyPermit(startTime, startTime-1, p.buildPermit(0))
			return model
		},
		apply: (*witnessedHolderModel).apply,
		describe: func(h *witnessedHolderModel) string {
			description := fmt.Sprint(h.committeeIndex)
			for _, expiry := range append(h.grantExpiries[:], h.holder.GetExpiry()) {
				description += fmt.Sprint(" ", max(0, expiry-h.now))
			}
			return description
		},
	}
	leader := &automaton[*poolModel, bool]{
		create: func() *poolModel {
			model := &poolModel{drift: drift, now: startTime, pool: newWitnessPool(0, lease.Config{OutageDuration: time.Hour})}
			model.pool.replaceCommittees(startTime, p.listStoredCommittees())
			return model
		},
		apply: (*poolModel).apply, describe: (*poolModel).describe,
	}
	isKnown, queue := map[witnessWorld]bool{{}: true}, []witnessWorld{{}}
	for ; len(queue) > 0; queue = queue[1:] {
		state := queue[0]
		visit := func(perform func(next *witnessWorld)) {
			next := state
			if perform(&next); !isKnown[next] {
				isKnown[next], queue = true, append(queue, next)
			}
		}
		isHolding, isReassigned := holder.applyStep(&state.holder, input{kind: inputObserve}), leader.applyStep(&state.leader, input{kind: inputObserve})
		result.stateCount++
		switch {
		case isHolding && isReassigned:
			return result, true
		case isHolding:
			result.holdingCount++
		case isReassigned:
			result.reassignedCount++
		}
		visit(func(next *witnessWorld) {
			for index := range next.witnesses {
				witness.applyStep(&next.witnesses[index], input{kind: inputAdvanceTime})
			}
			holder.applyStep(&next.holder, input{kind: inputAdvanceTime})
			leader.applyStep(&next.leader, input{kind: inputAdvanceTime})
		})
		visit(func(next *witnessWorld) { holder.applyStep(&next.holder, input{kind: inputPermit}) })
		for index := range usedCount {
			visit(func(next *witnessWorld) {
				holder.applyStep(&next.holder, input{kind: inputGrant, sender: index, reply: witness.applyStep(&next.witnesses[index], input{kind: inputRequest})})
			})
			visit(func(next *witnessWorld) {
				report := witness.applyStep(&next.witnesses[index], input{kind: inputQuery, reply: reply{hasFence: true}})
				leader.applyStep(&next.leader, input{kind: inputConfirmation, sender: index, reply: report})
			})
			// Until the restart, a witness is symmetric to its predecessor if both are in the same committees.
			isSymmetric := index > 0 && !slices.ContainsFunc(p.committees, func(indexes []uint8) bool {
				return slices.Contains(indexes, index) != slices.Contains(indexes, index-1)
			})
			if !isSymmetric && !state.hasRestarted {
				visit(func(next *witnessWorld) {
					next.hasRestarted = true
					previous := witness.applyStep(&next.witnesses[index], input{kind: inputObserve})
					witness.applyStep(&next.witnesses[index], input{kind: inputRestart})
					witness.applyStep(&next.witnesses[index], input{kind: inputQuery, reply: reply{hasFence: previous.hasFence}})
				})
			}
		}
	}
	return result, false
}

var (
	// A holder needs four of oneCommittee, and a fence two.
	oneCommittee       = [][]uint8{{0, 1, 2, 3, 4}}
	changingCommittees = [][]uint8{{0, 1, 2}, {1, 2, 3}}
)

func TestNoInterleavingReassignsWhileWitnessesGrant(t *testing.T) {
	t.Parallel()
	for name, committees := range map[string][][]uint8{"one committee": oneCommittee, "a member changes": changingCommittees} {
		result, hasViolation := exploreWitnesses(witnessProtocol{committees: committees, drift: lease.MaxClockDrift})
		require.False(t, hasViolation, name)
		require.Positive(t, result.holdingCount)
		require.Positive(t, result.reassignedCount)
		t.Logf("%s: %d states", name, result.stateCount)
	}
}

func TestExplorationFindsViolationOfDefectiveWitnessProtocols(t *testing.T) {
	for name, defective := range map[string]witnessProtocol{
		"drift beyond the bound":        {committees: oneCommittee, drift: 3 * lease.MaxClockDrift},
		"the earlier committee ignored": {committees: changingCommittees, ignoresEarlierCommittee: true},
	} {
		_, hasViolation := exploreWitnesses(defective)
		require.True(t, hasViolation, name)
	}
}
