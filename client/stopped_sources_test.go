package client

import (
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
)

func TestResumeStopsOnlySourcesThatMemberTurnedOff(t *testing.T) {
	type exchange struct {
		change    signaling.Change
		isRefused bool
	}
	stop, start := signaling.Change{Microphone: new(false), Screen: new(false)}, signaling.Change{Microphone: new(true)}
	stopMicrophone, stopScreen := signaling.Change{Microphone: new(false)}, signaling.Change{Screen: new(false)}
	for name, testCase := range map[string]struct {
		answered []exchange
		pending  []signaling.Change
		// ackVersion is that of the answered changes. The snapshot has version 20.
		ackVersion uint64
		expected   []exchange
	}{
		"NeverStopped":        {},
		"Stopped":             {answered: []exchange{{stop, false}, {signaling.Change{Hand: new(true)}, false}}, ackVersion: 10, expected: []exchange{{stop, false}}},
		"Restarted":           {answered: []exchange{{stop, false}, {start, false}}, ackVersion: 10, expected: []exchange{{stopScreen, false}}},
		"RefusedStop":         {answered: []exchange{{stop, true}}},
		"RefusedStart":        {answered: []exchange{{stop, false}, {start, true}}, ackVersion: 10, expected: []exchange{{stop, false}}},
		"RefusedRepetition":   {answered: []exchange{{stop, false}}, ackVersion: 10, expected: []exchange{{stop, true}}},
		"SnapshotBeforeStop":  {answered: []exchange{{stop, false}}, ackVersion: 21},
		"PendingStop":         {pending: []signaling.Change{stop}, expected: []exchange{{stop, false}}},
		"PendingStart":        {answered: []exchange{{stop, false}}, ackVersion: 10, pending: []signaling.Change{start}, expected: []exchange{{start, false}, {stopScreen, false}}},
		"RefusedPendingStart": {answered: []exchange{{stopMicrophone, false}}, ackVersion: 10, pending: []signaling.Change{start}, expected: []exchange{{start, true}, {stopMicrophone, false}}},
	} {
		t.Run(name, func(t *testing.T) {
			h := startMember(t)
			answerChange := func(expected exchange, rosterVersion uint64) {
				message := h.takeMessage()
				require.Equal(t, &expected.change, message.Change)
				answer := &signaling.ServerMessage{RequestID: message.RequestID, Acknowledgement: &signaling.Acknowledgement{RosterVersion: rosterVersion}}
				if expected.isRefused {
					answer.Acknowledgement, answer.Error = nil, &signaling.Error{Code: signaling.CodeForbidden}
				}
				h.receive(answer)
				// The roster is behind the acknowledgement, which causes a resync.
				h.messages = slices.DeleteFunc(h.messages, func(message *signaling.ClientMessage) bool { return message.Resync != nil })
			}
			for _, answered := range testCase.answered {
				h.engine.Change(h.now, answered.change)
				answerChange(answered, testCase.ackVersion)
			}
			h.engine.HandleConnectionClosed(h.now, h.connection, io.EOF)
			for _, change := range testCase.pending {
				h.engine.Change(h.now, change)
			}
			h.advanceTime(time.Second)
			joined := buildJoined(h.takeMessage())
			joined.Roster.Version = 20
			joined.Roster.Members[1].MemberState = signaling.MemberState{Microphone: true, Camera: true, Screen: true}
			h.receive(joined)
			for _, expected := range testCase.expected {
				answerChange(expected, 21)
			}
			require.Empty(t, h.messages)
		})
	}
}

func TestRestoreThatChangesRoomStopsMicrophoneAndScreen(t *testing.T) {
	for name, testCase := range map[string]struct {
		generation uint64
		room       uint8
		isStopped  bool
	}{
		"RestoredOtherRoom": {generation: 1, isStopped: true},
		"RestoredSameRoom":  {generation: 1, room: 1},
		"OrdinaryMove":      {},
	} {
		t.Run(name, func(t *testing.T) {
			h := startMember(t)
			resumeSession := func(version uint64, room uint8) {
				h.engine.HandleConnectionClosed(h.now, h.connection, io.EOF)
				h.advanceTime(time.Second)
				joined := buildJoined(h.takeMessage())
				joined.Roster.Version = version
				joined.Roster.Members[1].MemberState, joined.Roster.Members[1].Room = signaling.MemberState{Microphone: true, Camera: true, Screen: true}, room
				h.receive(joined)
			}
			resumeSession(20, 1)
			require.Empty(t, h.messages)
			resumeSession(testCase.generation<<signaling.GenerationShift+21, testCase.room)
			if testCase.isStopped {
				require.Equal(t, &signaling.Change{Microphone: new(false), Screen: new(false)}, h.takeMessage().Change)
			}
			require.Empty(t, h.messages)
		})
	}
}
