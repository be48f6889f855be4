package failover

import (
	"fmt"
	"time"

	"github.com/galewood-learning/galemeet/internal/lease"
)

// The explored cluster has three voters and one holder: a node of the voters' zone,
// or a controller of an overflow zone. Version activeVersion has the holder as
// active, and fencedVersion has it fenced.
const (
	votingZone    = "home"
	holdingZone   = "overflow"
	voterCount    = lease.ControllersPerZone
	activeVersion = 10
	fencedVersion = 11
	leaseDuration = time.Second
	// timeStep is just under half a lease on the holder's clock, so that after two
	// steps only the drift margin keeps the voters' faster clocks safe.
	timeStep  = leaseDuration * 499 / 1000
	startTime = time.Hour
)

var exploredConfig = lease.Config{
	NodeLeaseDuration: leaseDuration, ZoneLeaseDuration: leaseDuration, HomeZones: []string{votingZone}, OverflowZones: []string{holdingZone},
}

// protocol selects what is explored.
type protocol struct {
	isZoneLease bool
	// drift is how much faster the voters' and the leader's clocks run than the holder's.
	drift float64
	// skipsSecondRound is a deliberate defect: it counts first confirmations at once.
	skipsSecondRound bool
}

func (p protocol) getFastTimeStep() time.Duration {
	return time.Duration(float64(timeStep) * (1 + p.drift))
}

func (p protocol) buildView(isFenced bool) lease.View {
	if !isFenced {
		return lease.View{Version: activeVersion, ActiveIncarnations: []uint64{activeVersion}}
	}
	return lease.View{Version: fencedVersion, ZoneFences: map[string]uint64{holdingZone: fencedVersion}}
}

type inputKind uint8

const (
	inputAdvanceTime inputKind = iota
	inputRestart
	inputRequest
	inputGrant
	inputQuery
	inputReadPeerState
	inputPeerState
	inputStartRound
	inputConfirmation
	inputPermit
	inputObserve
)

// input is one step of a voter, the holder or the leader. Each uses a subset of the fields.
type input struct {
	kind inputKind
	// sender is the voter that an input comes from.
	sender uint8
	reply
}

// reply is a voter's answer to a request, a query or a peer.
type reply struct {
	isRecovered, hasFence bool
	bootID                uint8
	// duration is the length of a grant, or its remaining time.
	duration time.Duration
}

// voterModel is a real lease.Controller with its own clock.
type voterModel struct {
	protocol
	index      int
	now        time.Duration
	bootID     uint8
	controller *lease.Controller
	// mergedPeers marks the recovered peers that this boot has heard.
	mergedPeers  [voterCount]bool
	requestCount time.Duration
}

func newVoterModel(p protocol, index int) *voterModel {
	voter := &voterModel{protocol: p, index: index, now: startTime}
	voter.restart()
	voter.controller.ApplyView(voter.now, p.buildView(false), uint64(voter.bootID))
	return voter
}

func (v *voterModel) restart() {
	v.bootID++
	v.controller = lease.NewController(v.now, exploredConfig, lease.ControllerID{Zone: votingZone, Index: v.index}, uint64(v.bootID))
	v.mergedPeers = [voterCount]bool{}
}

func (v *voterModel) apply(step input) reply {
	switch step.kind {
	case inputAdvanceTime:
		v.now += v.getFastTimeStep()
	case inputRestart:
		v.restart()
	case inputRequest:
		return reply{duration: v.requestGrant()}
	case inputQuery:
		recoveredBootID := uint64(0)
		if step.isRecovered {
			recoveredBootID = uint64(v.bootID)
		}
		v.controller.ApplyView(v.now, v.buildView(true), recoveredBootID)
		return reply{bootID: v.bootID, duration: v.getRemainingGrant()}
	case inputReadPeerState:
		state := v.controller.GetPeerState()
		return reply{isRecovered: state.HasNodeFences && state.HasZoneFences, hasFence: state.View.Version == fencedVersion || len(state.View.ZoneFences) > 0}
	case inputPeerState:
		v.controller.ApplyPeerState(v.now, lease.ControllerID{Zone: votingZone, Index: int(step.sender)},
			lease.PeerState{View: v.buildView(step.hasFence), HasNodeFences: step.isRecovered, HasZoneFences: step.isRecovered})
		v.mergedPeers[step.sender] = v.mergedPeers[step.sender] || step.isRecovered
	}
	return reply{}
}

// requestGrant returns the length of the grant for a request sent now, or zero.
func (v *voterModel) requestGrant() time.Duration {
	v.requestCount++
	request := lease.Message{Type: lease.ZoneRequest, Zone: holdingZone, Session: activeVersion, SentAt: v.now + v.requestCount, Duration: leaseDuration, ViewVersion: activeVersion}
	if !v.isZoneLease {
		// The voter's own zone lease never limits the node lease.
		for grantor := range voterCount {
			v.controller.HandleMessage(v.now, lease.Message{
				Type: lease.ZoneGrant, Zone: votingZone, Session: uint64(v.bootID), SenderIndex: grantor, SentAt: v.now, Duration: time.Hour,
			})
		}
		request.Type, request.Zone = lease.NodeRequest, votingZone
	}
	response, _ := v.controller.HandleMessage(v.now, request)
	return response.Duration
}

func (v *voterModel) getRemainingGrant() time.Duration {
	report := v.controller.BuildReport(v.now)
	if v.isZoneLease {
		return report.Zones[1].FencedGrantRemaining
	}
	return report.GetRemainingGrant(activeVersion)
}

// describe has every observable that safety depends on. Times are relative, which
// makes the state space finite although time is unbounded.
func (v *voterModel) describe() string {
	state := v.apply(input{kind: inputReadPeerState})
	if state.isRecovered {
		v.mergedPeers = [voterCount]bool{}
	}
	return fmt.Sprint(state, v.mergedPeers, v.apply(input{kind: inputQuery}))
}

// holderModel is a real lease.Holder. Both leases share its code.
type holderModel struct {
	now    time.Duration
	holder *lease.Holder
	// grantExpiries mirrors the holder's private state, for describe.
	grantExpiries [voterCount]time.Duration
}

// apply reports whether the lease is held.
func (h *holderModel) apply(step input) bool {
	switch step.kind {
	case inputAdvanceTime:
		h.now += timeStep
	case inputGrant:
		grant := h.holder.BuildRequest(h.now)
		grant.Type, grant.SenderIndex, grant.Duration = lease.NodeGrant, int(step.sender), step.duration
		h.holder.HandleResponse(grant)
		h.grantExpiries[step.sender] = max(h.grantExpiries[step.sender], h.now+step.duration)
	}
	return h.holder.HoldsLease(h.now)
}

func (h *holderModel) describe() (description string) {
	for _, expiry := range append(h.grantExpiries[:], h.holder.GetExpiry()) {
		description += fmt.Sprint(" ", max(0, expiry-h.now))
	}
	return description
}

// leaderModel is the real confirmation logic of the global leader.
type leaderModel struct {
	protocol
	now   time.Duration
	round uint64
	fence *pendingFence
}

// apply reports whether the leader would reassign the holder's meetings.
func (l *leaderModel) apply(step input) bool {
	switch step.kind {
	case inputAdvanceTime:
		l.now += l.getFastTimeStep()
	case inputStartRound:
		l.round++
	case inputConfirmation:
		received := confirmation{bootID: uint64(step.bootID), firstRound: l.round + 1, lastRound: l.round, grantExpiry: l.now + lease.AddDriftMargin(step.duration)}
		if l.skipsSecondRound {
			received.firstRound = 0
		}
		l.fence.addConfirmation(lease.ControllerID{Zone: votingZone, Index: int(step.sender)}, received)
	}
	return l.fence.isExpired(l.now)
}

func (l *leaderModel) describe() string {
	countSteps := func(expiry time.Duration) time.Duration {
		return (max(0, min(expiry-l.now, time.Minute)) + l.getFastTimeStep() - 1) / l.getFastTimeStep()
	}
	description := fmt.Sprint(l.round, countSteps(l.fence.expiry))
	for _, id := range lease.ListControllers(votingZone) {
		entry := l.fence.confirmations[id]
		description += fmt.Sprint(" ", entry.bootID, entry.firstRound, entry.lastRound, countSteps(entry.grantExpiry))
	}
	return description
}

// getKey packs the input, because a map with a struct key is several times slower.
func (i input) getKey() uint64 {
	key := uint64(i.duration)<<24 | uint64(i.bootID)<<16 | uint64(i.kind)<<8 | uint64(i.sender)<<2
	if i.isRecovered {
		key |= 1
	}
	if i.hasFence {
		key |= 2
	}
	return key
}
