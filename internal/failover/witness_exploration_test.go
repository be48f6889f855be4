package failover

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/lease"
)

// The explored committee has five witnesses, of which a holder needs four and a fence two.
const (
	witnessCount    = 5
	witnessTimeStep = lease.WitnessGrantDuration * 499 / 1000
	holderName      = "holder"
)

func getWitnessName(index uint8) string { return fmt.Sprint("witness-", index) }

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
	now           time.Duration
	holder        *lease.WitnessedHolder
	grantExpiries [witnessCount]time.Duration
}

func (h *witnessedHolderModel) apply(step input) bool {
	switch step.kind {
	case inputAdvanceTime:
		h.now += witnessTimeStep
	case inputGrant:
		h.holder.HandleResponse(lease.Message{Type: lease.WitnessGrant, Session: activeVersion, SentAt: h.now, SenderIndex: int(step.sender), Duration: step.duration})
		h.grantExpiries[step.sender] = max(h.grantExpiries[step.sender], h.now+step.duration)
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

// exploreWitnesses visits every interleaving of time steps, renewals, confirmations and one restart. A witness that
// restarts gets the fenced view if it had one, because its view is no older than its new incarnation.
func exploreWitnesses(drift float64) (result explorationResult, hasViolation bool) {
	var names []string
	var peers []lease.Peer
	for index := range uint8(witnessCount) {
		names, peers = append(names, getWitnessName(index)), append(peers, lease.Peer{Name: getWitnessName(index)})
	}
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
			model := &witnessedHolderModel{now: startTime, holder: &lease.WitnessedHolder{Holder: lease.NewNodeHolder(votingZone, activeVersion, leaseDuration)}}
			model.holder.ApplyPermit(startTime, startTime, lease.Permit{Witnesses: peers, Duration: 1000 * time.Hour})
			return model
		},
		apply: (*witnessedHolderModel).apply,
		describe: func(h *witnessedHolderModel) (description string) {
			for _, expiry := range append(h.grantExpiries[:], h.holder.GetExpiry()) {
				description += fmt.Sprint(" ", max(0, expiry-h.now))
			}
			return description
		},
	}
	leader := &automaton[*poolModel, bool]{
		create: func() *poolModel {
			model := &poolModel{drift: drift, now: startTime, pool: newWitnessPool(0, lease.Config{OutageDuration: time.Hour})}
			model.pool.replaceCommittees(0, []Committee{{Names: names}})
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
		for index := range uint8(witnessCount) {
			visit(func(next *witnessWorld) {
				holder.applyStep(&next.holder, input{kind: inputGrant, sender: index, reply: witness.applyStep(&next.witnesses[index], input{kind: inputRequest})})
			})
			visit(func(next *witnessWorld) {
				report := witness.applyStep(&next.witnesses[index], input{kind: inputQuery, reply: reply{hasFence: true}})
				leader.applyStep(&next.leader, input{kind: inputConfirmation, sender: index, reply: report})
			})
		}
		// The witnesses are symmetric until the restart.
		visit(func(next *witnessWorld) {
			if !next.hasRestarted {
				next.hasRestarted = true
				previous := witness.applyStep(&next.witnesses[0], input{kind: inputObserve})
				witness.applyStep(&next.witnesses[0], input{kind: inputRestart})
				witness.applyStep(&next.witnesses[0], input{kind: inputQuery, reply: reply{hasFence: previous.hasFence}})
			}
		})
	}
	return result, false
}

func TestNoInterleavingReassignsWhileWitnessesGrant(t *testing.T) {
	t.Parallel()
	result, hasViolation := exploreWitnesses(lease.MaxClockDrift)
	require.False(t, hasViolation)
	require.Positive(t, result.holdingCount)
	require.Positive(t, result.reassignedCount)
	t.Logf("%d states", result.stateCount)

	_, hasViolation = exploreWitnesses(3 * lease.MaxClockDrift)
	require.True(t, hasViolation, "drift beyond the bound")
}
