//go:build !race

package failover

import (
	"fmt"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/internal/lease"
)

// The store has three successive states: before the change, after its first commit, and after the holder's fence.
const (
	oldVersion = activeVersion + iota
	newVersion
	changedFenceVersion
)

// changeTimeStep outlasts a grant of leaseDuration with the voter's and the leader's drift margins.
const changeTimeStep = leaseDuration * 103 / 100

// exploredChange is a change of the lease.Config, during which one holder is fenced.
type exploredChange struct {
	isZoneLease bool
	old, next   lease.Config
	replaced    []lease.ControllerID
	// lost voters stop before the change, and may boot again.
	lost []lease.ControllerID
	// ignoresPreviousVoters is a deliberate defect: the leader takes the change for complete at once.
	ignoresPreviousVoters bool
}

func (c exploredChange) buildConfig(version uint64) lease.Config {
	if c.old.Version = oldVersion; version <= oldVersion {
		return c.old
	}
	c.next.Version, c.next.Previous = newVersion, &lease.PreviousConfig{Config: c.old, Replaced: c.replaced, Lost: c.lost}
	return c.next
}

func buildChangeView(version uint64) lease.View {
	if version == changedFenceVersion {
		return lease.View{Version: version, ZoneFences: map[string]uint64{holdingZone: version}}
	}
	return lease.View{Version: version, ActiveIncarnations: []uint64{activeVersion}}
}

// exploredProcess is a zone controller of the old topology, the new one, or both.
type exploredProcess struct {
	id           lease.ControllerID
	isOld, isNew bool
}

func (p exploredProcess) getIndex(configVersion uint64) int {
	if configVersion == oldVersion && p.isOld || configVersion != oldVersion && p.isNew {
		return p.id.Index
	}
	return -1
}

func (c exploredChange) listProcesses() (processes []exploredProcess) {
	for _, id := range c.old.ListZoneVoters() {
		processes = append(processes, exploredProcess{id, true, slices.Contains(c.next.HomeZones, id.Zone) && !slices.Contains(c.replaced, id)})
	}
	for _, id := range c.next.ListZoneVoters() {
		if !slices.Contains(processes, exploredProcess{id, true, true}) {
			processes = append(processes, exploredProcess{id: id, isNew: true})
		}
	}
	return processes
}

// changeStep is an input or output of the models below. Each uses a subset of the fields.
type changeStep struct {
	kind                        inputKind
	configVersion, viewVersion  uint64
	peer                        lease.ControllerID
	isZoneLease, isRecovered    bool
	hasZoneFences, hasZoneFence bool
	voterIndex                  int
	duration                    time.Duration
}

// stepTable numbers the steps, so that they fit an input.
type stepTable struct {
	steps   []changeStep
	indexes map[changeStep]int
}

func (t *stepTable) encodeStep(step changeStep) input {
	index, isKnown := t.indexes[step]
	if !isKnown {
		index, t.steps = len(t.steps), append(t.steps, step)
		t.indexes[step] = index
	}
	return input{reply: reply{duration: time.Duration(index)}}
}

// changingVoter is a real lease.Controller.
type changingVoter struct {
	exploredChange
	exploredProcess
	now, requestCount time.Duration
	controller        *lease.Controller
	// mergedPeers has the states that this boot has merged under its present Config.
	mergedPeers map[lease.ControllerID][2]bool
}

func newChangingVoter(change exploredChange, process exploredProcess) *changingVoter {
	voter := &changingVoter{exploredChange: change, exploredProcess: process}
	if !process.isOld {
		voter.apply(changeStep{kind: inputRestart, configVersion: newVersion})
	} else if voter.apply(changeStep{kind: inputRestart, configVersion: oldVersion}); !slices.Contains(change.lost, process.id) {
		voter.apply(changeStep{kind: inputQuery, viewVersion: oldVersion, isRecovered: true})
	}
	voter.now = startTime
	return voter
}

func (v *changingVoter) apply(step changeStep) changeStep {
	switch step.kind {
	case inputAdvanceTime:
		v.now += changeTimeStep
	case inputRestart:
		fileConfig := v.buildConfig(step.configVersion)
		fileConfig.Version, fileConfig.Previous = 0, nil
		v.controller, v.mergedPeers = lease.NewController(v.now, fileConfig, v.id, 1), map[lease.ControllerID][2]bool{}
	case inputQuery:
		v.applyConfig(step.viewVersion, v.controller.ApplyConfig)
		v.controller.ApplyView(v.now, buildChangeView(step.viewVersion), map[bool]uint64{true: 1}[step.isRecovered])
	case inputRequest:
		return v.requestGrant(step)
	case inputPeerState:
		v.mergePeerState(step)
	case inputReadPeerState:
		state := v.controller.GetPeerState()
		return changeStep{
			kind: inputPeerState, peer: v.id, configVersion: state.ConfigVersion, viewVersion: state.View.Version,
			isRecovered: state.HasNodeFences, hasZoneFences: state.HasZoneFences, hasZoneFence: len(state.View.ZoneFences) > 0,
		}
	case inputConfirmation:
		return v.buildConfirmation()
	}
	return changeStep{}
}

func (v *changingVoter) applyConfig(version uint64, apply func(time.Duration, lease.Config, int)) {
	config, previousVersion := v.buildConfig(version), v.controller.GetConfigVersion()
	if apply(v.now, config, v.getIndex(config.Version)); v.controller.GetConfigVersion() != previousVersion {
		clear(v.mergedPeers)
	}
}

func (v *changingVoter) mergePeerState(step changeStep) {
	if v.controller.IsRecovered() {
		return // Package zonecontroller stops asking.
	}
	if step.configVersion != 0 {
		v.applyConfig(step.configVersion, v.controller.ApplyPeerConfig)
	}
	view := buildChangeView(step.viewVersion)
	if view.ZoneFences = nil; step.hasZoneFence {
		view.ZoneFences = buildChangeView(changedFenceVersion).ZoneFences
	}
	v.controller.ApplyPeerState(v.now, step.peer, lease.PeerState{ConfigVersion: step.configVersion, View: view, HasNodeFences: step.isRecovered, HasZoneFences: step.hasZoneFences})
	if step.configVersion == v.controller.GetConfigVersion() && (step.isRecovered || step.hasZoneFences) {
		v.mergedPeers[step.peer] = [2]bool{step.isRecovered || v.mergedPeers[step.peer][0], step.hasZoneFences || v.mergedPeers[step.peer][1]}
	}
}

// requestGrant asks for a holder with the view of step. The explorer decides whether the voter has its own zone lease.
func (v *changingVoter) requestGrant(step changeStep) changeStep {
	v.requestCount++
	request := lease.Message{Type: lease.ZoneRequest, Zone: step.peer.Zone, Session: activeVersion, SentAt: v.now + v.requestCount, Duration: time.Hour, ViewVersion: newVersion}
	if !step.isZoneLease {
		for grantor := range 2 * voterCount {
			v.controller.HandleMessage(v.now, lease.Message{
				Type: lease.ZoneGrant, Zone: v.id.Zone, Session: 1, SenderIndex: grantor, SentAt: v.now, Duration: time.Hour, ConfigVersion: v.controller.GetConfigVersion(),
			})
		}
		request.Type = lease.NodeRequest
	}
	response, _ := v.controller.HandleMessage(v.now, request)
	return changeStep{kind: inputGrant, configVersion: response.ConfigVersion, voterIndex: response.SenderIndex, duration: response.Duration}
}

// buildConfirmation sets viewVersion to the version of the holder's fence that the voter confirms.
func (v *changingVoter) buildConfirmation() changeStep {
	report := v.controller.BuildReport(v.now)
	confirmed := changeStep{configVersion: report.ConfigVersion}
	if !v.isZoneLease && v.id.Zone == votingZone {
		confirmed.viewVersion, confirmed.duration = report.ViewVersion, report.GetRemainingGrant(activeVersion)
	} else if v.isZoneLease && len(report.Zones) > 0 {
		status := report.Zones[len(report.Zones)-1]
		confirmed.viewVersion, confirmed.duration = status.FenceVersion, status.FencedGrantRemaining
	}
	return confirmed
}

func (v *changingVoter) describe() string {
	if v.controller.IsRecovered() {
		clear(v.mergedPeers)
	}
	description := fmt.Sprint(v.apply(changeStep{kind: inputReadPeerState}), v.controller.IsRecovered(), v.mergedPeers)
	v.apply(changeStep{kind: inputQuery, viewVersion: changedFenceVersion})
	return description + fmt.Sprint(v.buildConfirmation())
}

// changingHolder is a real node, and two real controllers of holdingZone: one of each Config.
type changingHolder struct {
	exploredChange
	now         time.Duration
	node        *lease.Holder
	controllers []*lease.Controller
	// grantExpiries mirrors their private state, for describe.
	grantExpiries map[[2]uint64]time.Duration
}

func newChangingHolder(change exploredChange) *changingHolder {
	holder := &changingHolder{exploredChange: change, now: startTime, node: lease.NewNodeHolder(votingZone, 1, time.Hour), grantExpiries: map[[2]uint64]time.Duration{}}
	for _, version := range []uint64{oldVersion, newVersion} {
		controller := lease.NewController(0, change.buildConfig(version), lease.ControllerID{Zone: holdingZone}, 1)
		controller.ApplyView(0, buildChangeView(version), 1)
		holder.controllers = append(holder.controllers, controller)
	}
	return holder
}

// apply reports whether a lease is held.
func (h *changingHolder) apply(step changeStep) bool {
	switch step.kind {
	case inputAdvanceTime:
		h.now += changeTimeStep
	case inputGrant:
		grant := lease.Message{Type: lease.NodeGrant, Zone: votingZone, Session: 1, SentAt: h.now, SenderIndex: step.voterIndex, Duration: step.duration, ConfigVersion: step.configVersion}
		if h.isZoneLease {
			grant.Type, grant.Zone = lease.ZoneGrant, holdingZone
		}
		h.node.HandleResponse(grant)
		for _, controller := range h.controllers {
			controller.HandleMessage(h.now, grant)
		}
		h.grantExpiries[[2]uint64{step.configVersion, uint64(step.voterIndex)}] = h.now + step.duration
	}
	return h.node.HoldsLease(h.now) || slices.ContainsFunc(h.controllers, func(controller *lease.Controller) bool { return controller.BuildReport(h.now).CanGrant })
}

func (h *changingHolder) describe() string {
	remaining := map[[2]uint64]time.Duration{}
	for voter, expiry := range h.grantExpiries {
		if expiry > h.now {
			remaining[voter] = expiry - h.now
		}
	}
	return fmt.Sprint(remaining)
}
