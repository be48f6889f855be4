package failover

import "time"

// A node that was fenced or demoted for its failed paths is soon the emptiest of its zone. Its name gets no meetings until
// minQuarantine after the last failure. That doubles up to maxQuarantine each time that it fails again soon afterwards.
const (
	minQuarantine = 30 * time.Second
	maxQuarantine = 8 * time.Minute
)

// quarantine is not stored: a new leader gives the node another chance.
type quarantine struct {
	duration, endsAt time.Duration
	isGateway        bool
}

// SetDraining replaces the set of incarnations that take no meetings, and so can replace no other node.
func (m *Machine) SetDraining(incarnations map[uint64]bool) { m.draining = incarnations }

func (m *Machine) isQuarantined(now time.Duration, name string) bool {
	return now < m.quarantines[name].endsAt
}

func (m *Machine) extendQuarantine(now time.Duration, member *memberState) {
	duration := m.quarantines[member.Name].duration
	if !m.isQuarantined(now, member.Name) {
		duration = min(max(2*duration, minQuarantine), maxQuarantine)
	}
	m.quarantines[member.Name] = quarantine{duration: duration, endsAt: now + duration, isGateway: member.IsGateway}
}

// excludeQuarantined adds the quarantined members to unavailable, unless no
// other member of their role is available. It returns the names that it excludes, registered or not.
func (m *Machine) excludeQuarantined(now time.Duration, unavailable map[uint64]bool) map[string]bool {
	hasQuarantine := false
	for name, entry := range m.quarantines {
		if now > entry.endsAt+maxQuarantine {
			delete(m.quarantines, name)
		}
		hasQuarantine = hasQuarantine || now < entry.endsAt
	}
	names := map[string]bool{}
	if !hasQuarantine {
		return names
	}
	var quarantined []*memberState
	hasAlternative := map[bool]bool{}
	for _, member := range m.members {
		switch {
		case member.FencedVersion != 0 || unavailable[member.Incarnation]:
		case m.isQuarantined(now, member.Name):
			quarantined = append(quarantined, member)
		case !m.draining[member.Incarnation]:
			hasAlternative[member.IsGateway] = true
		}
	}
	for name, entry := range m.quarantines {
		if now < entry.endsAt && hasAlternative[entry.isGateway] {
			names[name] = true
		}
	}
	for _, member := range quarantined {
		if names[member.Name] {
			unavailable[member.Incarnation] = true
		}
	}
	return names
}
