package failover

import (
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/internal/lease"
)

// relayProbe is a forwarder's report of lease.WitnessesSuspect, lease.PrimaryProbe or lease.FallbackProbe.
type relayProbe struct {
	reporter *memberState
	entry    uint64
}

// relayProbes has the duration of each report.
type relayProbes map[relayProbe]time.Duration

// hasAnsweredFallback reports whether the probes of some fallback succeed, so that the relay port is not blocked everywhere.
func (p relayProbes) hasAnsweredFallback() bool {
	for probe, duration := range p {
		_, isIsolated := p[relayProbe{probe.reporter, lease.WitnessesSuspect}]
		if probe.entry == lease.FallbackProbe && duration >= singleComplaintDuration && !isIsolated {
			return true
		}
	}
	return false
}

// assessRelayProbes counts the silence of its witnesses against a forwarder that has another failed path. A fallback's
// failed relay is no such path, because the fallback is replaced instead. No replacement can work with a primary
// that reaches no witness, so the result has a failed path for each of those.
func (m *Machine) assessRelayProbes(now time.Duration, probes relayProbes) (paths []failedPath) {
	hasAnsweredFallback := probes.hasAnsweredFallback()
	for probe, duration := range probes {
		if probe.entry != lease.WitnessesSuspect {
			continue
		}
		_, isPrimary := probes[relayProbe{probe.reporter, lease.PrimaryProbe}]
		isFaultyPrimary := isPrimary && hasAnsweredFallback && m.hasProbeTargetInZone(probe.reporter)
		if isFaultyPrimary {
			paths = append(paths, failedPath{suspect: probe.reporter, duration: duration})
		}
		if isFaultyPrimary || m.hasCurrentFailure(now, probe.reporter) {
			m.recordFailedPeer(now, probe.reporter, witnessesPeer)
		}
	}
	slices.SortFunc(paths, func(a, b failedPath) int { return compareIncarnations(a.suspect, b.suspect) })
	return paths
}

func (m *Machine) hasCurrentFailure(now time.Duration, member *memberState) bool {
	for _, failedAt := range m.complaints.failedPeers[member] {
		if failedAt == now {
			return true
		}
	}
	return false
}

// hasProbeTargetInZone is false if a relay port that is blocked only between zones makes all probes of member fail.
func (m *Machine) hasProbeTargetInZone(member *memberState) bool {
	names := m.witnesses.getCurrentNames()
	return len(names) == 0 || slices.ContainsFunc(names, func(name string) bool {
		return name != member.Name && m.witnesses.seats[name].Zone == member.Zone
	})
}
