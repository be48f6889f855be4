package provision

import (
	"time"
)

const (
	// RegistrationTime is the time from the start of a zone's processes until it takes meetings.
	RegistrationTime = 5 * time.Second
	// lateStartMargin is how long after its expected time a starting zone still counts
	// as capacity. Then the next zone starts as a fallback.
	lateStartMargin = 5 * time.Second
	// abandonmentTime is how long a zone may have no forwarder, after its start command
	// and boot time or while it runs, before it is stopped.
	abandonmentTime = time.Minute

	maxStartAttemptCount = 3
	startRetryInterval   = time.Second
	stopRetryInterval    = 10 * time.Second
	// stopGracePeriod is how long a stop command may delay a start of its zone.
	stopGracePeriod = 5 * time.Second
	// heartbeatTimeout is how long the command of a paused leader continues.
	heartbeatTimeout = 3 * time.Second
	// failureCooldown delays the next start of a zone that failed to start.
	failureCooldown = 30 * time.Second
	// adoptionDelay lets the nodes of a stopped zone expire before their presence
	// means that the zone runs.
	adoptionDelay = 30 * time.Second
)

// State is the stored state of an overflow zone.
type State string

// The states, in their usual order. Only StateRunning and StateStarting take meetings.
// StateStarting stays stored until the start command has succeeded, so that a new leader repeats it.
const (
	StateStopped  State = "stopped"
	StateStarting State = "starting"
	StateRunning  State = "running"
	StateDraining State = "draining"
	StateStopping State = "stopping"
)

// ZoneOptions describes one overflow zone to NewMachine.
type ZoneOptions struct {
	Name     string
	BootTime time.Duration
	// State is the stored state.
	State State
}

// Demand is the overflow capacity that the home zones need, in kbps.
type Demand struct {
	// ShortfallKbps starts zones. Capacity beyond RetentionKbps, which is larger, is idle.
	ShortfallKbps, RetentionKbps int64
	// ZoneKbps is the expected capacity of a zone that is still starting.
	ZoneKbps int64
}

// Observation is the leader's current view of one overflow zone.
type Observation struct {
	// UsableKbps is the capacity of the forwarders that take meetings.
	UsableKbps int64
	// HasForwarders is true if any forwarder of the zone runs.
	HasForwarders bool
	// HasMeetings is true if any assignment names a node of the zone.
	HasMeetings bool
	// IsDisabled is true while an operator drains the zone.
	IsDisabled bool
	// IsLeaving is true while a change of the topology removes the zone. It implies IsDisabled.
	IsLeaving bool
	// HasPinnedDemand is true while a meeting that can start only in this zone is refused.
	HasPinnedDemand bool
}

// Transition is a state to store. The caller reports its commit with CompleteTransition.
type Transition struct {
	Zone  string
	State State
}

// Action is a call of a Provisioner. The caller reports its end with CompleteAction.
type Action struct {
	Zone    string
	IsStart bool
}

// Effects is what the caller of AdvanceClock must do.
type Effects struct {
	Transitions []Transition
	Actions     []Action
	// CanceledActions are running actions to interrupt. They repeat until CompleteAction.
	CanceledActions []Action
}

// Machine controls the overflow zones for one term of the global leader. Zones
// start in their configured order and stop in reverse.
type Machine struct {
	zones       []*zone
	idleTimeout time.Duration
	effects     Effects
	// hasObserved is false until the first AdvanceClock.
	hasObserved bool
}

type zone struct {
	ZoneOptions
	observation Observation
	// isCommitPending blocks all decisions and actions until State is stored.
	isCommitPending bool
	isActionRunning bool
	// isActionDone is true once the action of the current state has succeeded.
	isActionDone bool
	// isStartComplete is true if the latest start of this term has succeeded, and neither a stop nor the loss of all forwarders has followed.
	isStartComplete bool
	failureCount    int
	// nextActionAt delays a retry, and nextStartAt the next start of a zone that failed to start.
	nextActionAt, nextStartAt time.Duration
	// cancelableAt is when demand may interrupt the running action, if that is a stop.
	cancelableAt time.Duration
	// expectedUntil is when a started zone stops counting at its expected capacity.
	expectedUntil time.Duration
	// abandonAt is when a zone with no forwarder is stopped.
	abandonAt time.Duration
	adoptAt   time.Duration
	neededAt  time.Duration
}

// NewMachine resumes from the stored states.
func NewMachine(now time.Duration, zones []ZoneOptions, idleTimeout time.Duration) *Machine {
	machine := &Machine{idleTimeout: idleTimeout}
	for _, options := range zones {
		restored := &zone{ZoneOptions: options, neededAt: now, abandonAt: now + abandonmentTime}
		if options.State == StateStarting {
			restored.expectStart(now)
		}
		if options.State == StateStopping {
			// The previous leader's stop command may still run.
			restored.nextStartAt = now + heartbeatTimeout
		}
		machine.zones = append(machine.zones, restored)
	}
	return machine
}

// GetState returns the latest decided state of a zone, stored or not. A starting zone runs from its first forwarder.
func (m *Machine) GetState(zoneName string) State { return m.findZone(zoneName).getEffectiveState() }

func (z *zone) getEffectiveState() State {
	if z.State == StateStarting && z.observation.HasForwarders {
		return StateRunning
	}
	return z.State
}

// GetLookahead returns how far ahead demand must be projected.
func (m *Machine) GetLookahead() time.Duration {
	var bootTime time.Duration
	for _, zone := range m.zones {
		bootTime = max(bootTime, zone.BootTime)
	}
	return bootTime + RegistrationTime
}

// AdvanceClock makes all decisions that are due. Call it every few hundred milliseconds.
func (m *Machine) AdvanceClock(now time.Duration, demand Demand, observe func(zoneName string) Observation) Effects {
	m.effects = Effects{}
	var supplyKbps int64
	for index, zone := range m.zones {
		zone.observation = observe(zone.Name)
		if !m.hasObserved && zone.observation.HasForwarders {
			// The previous leader may have just stopped the zone.
			zone.adoptAt = now + adoptionDelay
		}
		if !zone.isCommitPending {
			m.advanceZone(now, zone)
		}
		if zone.observation.HasPinnedDemand {
			m.addZone(now, m.zones[index:index+1])
		}
		supplyKbps += zone.getSupplyKbps(now, demand)
	}
	m.hasObserved = true
	if demand.ShortfallKbps > supplyKbps {
		m.addZone(now, m.zones)
	}
	m.drainIdleZones(now, demand, supplyKbps)
	return m.effects
}

// CompleteTransition reports that a Transition is stored.
func (m *Machine) CompleteTransition(transition Transition) {
	m.findZone(transition.Zone).isCommitPending = false
}

// CompleteAction reports the end of an Action.
func (m *Machine) CompleteAction(now time.Duration, action Action, err error) {
	zone := m.findZone(action.Zone)
	zone.isActionRunning = false
	switch {
	case action.IsStart && zone.State != StateStarting:
	case err == nil:
		zone.isActionDone, zone.isStartComplete, zone.abandonAt = true, action.IsStart, now+zone.BootTime+abandonmentTime
	case action.IsStart:
		zone.failureCount, zone.nextActionAt = zone.failureCount+1, now+startRetryInterval
		if zone.failureCount >= maxStartAttemptCount {
			zone.expectedUntil, zone.nextActionAt, zone.nextStartAt = now, now+failureCooldown, now+failureCooldown
		}
	default:
		zone.nextActionAt = now + stopRetryInterval
	}
}

func (m *Machine) findZone(name string) *zone {
	for _, zone := range m.zones {
		if zone.Name == name {
			return zone
		}
	}
	panic("provision: unknown overflow zone " + name)
}

func (m *Machine) advanceZone(now time.Duration, zone *zone) {
	switch zone.State {
	case StateStopped:
		// The zone was started by an operator, or its machines booted after a stop.
		if zone.observation.HasForwarders && now >= zone.adoptAt {
			m.setState(now, zone, StateRunning)
		}
	case StateStarting:
		m.advanceStart(now, zone)
	case StateRunning:
		if zone.observation.HasForwarders {
			zone.abandonAt = now + abandonmentTime
		} else if now >= zone.abandonAt {
			m.setState(now, zone, StateDraining)
		} else {
			// The zone has died, so demand repeats its start.
			zone.isStartComplete = false
		}
	case StateDraining:
		if !zone.observation.HasMeetings {
			m.setState(now, zone, StateStopping)
		}
	case StateStopping:
		m.advanceStop(now, zone)
	}
}

func (m *Machine) advanceStart(now time.Duration, zone *zone) {
	if zone.observation.HasForwarders {
		zone.abandonAt = max(zone.abandonAt, now+abandonmentTime)
	}
	switch {
	case zone.isActionDone && zone.observation.HasForwarders:
		m.setState(now, zone, StateRunning)
	case zone.isActionDone && now >= zone.abandonAt:
		zone.nextStartAt = now + failureCooldown
		m.setState(now, zone, StateDraining)
	case zone.hasFailedToStart():
		// The command may have failed for one host only, so the others get their boot time.
		if now >= zone.abandonAt {
			m.setState(now, zone, StateDraining)
		}
	case zone.observation.IsDisabled && zone.observation.HasForwarders:
		// A repeated start would restart the nodes that the operator stops after the drain.
	default:
		m.requestAction(now, zone, true)
	}
}

func (m *Machine) advanceStop(now time.Duration, zone *zone) {
	if !zone.isActionDone {
		m.requestAction(now, zone, false)
		return
	}
	m.setState(now, zone, StateStopped)
	zone.adoptAt = now + adoptionDelay
}

func (m *Machine) requestAction(now time.Duration, zone *zone, isStart bool) {
	if !zone.isActionRunning && !zone.isActionDone && now >= zone.nextActionAt {
		zone.isActionRunning, zone.isStartComplete, zone.cancelableAt = true, false, now+stopGracePeriod
		m.effects.Actions = append(m.effects.Actions, Action{Zone: zone.Name, IsStart: isStart})
	}
}

func (m *Machine) setState(now time.Duration, zone *zone, state State) {
	zone.State, zone.isCommitPending = state, true
	zone.isActionDone, zone.failureCount, zone.nextActionAt = false, 0, now
	zone.neededAt, zone.abandonAt = now, now+abandonmentTime
	m.effects.Transitions = append(m.effects.Transitions, Transition{Zone: zone.Name, State: state})
}

func (z *zone) expectStart(now time.Duration) {
	z.abandonAt = now + z.BootTime + RegistrationTime
	z.expectedUntil = z.abandonAt + lateStartMargin
}

func (z *zone) hasFailedToStart() bool {
	return z.getEffectiveState() == StateStarting && z.failureCount >= maxStartAttemptCount && !z.isActionDone
}

// getSupplyKbps returns the capacity that the zone has or will soon have.
func (z *zone) getSupplyKbps(now time.Duration, demand Demand) int64 {
	switch {
	case z.State != StateStarting && z.State != StateRunning:
		return 0
	case now < z.expectedUntil:
		return max(z.observation.UsableKbps, demand.ZoneKbps, 1)
	default:
		return z.observation.UsableKbps
	}
}

// addZone returns a draining zone of candidates to service, or else starts one that does not run. It also repeats
// the start of each running zone that may be incomplete, without expecting capacity from that.
func (m *Machine) addZone(now time.Duration, candidates []*zone) {
	for _, zone := range candidates {
		if zone.State == StateRunning && zone.isSelectable() && !zone.isStartComplete {
			m.setState(now, zone, StateStarting)
		}
	}
	for _, zone := range candidates {
		if zone.State == StateDraining && zone.isSelectable() && zone.observation.HasForwarders {
			m.setState(now, zone, StateRunning)
			zone.expectedUntil = now + RegistrationTime
			return
		}
	}
	for _, zone := range candidates {
		isInactive := zone.State == StateStopped || zone.State == StateStopping || zone.hasFailedToStart()
		if isInactive && !zone.isActionRunning && zone.isSelectable() && now >= zone.nextStartAt {
			m.setState(now, zone, StateStarting)
			zone.expectStart(now)
			return
		}
	}
	for _, zone := range candidates {
		if zone.State == StateStopping && zone.isActionRunning && zone.isSelectable() && now >= max(zone.nextStartAt, zone.cancelableAt) {
			// The start follows the end of the stop, so that the two commands never overlap.
			m.effects.CanceledActions = append(m.effects.CanceledActions, Action{Zone: zone.Name})
			return
		}
	}
}

func (z *zone) isSelectable() bool { return !z.isCommitPending && !z.observation.IsDisabled }

func (m *Machine) drainIdleZones(now time.Duration, demand Demand, supplyKbps int64) {
	for index := len(m.zones) - 1; index >= 0; index-- {
		zone := m.zones[index]
		if zone.getEffectiveState() != StateRunning {
			zone.neededAt = now
			continue
		}
		remainingKbps := supplyKbps - zone.getSupplyKbps(now, demand)
		if (demand.RetentionKbps > remainingKbps || zone.observation.HasPinnedDemand) && !zone.observation.IsDisabled {
			zone.neededAt = now
			continue
		}
		supplyKbps = remainingKbps
		if (zone.observation.IsLeaving || now-zone.neededAt >= m.idleTimeout) && !zone.isCommitPending {
			m.setState(now, zone, StateDraining)
		}
	}
}
