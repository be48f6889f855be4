package core

import (
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/provision"
	"github.com/galewood-learning/galemeet/internal/sharding"
)

func (l *Leader) advanceOverflow(now time.Duration) {
	if l.IsRestoring() || !slices.ContainsFunc(l.cluster.Zones, func(zone config.Zone) bool { return zone.Role == config.ZoneRoleOverflow }) {
		return
	}
	forecast := l.fleet.ForecastOverflow(now, l.overflow.GetLookahead())
	effects := l.overflow.AdvanceClock(now, provision.Demand(forecast), func(name string) provision.Observation { return l.observeZone(now, name) })
	for _, transition := range effects.Transitions {
		l.requestWrite(sharding.GlobalGroup, transition, func(now time.Duration, _ uint64) {
			l.overflow.CompleteTransition(transition)
			l.advanceOverflow(now)
		})
	}
	if len(effects.Transitions) > 0 {
		l.updateExclusions()
	}
	l.effects.ZoneActions = append(l.effects.ZoneActions, effects.Actions...)
	l.effects.CanceledZoneActions = append(l.effects.CanceledZoneActions, effects.CanceledActions...)
}

// CompleteZoneAction reports the end of one of Effects.ZoneActions.
func (l *Leader) CompleteZoneAction(now time.Duration, action provision.Action, err error) {
	l.overflow.CompleteAction(now, action, err)
}

func (l *Leader) observeZone(now time.Duration, name string) provision.Observation {
	zone := l.fleet.FindZone(name)
	ownsMeetings := slices.ContainsFunc(l.gateways, func(gateway *node) bool {
		return gateway.registration.Zone == name && (len(gateway.ownedMeetings) > 0 || len(l.listPendingHandovers(gateway)) > 0)
	})
	return provision.Observation{
		UsableKbps: l.fleet.GetUsableKbps(zone), HasForwarders: zone.HasAvailableForwarder(),
		HasMeetings: zone.HasMeetings() || ownsMeetings || l.RequireLoaded("") != nil, IsDisabled: l.isZoneDrained(name),
		IsLeaving: slices.Contains(l.leavingZones, name), HasPinnedDemand: zone.HasPinnedDemand(now),
	}
}

// getZoneState treats a home zone as an overflow zone that always runs.
func (l *Leader) getZoneState(zone *config.Zone) provision.State {
	state := provision.StateRunning
	if zone.Role == config.ZoneRoleOverflow {
		state = l.overflow.GetState(zone.Name)
	}
	if state == provision.StateRunning && l.isZoneDrained(zone.Name) {
		return provision.StateDraining
	}
	return state
}

// updateExclusions applies the drains and overflow states to all zones and nodes.
func (l *Leader) updateExclusions() {
	for index := range l.cluster.Zones {
		zone := &l.cluster.Zones[index]
		state := l.getZoneState(zone)
		l.fleet.FindZone(zone.Name).SetExcluded(state != provision.StateRunning && state != provision.StateStarting)
	}
	for _, target := range l.nodes {
		l.updateNodeState(target)
	}
}
