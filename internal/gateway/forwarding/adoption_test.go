package forwarding

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
)

const (
	speakerIndex = 1
	viewerIndex  = 2
)

// moveFixture has a speaker and a viewer who are connected to forwarder 1. Its forwarders answer every request.
type moveFixture struct {
	*Coordinator
	now time.Duration
	// refusalCode answers each Admit, unless it is empty.
	refusalCode signaling.ErrorCode
	commands    []*clusterpb.Command
	messages    map[uint32][]*signaling.ServerMessage
}

func assignForwarders(leaving uint64, incarnations ...uint64) *clusterpb.Assignment {
	assignment := &clusterpb.Assignment{}
	for _, incarnation := range incarnations {
		assignment.Forwarders = append(assignment.Forwarders, &clusterpb.AssignedForwarder{Node: &clusterpb.Node{Incarnation: incarnation}, Leaving: incarnation == leaving})
	}
	return assignment
}

func newMoveFixture(isAdoptable bool) *moveFixture {
	f := &moveFixture{now: time.Hour}
	f.Coordinator = New(f.now, assignForwarders(0, 1), nil)
	subscription := &signaling.Subscribe{Tiles: []signaling.Tile{{SourceID: signaling.MakeSourceID(speakerIndex, signaling.SourceCamera)}}}
	for _, index := range []uint32{speakerIndex, viewerIndex} {
		f.CommitMember(Member{Index: index, HasMedia: true, Sources: signaling.MemberState{Camera: index == speakerIndex}})
		f.openTransport(index, 1, subscription)
		f.Connect(index)
		f.reportConnected(1, index, 1, isAdoptable)
	}
	f.advanceTime(time.Second)
	return f
}

func (f *moveFixture) openTransport(index uint32, transportID uint16, subscription *signaling.Subscribe) {
	_, _ = f.Acquire(f.now, index, Request{TransportID: transportID, Parameters: &clusterpb.TransportParameters{}, Subscription: subscription})
	f.advanceTime(0)
	f.Activate(f.now, index, transportID)
}

func (f *moveFixture) reportConnected(incarnation uint64, index, transportID uint32, isAdoptable bool) {
	state := &clusterpb.TransportState{Transport: &clusterpb.TransportKey{MemberIndex: index, TransportId: transportID}, Connected: true}
	if isAdoptable {
		state.Association = &clusterpb.Association{Keys: []byte{byte(index)}, Parameters: &clusterpb.TransportParameters{}}
	}
	f.HandleEvent(f.now, incarnation, &clusterpb.Event{Kind: &clusterpb.Event_TransportState{TransportState: state}})
}

// advanceTime replaces commands and messages by those that follow from the inputs and the elapsed time.
func (f *moveFixture) advanceTime(duration time.Duration) {
	f.now += duration
	f.commands, f.messages = nil, map[uint32][]*signaling.ServerMessage{}
	f.Tick(f.now)
	for range 4 {
		effects := f.Flush(f.now)
		f.commands = append(f.commands, effects.Commands...)
		for _, message := range effects.Messages {
			f.messages[message.MemberIndex] = append(f.messages[message.MemberIndex], message.Message)
		}
		for _, command := range effects.Commands {
			answer := &clusterpb.Event{RequestId: command.RequestId}
			if command.GetAdmit() != nil && f.refusalCode != "" {
				answer.Kind = &clusterpb.Event_Refusal{Refusal: &clusterpb.Refusal{Code: string(f.refusalCode)}}
			} else if command.GetAdmit() != nil {
				answer.Kind = &clusterpb.Event_Admitted{Admitted: &clusterpb.Admitted{IcePassword: "password"}}
			}
			if command.RequestId != 0 {
				f.HandleEvent(f.now, command.ForwarderIncarnation, answer)
			}
		}
	}
}

func (f *moveFixture) setAssignment(assignment *clusterpb.Assignment) {
	f.SetAssignment(f.now, assignment)
	f.advanceTime(moveStepInterval)
}

func (f *moveFixture) expectMessage(t *testing.T, index uint32, expected signaling.ServerMessage) {
	t.Helper()
	require.Equal(t, []*signaling.ServerMessage{&expected}, f.messages[index])
}

// findCommand returns the part of the last command that selectKind finds for the member with index, or nil.
func findCommand[Kind interface {
	GetTransport() *clusterpb.TransportKey
}](f *moveFixture, index uint32, selectKind func(*clusterpb.Command) Kind) (found Kind) {
	for _, command := range f.commands {
		if kind := selectKind(command); kind.GetTransport().GetMemberIndex() == index {
			found = kind
		}
	}
	return found
}

func TestFailoverAdoptsEachTimeUnderTheNextTransportID(t *testing.T) {
	f := newMoveFixture(true)
	for id := uint16(2); id < 5; id++ {
		f.setAssignment(assignForwarders(0, uint64(id)))
		require.Equal(t, []byte{viewerIndex}, findCommand(f, viewerIndex, (*clusterpb.Command).GetAdmit).Adopted.Keys)
		f.expectMessage(t, viewerIndex, signaling.ServerMessage{Adopt: &signaling.Adopt{TransportID: id, Forwarder: uint64(id), ICEPassword: "password"}})
		f.reportConnected(uint64(id), viewerIndex, uint32(id), true)
		f.advanceTime(2 * adoptionTimeout)
		require.Empty(t, f.messages[viewerIndex])
	}
}

func TestNoUplinkPayloadTypeRepeatsUnderOneKey(t *testing.T) {
	const adoptionCount = 19
	f := newMoveFixture(true)
	parameters := &clusterpb.TransportParameters{
		Vp9PayloadType: 98, RtxPayloadType: 99, OpusPayloadType: 111, RedPayloadType: 63, UplinkStreams: []*clusterpb.UplinkStream{{Ssrc: 100}},
	}
	f.members[speakerIndex].adoption.association.Parameters = parameters
	usedTypes := []uint32{98, 99, 111, 63}
	for id := uint32(2); id < 2+adoptionCount; id++ {
		f.setAssignment(assignForwarders(0, uint64(id)))
		payloadTypes := findCommand(f, speakerIndex, (*clusterpb.Command).GetAdmit).Adopted.UplinkPayloadTypes
		require.Equal(t, payloadTypes, f.messages[speakerIndex][0].Adopt.PayloadTypes)
		for _, negotiated := range usedTypes[:3] {
			payloadType := payloadTypes[negotiated]
			require.True(t, payloadType >= 35 && payloadType <= 63 || payloadType >= 96 && payloadType <= 127, "payload type %d", payloadType)
			require.NotContains(t, usedTypes, payloadType)
			usedTypes = append(usedTypes, payloadType)
		}
		f.reportConnected(uint64(id), speakerIndex, id, true)
		association := f.members[speakerIndex].adoption.association
		association.Parameters, association.UplinkPayloadTypes = parameters, payloadTypes
	}
	f.setAssignment(assignForwarders(0, 2+adoptionCount))
	f.expectMessage(t, speakerIndex, signaling.ServerMessage{Rehome: &signaling.Rehome{TransportID: 1 + adoptionCount}})
}

func TestFailoverFallsBackToNewConnection(t *testing.T) {
	for name, testCase := range map[string]struct {
		isAdoptable         bool
		causeFallback       func(*moveFixture)
		expectedTransportID uint16
	}{
		"the client has not declared support": {false, func(f *moveFixture) { f.setAssignment(assignForwarders(0, 2)) }, 1},
		"the successor is full": {true, func(f *moveFixture) {
			f.refusalCode = signaling.CodeOverloaded
			f.setAssignment(assignForwarders(0, 2))
			f.HandleExtension(f.now, true, &clusterpb.Refusal{Code: string(signaling.CodeOverloaded)})
			f.advanceTime(0)
			f.advanceTime(moveStepInterval)
		}, 1},
		"the client does not reach the successor": {true, func(f *moveFixture) {
			f.setAssignment(assignForwarders(0, 2))
			f.advanceTime(adoptionTimeout)
		}, 2},
		"the successor fails before the client reaches it": {true, func(f *moveFixture) {
			f.setAssignment(assignForwarders(0, 2))
			f.setAssignment(assignForwarders(0, 3))
		}, 2},
		"the client resumes without its transport": {true, func(f *moveFixture) {
			f.Disconnect(viewerIndex)
			f.setAssignment(assignForwarders(0, 2))
			f.Resume(viewerIndex, nil)
			f.Connect(viewerIndex)
			f.advanceTime(moveStepInterval)
		}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			f := newMoveFixture(testCase.isAdoptable)
			testCase.causeFallback(f)
			f.expectMessage(t, viewerIndex, signaling.ServerMessage{Rehome: &signaling.Rehome{TransportID: testCase.expectedTransportID}})
		})
	}
}

func TestPlannedAdoptionOfViewerWaitsForPositions(t *testing.T) {
	f := newMoveFixture(true)
	f.setAssignment(assignForwarders(1, 1, 2))
	expected := signaling.ServerMessage{Adopt: &signaling.Adopt{TransportID: 2, Forwarder: 2, ICEPassword: "password", Planned: true}}
	f.expectMessage(t, speakerIndex, expected)
	require.True(t, findCommand(f, speakerIndex, (*clusterpb.Command).GetHandOver).IsImmediate)
	require.True(t, findCommand(f, viewerIndex, (*clusterpb.Command).GetAdmit).IsHeld)
	handOver := findCommand(f, viewerIndex, (*clusterpb.Command).GetHandOver)
	require.False(t, handOver.IsImmediate)
	require.Empty(t, f.messages[viewerIndex])

	report := &clusterpb.HandedOver{Transport: handOver.Transport, Positions: []*clusterpb.SourcePosition{{SourceId: 5, Position: 77}}}
	f.HandleEvent(f.now, 1, &clusterpb.Event{Kind: &clusterpb.Event_HandedOver{HandedOver: report}})
	f.advanceTime(0)
	require.Equal(t, report.Positions, findCommand(f, viewerIndex, (*clusterpb.Command).GetTakeOver).Positions)
	f.expectMessage(t, viewerIndex, expected)

	f.reportConnected(2, speakerIndex, 2, true)
	f.reportConnected(2, viewerIndex, 2, true)
	f.advanceTime(uplinkDrainTimeout)
	require.True(t, f.findForwarder(1).isClosed)
}

func TestSuccessorStartsWithoutPositionsIfPredecessorIsSilent(t *testing.T) {
	f := newMoveFixture(false)
	f.setAssignment(assignForwarders(1, 1, 2))
	f.openTransport(viewerIndex, 2, nil)
	f.advanceTime(0)
	require.Nil(t, findCommand(f, viewerIndex, (*clusterpb.Command).GetHandOver), "the new transport has not connected")
	f.reportConnected(2, viewerIndex, 2, false)
	f.advanceTime(0)
	require.NotNil(t, findCommand(f, viewerIndex, (*clusterpb.Command).GetHandOver))

	f.advanceTime(handOverReportTimeout)
	require.Zero(t, findCommand(f, viewerIndex, (*clusterpb.Command).GetTakeOver).MaxReplayAgeMs)
	require.Len(t, f.members[viewerIndex].transports, 1)
}

func TestSuccessorIsHeldAlthoughPredecessorHasNotReportedItsHandshake(t *testing.T) {
	f := newMoveFixture(false)
	f.members[viewerIndex].transports[0].hasKeys = false
	f.setAssignment(assignForwarders(1, 1, 2))
	f.openTransport(viewerIndex, 2, nil)
	require.True(t, findCommand(f, viewerIndex, (*clusterpb.Command).GetAdmit).IsHeld)
}

func TestViewerStopsWaitingForKeyframeAfterItsPublisherHasSwitched(t *testing.T) {
	f := newMoveFixture(true)
	f.setAssignment(assignForwarders(1, 1, 2))
	f.reportConnected(2, speakerIndex, 2, true)
	f.advanceTime(publisherSwitchTimeout - time.Millisecond)
	require.Empty(t, f.messages[viewerIndex])
	f.advanceTime(time.Millisecond)
	require.True(t, findCommand(f, viewerIndex, (*clusterpb.Command).GetHandOver).IsImmediate)
	require.NotNil(t, f.messages[viewerIndex][0].Adopt)
	require.Nil(t, findCommand(f, viewerIndex, (*clusterpb.Command).GetTakeOver), "the positions are still missing")
}

func TestThirdTransportFollowsTheOneThatHasSentLast(t *testing.T) {
	f := newMoveFixture(false)
	f.setAssignment(assignForwarders(1, 1, 2))
	f.openTransport(viewerIndex, 2, nil)
	f.reportConnected(2, viewerIndex, 2, false)
	f.advanceTime(0)
	report := &clusterpb.HandedOver{Transport: &clusterpb.TransportKey{MemberIndex: viewerIndex, TransportId: 1}}
	f.HandleEvent(f.now, 1, &clusterpb.Event{Kind: &clusterpb.Event_HandedOver{HandedOver: report}})
	f.openTransport(viewerIndex, 3, nil)
	f.reportConnected(2, viewerIndex, 3, false)
	f.advanceTime(0)
	require.EqualValues(t, 2, findCommand(f, viewerIndex, (*clusterpb.Command).GetHandOver).Transport.TransportId)
}

func TestPositionsAreIgnoredIfFailedSuccessorHasSentSince(t *testing.T) {
	f := newMoveFixture(true)
	report := &clusterpb.Event{Kind: &clusterpb.Event_HandedOver{HandedOver: &clusterpb.HandedOver{
		Transport: &clusterpb.TransportKey{MemberIndex: viewerIndex, TransportId: 1}, MaxReplayAgeMs: 9000,
	}}}
	for _, step := range []struct{ successor, expectedAgeMs uint64 }{{2, 9000}, {3, 0}} {
		f.setAssignment(assignForwarders(1, 1, step.successor))
		f.HandleEvent(f.now, 1, report)
		f.advanceTime(0)
		require.Equal(t, step.expectedAgeMs, findCommand(f, viewerIndex, (*clusterpb.Command).GetTakeOver).MaxReplayAgeMs)
		f.reportConnected(step.successor, viewerIndex, uint32(step.successor), true)
	}
}

func TestCancelledMoveLeavesTheTransportOnItsForwarder(t *testing.T) {
	f := newMoveFixture(true)
	f.refusalCode = signaling.CodeOverloaded
	f.setAssignment(assignForwarders(1, 1, 2))
	require.NotNil(t, findCommand(f, viewerIndex, (*clusterpb.Command).GetAdmit))
	f.refusalCode = ""
	f.setAssignment(assignForwarders(0, 1, 2))
	require.Nil(t, findCommand(f, viewerIndex, (*clusterpb.Command).GetAdmit))
	require.Empty(t, f.messages)

	f.setAssignment(assignForwarders(1, 1, 3))
	require.EqualValues(t, 2, findCommand(f, viewerIndex, (*clusterpb.Command).GetAdmit).Transport.TransportId)
}
