package client

import (
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
)

func TestRejectInvalidConfig(t *testing.T) {
	for field, modify := range map[string]func(*Config){
		"GatewayURLs":     func(c *Config) { c.GatewayURLs = nil },
		"Token":           func(c *Config) { c.Token = "" },
		"SlotLayers has":  func(c *Config) { c.SlotLayers = make([]uint32, 33) },
		"SlotLayers[0]":   func(c *Config) { c.SlotLayers = []uint32{3} },
		"AudioSlotCount":  func(c *Config) { c.AudioSlotCount = 4 },
		"MaxPayloadBytes": func(c *Config) { c.MaxPayloadBytes = 1500 },
		"DisableMedia":    func(c *Config) { c.SlotLayers = nil },
	} {
		config := Config{GatewayURLs: []string{"https://gateway"}, Token: "token", SlotLayers: []uint32{2}}
		modify(&config)
		_, err := NewEngine(config, nil, nil)
		require.ErrorContains(t, err, field)
	}
}

func TestRepeatRefusedJoinAfterRetryInterval(t *testing.T) {
	h := startEngine(t, Config{SlotLayers: []uint32{2}})
	first := h.takeMessage()
	h.receive(&signaling.ServerMessage{RequestID: first.RequestID, Error: &signaling.Error{Code: signaling.CodeOverloaded, RetryAfterMs: 500}})
	h.advanceTime(499 * time.Millisecond)
	require.Empty(t, h.messages)
	h.advanceTime(time.Millisecond)
	require.Equal(t, first, h.takeMessage())
}

func TestCompleteJoinWhoseRepetitionSucceedsAfterARefusal(t *testing.T) {
	h := startEngine(t, Config{DisableMedia: true})
	join := h.takeMessage()
	h.receive(&signaling.ServerMessage{RequestID: join.RequestID, Error: &signaling.Error{Code: signaling.CodeOverloaded, RetryAfterMs: 14_000}})
	h.receive(buildJoined(join))
	h.receive(buildJoined(h.takeMessage()))
	require.Len(t, filterEvents[JoinedEvent](h.events), 1)
}

func TestKeepRetryIntervalWhenRefusalEndsConnection(t *testing.T) {
	h := startEngine(t, Config{DisableMedia: true})
	first, refusal := h.takeMessage(), &signaling.Error{Code: signaling.CodeOverloaded, RetryAfterMs: 500}
	h.receive(&signaling.ServerMessage{Error: refusal})
	require.Equal(t, refusal, filterEvents[AttemptEndedEvent](h.events)[0].Err)
	h.advanceTime(499 * time.Millisecond)
	require.Empty(t, h.messages)
	h.advanceTime(time.Millisecond)
	require.Equal(t, first.RequestID, h.takeMessage().RequestID)
	require.Equal(t, []string{"https://first", "https://second"}, h.openedURLs)
}

func TestLeaveGatewayThatStaysUnavailable(t *testing.T) {
	h := startEngine(t, Config{DisableMedia: true})
	refusal := &signaling.ServerMessage{RequestID: h.takeMessage().RequestID, Error: &signaling.Error{Code: signaling.CodeUnavailable, RetryAfterMs: 1000}}
	for range 2 {
		h.receive(refusal)
		h.advanceTime(time.Second)
	}
	require.Equal(t, []string{"https://first"}, h.openedURLs)
	h.receive(refusal)
	h.advanceTime(time.Second)
	require.Equal(t, []string{"https://first", "https://second"}, h.openedURLs)
}

func TestCloseOnFinalRefusal(t *testing.T) {
	h := startEngine(t, Config{DisableMedia: true})
	refusal := &signaling.Error{Code: signaling.CodeTokenExpired}
	h.receive(&signaling.ServerMessage{RequestID: h.takeMessage().RequestID, Error: refusal})
	require.Equal(t, ClosedEvent{Cause: refusal}, h.events[len(h.events)-1])
	require.Zero(t, h.connection)
}

func TestReportLastRefusalAtJoinTimeout(t *testing.T) {
	h := startEngine(t, Config{DisableMedia: true, JoinTimeout: time.Second})
	refusal := &signaling.Error{Code: signaling.CodeOverloaded, RetryAfterMs: 2000}
	h.receive(&signaling.ServerMessage{RequestID: h.takeMessage().RequestID, Error: refusal})
	h.advanceTime(time.Second)
	cause := filterEvents[ClosedEvent](h.events)[0].Cause
	require.ErrorIs(t, cause, ErrJoinTimeout)
	require.ErrorIs(t, cause, refusal)
}

func TestRepeatUnansweredJoinOnSameConnectionAndThenOnAnotherGateway(t *testing.T) {
	h := startEngine(t, Config{DisableMedia: true})
	first := h.takeMessage()
	h.advanceTime(signaling.JoinAnswerTimeout - time.Millisecond)
	require.Equal(t, []*signaling.ClientMessage{first, first}, h.messages)
	h.messages, h.isGatewaySilent = nil, true
	h.advanceTime(2 * time.Millisecond)
	second := h.takeMessage()
	require.Equal(t, first.RequestID, second.RequestID)
	require.Equal(t, first.Join.SessionID, second.Join.SessionID)
	require.EqualValues(t, 2, second.Join.ConnectionSequence)
	require.False(t, second.Join.Resume)
}

func TestRenewSessionIDOnlyIfJoinOutcomeStaysUnknown(t *testing.T) {
	for code, isRenewed := range map[signaling.ErrorCode]bool{signaling.CodeOutcomeUnknown: true, signaling.CodeOverloaded: false} {
		h := startEngine(t, Config{DisableMedia: true})
		first := h.takeMessage()
		for range 10 {
			h.receive(&signaling.ServerMessage{RequestID: first.RequestID, Error: &signaling.Error{Code: code, RetryAfterMs: 1000}})
			h.messages = nil
			h.advanceTime(time.Second + time.Millisecond)
		}
		h.advanceTime(signaling.MaxReconnectionDelay)
		last := h.messages[len(h.messages)-1]
		require.Equal(t, isRenewed, signaling.IsRenewalOf(last.Join.SessionID, first.Join.SessionID))
		require.Equal(t, isRenewed, last.RequestID > first.RequestID)
		require.Equal(t, isRenewed, last.Join.ConnectionSequence > first.Join.ConnectionSequence)
		h.receive(buildJoined(last))
		require.Len(t, filterEvents[JoinedEvent](h.events), 1)
	}
}

func TestRenewalWaitsForAnswerToJoinInFlight(t *testing.T) {
	h := startEngine(t, Config{DisableMedia: true})
	join := h.takeMessage()
	for range 9 {
		h.receive(&signaling.ServerMessage{RequestID: join.RequestID, Error: &signaling.Error{Code: signaling.CodeOutcomeUnknown, RetryAfterMs: 1000}})
		h.advanceTime(time.Second + time.Millisecond)
	}
	for range 3 {
		h.advanceTime(600 * time.Millisecond)
		h.receive(&signaling.ServerMessage{})
	}
	h.receive(buildJoined(join))
	require.Len(t, filterEvents[JoinedEvent](h.events), 1)
}

func TestRenewSessionIDAfterProcessPauseWithJoinInFlight(t *testing.T) {
	h := startEngine(t, Config{DisableMedia: true})
	first := h.takeMessage()
	h.now, h.isGatewaySilent = h.now+time.Minute, true
	h.advanceTime(signaling.MaxReconnectionDelay)
	require.NotEmpty(t, h.messages)
	require.True(t, signaling.IsRenewalOf(h.messages[0].Join.SessionID, first.Join.SessionID))
}

func TestWaitInLobbyBeyondJoinTimeout(t *testing.T) {
	h := startEngine(t, Config{DisableMedia: true, JoinTimeout: time.Second})
	join := h.takeMessage()
	h.receive(&signaling.ServerMessage{RequestID: join.RequestID, Waiting: &signaling.Waiting{}})
	h.advanceTime(10 * time.Second)
	require.Empty(t, h.messages)
	h.receive(buildJoined(join))
	require.Len(t, filterEvents[JoinedEvent](h.events), 1)
}

func TestResumeOnAnotherGatewayAfterSilence(t *testing.T) {
	h, forwarder := startConnected(t)
	h.receive(&signaling.ServerMessage{})
	requestID := h.engine.Change(h.now, signaling.Change{Camera: new(true)})
	h.takeMessage()
	oldConnection := h.connection
	h.isGatewaySilent = true
	h.advanceTime(signaling.HeartbeatTimeout)

	resume := h.takeMessage()
	require.Equal(t, []string{"https://first", "https://second"}, h.openedURLs)
	require.True(t, resume.Join.Resume)
	require.Nil(t, resume.Join.Offer)
	require.EqualValues(t, 10, resume.Join.RosterVersion)
	require.Equal(t, []signaling.TransportReference{{TransportID: 1, Forwarder: 1}}, resume.Join.Transports)
	require.Equal(t, h.engine.GetTiles(), resume.Join.Subscribe.Tiles)

	forwarder.sendPicture(1, 1, true)
	require.Equal(t, []uint32{10}, h.takeSequences(), "media continues without a gateway")
	h.engine.HandleMessage(h.now, oldConnection, &signaling.ServerMessage{Error: &signaling.Error{Code: signaling.CodeSessionReplaced}})
	require.False(t, h.engine.IsClosed(), "a replaced connection has no effect")

	require.NoError(t, h.engine.Subscribe(h.now, nil))
	h.receive(buildJoined(resume))
	require.Len(t, h.messages, 2)
	require.Empty(t, h.messages[0].Subscribe.Tiles, "the change during the reconnection is sent")
	require.Equal(t, requestID, h.messages[1].RequestID)
}

func TestBackOffWhileAllGatewaysRefuseConnections(t *testing.T) {
	h := startMember(t)
	h.isGatewaySilent = true
	for range 10_000 {
		h.engine.HandleConnectionClosed(h.now, h.connection, io.EOF)
		h.advanceTime(time.Millisecond)
	}
	require.Greater(t, len(h.openedURLs), 12)
	require.Less(t, len(h.openedURLs), 32)
}

func TestSendOneRosterRequestAtATimeAndRepeatIt(t *testing.T) {
	h := startMember(t)
	changeID := h.engine.Change(h.now, signaling.Change{Hand: new(true)})
	leaveID := h.engine.Leave(h.now)
	first := h.takeMessage()
	require.Equal(t, changeID, first.RequestID)
	h.advanceTime(signaling.AnswerTimeout)
	require.Equal(t, first, h.takeMessage())

	acknowledgement := &signaling.ServerMessage{RequestID: changeID, Acknowledgement: &signaling.Acknowledgement{RosterVersion: 11}}
	acknowledgement.Delta = &signaling.RosterDelta{FromVersion: 10, Version: 11}
	h.receive(acknowledgement)
	h.receive(acknowledgement)
	require.Equal(t, leaveID, h.takeMessage().RequestID)
	h.receive(&signaling.ServerMessage{RequestID: leaveID, Acknowledgement: &signaling.Acknowledgement{RosterVersion: 12}})

	ended := filterEvents[AttemptEndedEvent](h.events)[1:]
	require.Equal(t, []AttemptEndedEvent{
		{Request: first, Attempt: 1, Err: ErrNoAnswer},
		{Request: first, Attempt: 2, RosterVersion: 11, Final: true},
	}, ended[:2])
	require.Len(t, ended, 3)
	require.Equal(t, ClosedEvent{}, h.events[len(h.events)-1])
}

func TestResynchronizeIfAcknowledgementIsAheadOfRoster(t *testing.T) {
	h := startMember(t)
	h.engine.Change(h.now, signaling.Change{Hand: new(true)})
	h.receive(&signaling.ServerMessage{RequestID: h.takeMessage().RequestID, Acknowledgement: &signaling.Acknowledgement{RosterVersion: 11}})
	require.NotNil(t, h.takeMessage().Resync)
}

func TestStayJoinedAfterForbiddenRequest(t *testing.T) {
	h := startMember(t)
	requestID := h.engine.Moderate(h.now, signaling.Moderate{Action: signaling.ActionMuteAll})
	h.receive(&signaling.ServerMessage{RequestID: requestID, Error: &signaling.Error{Code: signaling.CodeForbidden}})
	require.True(t, filterEvents[AttemptEndedEvent](h.events)[1].Final)
	require.False(t, h.engine.IsClosed())
}

func TestApplyDeltasAndResynchronizeAfterGap(t *testing.T) {
	h := startMember(t)
	h.receive(&signaling.ServerMessage{Delta: &signaling.RosterDelta{
		FromVersion: 10, Version: 12, Removed: []string{"unknown"}, Settings: &signaling.Settings{Locked: true},
		Updated: []signaling.Member{{ID: "teacher", Index: 4}, {ID: "student", Index: 3}, {ID: "self", Index: 1, HandOrder: 1}},
	}})
	version, members := h.engine.GetRoster()
	require.EqualValues(t, 12, version)
	require.Equal(t, []signaling.Member{{ID: "self", Index: 1, HandOrder: 1}, {ID: "student", Index: 3}, {ID: "teacher", Index: 4}}, members)
	require.True(t, h.engine.GetSettings().Locked)

	h.receive(&signaling.ServerMessage{Delta: &signaling.RosterDelta{FromVersion: 13, Version: 14, Removed: []string{"student"}}})
	h.receive(&signaling.ServerMessage{Delta: &signaling.RosterDelta{FromVersion: 14, Version: 15}})
	require.NotNil(t, h.takeMessage().Resync)
	h.receive(&signaling.ServerMessage{Roster: &signaling.RosterSnapshot{Version: 15, Members: []signaling.Member{{ID: "self", Index: 1}}}})
	h.receive(&signaling.ServerMessage{Roster: &signaling.RosterSnapshot{Version: 11}})
	version, members = h.engine.GetRoster()
	require.EqualValues(t, 15, version)
	require.Len(t, members, 1)
}

func TestKeepSubscribedSourcesInTheirSlots(t *testing.T) {
	h, _ := startConnected(t)
	second, third := signaling.MakeSourceID(3, signaling.SourceCamera), signaling.MakeSourceID(4, signaling.SourceScreen)
	require.NoError(t, h.engine.Subscribe(h.now, []Subscription{{SourceID: second, MaxLayer: 2}, {SourceID: teacherCamera, MaxLayer: 0}}))
	require.Equal(t, []signaling.Tile{{Slot: 1, SourceID: second, MaxLayer: 2}, {Slot: 0, SourceID: teacherCamera}}, h.takeMessage().Subscribe.Tiles)
	for range 2 {
		require.NoError(t, h.engine.Subscribe(h.now, []Subscription{{SourceID: second, MaxLayer: 2}, {SourceID: third, MaxLayer: 0}}))
	}
	require.Equal(t, []signaling.Tile{{Slot: 1, SourceID: second, MaxLayer: 2}, {Slot: 0, SourceID: third}}, h.takeMessage().Subscribe.Tiles)

	require.ErrorContains(t, h.engine.Subscribe(h.now, []Subscription{{SourceID: second, MaxLayer: 0}, {SourceID: second, MaxLayer: 0}}), "twice")
	require.ErrorContains(t, h.engine.Subscribe(h.now, []Subscription{{SourceID: teacherMicrophone, MaxLayer: 0}}), "not a camera")
	require.ErrorContains(t, h.engine.Subscribe(h.now, []Subscription{{SourceID: second, MaxLayer: 3}}), "MaxLayer")
	require.ErrorContains(t, h.engine.Subscribe(h.now, []Subscription{{SourceID: second, MaxLayer: 0}, {SourceID: third, MaxLayer: 0}, {SourceID: teacherCamera, MaxLayer: 0}}), "exceed")
}

func TestCloseFromAnyObserverCall(t *testing.T) {
	for eventCount := 1; eventCount < 10; eventCount++ {
		h := startEngine(t, Config{SlotLayers: []uint32{2}})
		h.onEvent = func(Event) {
			if len(h.events) == eventCount+1 {
				h.engine.Close(h.now)
			}
		}
		join := h.takeMessage()
		joined := buildJoined(join)
		joined.Answer, joined.Rehome = h.addForwarder(1).admit(join.Join.Offer), &signaling.Rehome{TransportID: 1}
		h.receive(joined)
		h.advanceTime(3 * time.Second)
		require.Len(t, filterEvents[ClosedEvent](h.events), 1)
		require.IsType(t, ClosedEvent{}, h.events[len(h.events)-1])
		require.Len(t, filterEvents[AttemptEndedEvent](h.events), len(filterEvents[AttemptStartedEvent](h.events)))
	}
}

func FuzzParseAnswerSDP(f *testing.F) {
	h := startEngine(f, Config{SlotLayers: []uint32{2}})
	f.Add(h.addForwarder(1).admit(h.takeMessage().Join.Offer).SDP)
	f.Fuzz(func(t *testing.T, text string) {
		if description, err := parseAnswerSDP(text); err == nil {
			require.NotEmpty(t, description.candidates)
			require.NotZero(t, description.fingerprint)
		}
	})
}

func TestCameraThatTheForwarderSelectsIsDeliveredAndNamesTheSpeaker(t *testing.T) {
	h, forwarder := startConnected(t)
	const speakerIndex = 7
	for number := range uint32(2) {
		packets := forwarder.buildPicture(number+1, 1, true)
		for index := range packets {
			packets[index].header.SourceID = uint32(signaling.MakeSourceID(speakerIndex, signaling.SourceSelectedCamera))
		}
		forwarder.sendPackets(packets...)
	}
	speakerEvents := slices.DeleteFunc(h.events, func(event Event) bool { _, isSpeaker := event.(SpeakerEvent); return !isSpeaker })
	require.Equal(t, []Event{SpeakerEvent{signaling.Speaker{Current: speakerIndex}}}, speakerEvents)
	require.Equal(t, signaling.MakeSourceID(speakerIndex, signaling.SourceCamera), h.deliveries[len(h.deliveries)-1].SourceID)
}

func TestSelectionThatArrivesAfterTheGatewaysSpeakerEndsWithThatSpeaker(t *testing.T) {
	h, forwarder := startConnected(t)
	const selectedIndex = 7
	announced := signaling.Speaker{Current: 8, Previous: selectedIndex}
	h.receive(&signaling.ServerMessage{Speaker: &announced})
	for number, kind := range []signaling.SourceKind{signaling.SourceSelectedCamera, signaling.SourceCamera} {
		packets := forwarder.buildPicture(uint32(number+1), 1, true)
		for index := range packets {
			packets[index].header.SourceID = uint32(signaling.MakeSourceID(selectedIndex, kind))
		}
		forwarder.sendPackets(packets...)
	}
	speakerEvents := slices.DeleteFunc(h.events, func(event Event) bool { _, isSpeaker := event.(SpeakerEvent); return !isSpeaker })
	require.Equal(t, SpeakerEvent{announced}, speakerEvents[len(speakerEvents)-1])
	require.Equal(t, announced, h.engine.GetSpeaker())
}
