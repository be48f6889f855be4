package fleetsim

import (
	"fmt"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/globalcontroller/core"
	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
)

const exitPollInterval = 100 * time.Millisecond

func (s *simulation) scheduleFaults() {
	for _, fault := range s.options.Scenario.Faults {
		s.schedule(fault.At, func() {
			if !s.injectFault(fault) {
				s.tally.notes = append(s.tally.notes, fmt.Sprintf("the fault %s of %s at %v is not simulated", fault.Type, fault.Target, fault.At))
			}
		})
	}
}

// injectFault reports false for a fault that only leases or media would show.
func (s *simulation) injectFault(fault scenario.Fault) bool {
	switch fault.Type {
	case scenario.FaultKill:
		return s.killTarget(fault)
	case scenario.FaultDelayLoadReports:
		if fault.Target.Kind != scenario.TargetZone {
			return false
		}
		target := s.findZone(fault.Target.Name)
		target.reportDelay = fault.Delay
		s.schedule(fault.Duration, func() { target.reportDelay = s.options.Scenario.Cluster.LoadReportDelay })
		return true
	case scenario.FaultCPUThrottle:
		target := s.findForwarder(fault.Target)
		if target != nil {
			s.setThrottle(target, max(1, int64(float64(target.kbps)*fault.FractionOfRecentUsage)))
			s.schedule(fault.Duration, func() { s.setThrottle(target, 0) })
		}
		return target != nil
	case scenario.FaultRollingRestart:
		targets := slices.DeleteFunc(slices.Clone(s.fleet.forwarders), func(candidate *forwarder) bool { return candidate.zone.Name != fault.Target.Name })
		for index, target := range targets[:min(len(targets), fault.TargetCount)] {
			s.schedule(time.Duration(index)*fault.Interval, func() { s.terminateForwarder(target, fault) })
		}
		return len(targets) > 0
	default:
		return false
	}
}

func (s *simulation) setThrottle(target *forwarder, throttledKbps int64) {
	target.throttledKbps = throttledKbps
	s.markChanged(target)
}

func (s *simulation) killTarget(fault scenario.Fault) bool {
	var killed []*clusterpb.Node
	switch fault.Target.Kind {
	case scenario.TargetGlobalControllerLeader:
		s.crashLeader(leaderElectionTime)
		return true
	case scenario.TargetZone:
		killed = s.killNodes(func(candidate *clusterpb.Node) bool { return candidate.Zone == fault.Target.Name }, zoneExpiryTime)
	case scenario.TargetGatewayWithMostMeetings:
		incarnation := s.findBusiestGateway()
		killed = s.killNodes(func(candidate *clusterpb.Node) bool { return candidate.Incarnation == incarnation }, nodeExpiryTime)
	default:
		if target := s.findForwarder(fault.Target); target != nil {
			killed = s.killForwarder(target)
		}
	}
	s.scheduleRestart(killed, fault)
	return len(killed) > 0
}

func (s *simulation) killForwarder(target *forwarder) []*clusterpb.Node {
	return s.killNodes(func(candidate *clusterpb.Node) bool { return candidate == target.registration }, nodeExpiryTime)
}

func (s *simulation) scheduleRestart(killed []*clusterpb.Node, fault scenario.Fault) {
	if fault.RestartAfter != nil {
		s.schedule(*fault.RestartAfter, func() { s.restartNodes(killed) })
	}
}

// findForwarder resolves a target that names one forwarder, or returns nil.
func (s *simulation) findForwarder(target scenario.Target) *forwarder {
	switch target.Kind {
	case scenario.TargetForwarderWithMostViewers:
		if len(s.fleet.forwarders) > 0 {
			return slices.MaxFunc(s.fleet.forwarders, func(a, b *forwarder) int { return a.memberCount - b.memberCount })
		}
	case scenario.TargetForwarderReceivingHost:
		if first := s.meetings[target.Name+"-0"]; first != nil {
			if index := slices.IndexFunc(first.members, func(member *session) bool { return member.isHost }); index >= 0 {
				return first.members[index].forwarder
			}
		}
	}
	return nil
}

func (s *simulation) findBusiestGateway() (busiest uint64) {
	meetingCounts := map[uint64]int{}
	for _, assignment := range s.control.assignments {
		meetingCounts[assignment.Owner.Incarnation]++
	}
	for incarnation, count := range meetingCounts {
		if count > meetingCounts[busiest] || count == meetingCounts[busiest] && incarnation < busiest {
			busiest = incarnation
		}
	}
	return busiest
}

// terminateForwarder models SIGTERM: the process exits once it has no members, or is killed at the timeout.
func (s *simulation) terminateForwarder(target *forwarder, fault scenario.Fault) {
	target.isTerminating = true
	s.markChanged(target)
	s.callLeader(func(leader *core.Leader) { leader.DrainIncarnation(s.now, target.registration.Incarnation) })
	deadline := s.now + fault.TerminationTimeout
	var pollExit func()
	pollExit = func() {
		if target.memberCount > 0 && s.now < deadline {
			s.schedule(exitPollInterval, pollExit)
			return
		}
		s.tally.undrainedMemberCount += target.memberCount
		s.scheduleRestart(s.killForwarder(target), fault)
	}
	s.schedule(exitPollInterval, pollExit)
}
