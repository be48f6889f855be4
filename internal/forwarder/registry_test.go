package forwarder

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/budget"
)

const (
	runningClass  = clusterpb.AdmissionClass_ADMISSION_CLASS_RUNNING_MEETING
	rehomingClass = clusterpb.AdmissionClass_ADMISSION_CLASS_REHOMING
)

func requireRefusal(t *testing.T, answer *clusterpb.Event, code signaling.ErrorCode, cause string) {
	t.Helper()
	require.Equal(t, string(code), answer.GetRefusal().GetCode())
	require.Contains(t, answer.GetRefusal().GetMessage(), cause)
}

func TestStaleCommandsAreRefusedAlsoAfterClose(t *testing.T) {
	f := startTestForwarder(t, 1, 1, 0)
	requireRefusal(t, f.reserve(1, runningClass), signaling.CodeUnavailable, "not been synchronized")
	syncAll([]*testForwarder{f})
	for _, stale := range []epochs{{assignment: 9, owner: 10}, {assignment: 10, owner: 9}} {
		f.epochs = stale
		requireRefusal(t, f.reserve(1, runningClass), signaling.CodeUnavailable, "has seen 10 and 10")
		requireRefusal(t, f.executeClose(), signaling.CodeUnavailable, "has seen 10 and 10")
	}
	f.epochs = epochs{assignment: 11, owner: 10}
	require.Nil(t, f.executeClose().GetRefusal())
	f.epochs = epochs{assignment: 10, owner: 10}
	requireRefusal(t, f.executeSync(&clusterpb.SyncMeeting{}), signaling.CodeUnavailable, "has seen 11 and 10")

	f.epochs, f.node.Incarnation = epochs{assignment: 11, owner: 10}, 2
	requireRefusal(t, f.executeSync(&clusterpb.SyncMeeting{}), signaling.CodeUnavailable, "incarnation 2")
}

func TestBufferedCommandOfAnAbandonedStreamIsNotApplied(t *testing.T) {
	f := startTestForwarder(t, 1, 1, 0)
	syncAll([]*testForwarder{f})
	command := &clusterpb.Command{
		MeetingId: testMeetingID, Epoch: 10, OwnerEpoch: 10, ForwarderIncarnation: 1, Kind: &clusterpb.Command_CloseMeeting{},
	}
	olderStream := newEventQueue(f.queue.streamNumber - 1)
	require.False(t, f.registry.executeCommand(command, olderStream))
	require.Equal(t, 1, f.registry.countMeetings())

	command.OwnerEpoch++
	require.True(t, f.registry.executeCommand(command, olderStream), "a new owner may have opened its stream earlier")
	require.Zero(t, f.registry.countMeetings())
}

func TestFailoverReserveIsLeftToRehoming(t *testing.T) {
	f := startTestForwarder(t, 1, 1, 14_000)
	syncAll([]*testForwarder{f})
	for memberIndex := range uint32(9) {
		require.NotNil(t, f.reserve(1+memberIndex, runningClass).GetAdmitted())
	}
	require.NotNil(t, f.reserve(9, runningClass).GetAdmitted(), "a repeated admission costs nothing")
	refused := f.reserve(10, runningClass)
	requireRefusal(t, refused, signaling.CodeOverloaded, "of 13300 kbps")
	require.Positive(t, refused.GetRefusal().RetryAfterMs)
	for memberIndex := range uint32(42) {
		require.NotNil(t, f.reserve(10+memberIndex, rehomingClass).GetAdmitted())
	}
	requireRefusal(t, f.reserve(100, rehomingClass), signaling.CodeOverloaded, "base egress would be 12064 of 11900 kbps")
	require.Nil(t, f.executeClose().GetRefusal())
	require.Zero(t, f.registry.budget.GetCommitted())
}

func TestLargerLayoutIsRefusedUntilItFits(t *testing.T) {
	f := startTestForwarder(t, 1, 1, 3000)
	syncAll([]*testForwarder{f})
	require.NotNil(t, f.reserve(1, runningClass).GetAdmitted())
	key, tiles := &clusterpb.TransportKey{MemberIndex: 2, TransportId: 1}, []*clusterpb.Tile{makeTile(0, 3, 2), makeTile(1, 4, 0)}
	require.NotNil(t, f.executeAdmit(&clusterpb.Admit{
		Transport: key, SlotLayers: []uint32{1}, Tiles: tiles,
		Parameters: &clusterpb.TransportParameters{RemoteFingerprint: make([]byte, 32), VideoSlotCount: 2},
	}).GetAdmitted())
	getLayoutState := func() *clusterpb.LayoutState {
		return f.findLastEvent(func(event *clusterpb.Event) bool { return event.GetLayoutState() != nil }).GetLayoutState()
	}
	require.True(t, getLayoutState().IsRefused)
	require.EqualValues(t, 1372+618, f.registry.budget.GetCommitted().Full.Kbps)

	f.execute(&clusterpb.Command{Kind: &clusterpb.Command_Release{Release: &clusterpb.TransportKey{MemberIndex: 1}}})
	f.registry.collectLoad(time.Now())
	require.False(t, getLayoutState().IsRefused)
	require.EqualValues(t, 1542, f.registry.budget.GetCommitted().Full.Kbps)
}

func TestReducedLayoutKeepsBaseLayersBeforeHigherOnes(t *testing.T) {
	tiles := []*clusterpb.Tile{makeTile(0, 1, 2), makeTile(1, 2, 2), makeTile(2, 3, 2), makeTile(3, 4, 0)}
	require.Equal(t, []uint32{2, 1, 0}, listTileLayers(reduceTiles(tiles, budget.ComputeViewerCost([]uint32{0, 1, 2}))))
}

func TestAdmissionsWithoutDurableMemberAreReleased(t *testing.T) {
	f := startTestForwarder(t, 1, 1, 0)
	syncAll([]*testForwarder{f})
	for memberIndex := range uint32(3) {
		f.reserve(1+memberIndex, runningClass)
	}
	f.executeCommit(&clusterpb.TransportKey{MemberIndex: 1})
	f.executeCommit(&clusterpb.TransportKey{MemberIndex: 2})
	synced := f.executeSync(&clusterpb.SyncMeeting{Roster: &clusterpb.RosterIndexes{MemberIndexes: []uint32{3, 1}}}).GetMeetingSynced()
	require.Len(t, synced.Transports, 1)
	require.Equal(t, uint32(1), synced.Transports[0].MemberIndex)

	f.reserve(4, runningClass)
	require.Equal(t, uint32(2), f.registry.collectLoad(time.Now()).Meetings[0].MemberCount)
	require.Equal(t, uint32(1), f.registry.collectLoad(time.Now().Add(2 * commitTimeout)).Meetings[0].MemberCount)
}

func TestInvalidAdmissionNamesItsCause(t *testing.T) {
	f := startTestForwarder(t, 1, 1, 0)
	syncAll([]*testForwarder{f})
	for cause, modify := range map[string]func(*clusterpb.Admit){
		"member_index":       func(a *clusterpb.Admit) { a.Transport = nil },
		"slot_layers":        func(a *clusterpb.Admit) { a.SlotLayers = []uint32{3} },
		"remote_fingerprint": func(a *clusterpb.Admit) { a.Parameters.RemoteFingerprint = nil },
		"extension ID":       func(a *clusterpb.Admit) { a.Parameters.AudioLevelExtensionId = 15 },
		"33 video":           func(a *clusterpb.Admit) { a.Parameters.VideoSlotCount = 33 },
		"repeated kind":      func(a *clusterpb.Admit) { a.Parameters.UplinkStreams = []*clusterpb.UplinkStream{{}, {}} },
		"has slot 2":         func(a *clusterpb.Admit) { a.Tiles = []*clusterpb.Tile{makeTile(2, 1, 0)} },
		"max_layer 3":        func(a *clusterpb.Admit) { a.Tiles = []*clusterpb.Tile{makeTile(0, 1, 3)} },
		"audio source":       func(a *clusterpb.Admit) { a.Tiles = []*clusterpb.Tile{{SourceId: 4}} },
		"repeats":            func(a *clusterpb.Admit) { a.Tiles = []*clusterpb.Tile{makeTile(0, 1, 0), makeTile(1, 1, 0)} },
	} {
		admit := &clusterpb.Admit{
			Transport:  &clusterpb.TransportKey{MemberIndex: 2, TransportId: 1},
			Parameters: &clusterpb.TransportParameters{RemoteFingerprint: make([]byte, 32), VideoSlotCount: 2},
		}
		modify(admit)
		requireRefusal(t, f.executeAdmit(admit), signaling.CodeInvalidRequest, cause)
	}
}
