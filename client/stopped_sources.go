package client

import (
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
)

// stopVersions has, for each source, the roster version of its last acknowledged change if that turned it off, and otherwise zero.
type stopVersions [3]uint64

// listSourceFields returns the fields of change in the order of stopVersions.
func listSourceFields(change *signaling.Change) [3]**bool {
	return [3]**bool{&change.Microphone, &change.Camera, &change.Screen}
}

func (s *stopVersions) recordChange(change *signaling.Change, rosterVersion uint64) {
	for kind, field := range listSourceFields(change) {
		switch isOn := *field; {
		case isOn == nil:
		case *isOn:
			s[kind] = 0
		default:
			s[kind] = rosterVersion
		}
	}
}

// repeatLostStops turns off each source whose acknowledged stop a restore of the store has lost.
// A source that a pending change names waits for the answer to that change.
func (m *membership) repeatLostStops(now time.Duration) {
	index, isPresent := m.meeting.findMember(signaling.Member{Index: m.meeting.memberIndex})
	if !isPresent {
		return
	}
	if m.meeting.isMovedByRestore {
		// A return from a room would have stopped these sources.
		m.meeting.isMovedByRestore = false
		m.stops.recordChange(&signaling.Change{Microphone: new(false), Screen: new(false)}, m.meeting.rosterVersion)
	}
	state, change := m.meeting.members[index].MemberState, signaling.Change{}
	for kind, isOn := range [3]bool{state.Microphone, state.Camera, state.Screen} {
		isLost := isOn && m.stops[kind] != 0 && m.stops[kind] <= m.meeting.rosterVersion
		if isLost && !m.hasPendingChange(kind) {
			// Only an acknowledgement records the stop again, so a refusal causes no loop.
			m.stops[kind], *listSourceFields(&change)[kind] = 0, new(false)
		}
	}
	if change != (signaling.Change{}) {
		m.submitRosterRequest(now, &signaling.ClientMessage{Change: new(change)})
	}
}

func (m *membership) hasPendingChange(kind int) bool {
	return slices.ContainsFunc(m.requests.roster, func(r *request) bool {
		return r.message.Change != nil && *listSourceFields(r.message.Change)[kind] != nil
	})
}
