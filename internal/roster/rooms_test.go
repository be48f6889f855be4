package roster_test

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/roster"
)

func (w *writer) makeOpening(plan signaling.RoomPlan) *roster.Request {
	return w.makeRequest("teacher", roster.Request{Moderate: &signaling.Moderate{Action: signaling.ActionOpenRooms, Rooms: &plan}})
}

func (w *writer) makeRoomChange(participantID string, room uint8) *roster.Request {
	return w.makeRequest(participantID, roster.Request{Change: &signaling.Change{Room: &room}})
}

func listNumberedIDs(count int) (participantIDs []string) {
	for index := range count {
		participantIDs = append(participantIDs, strconv.Itoa(index))
	}
	return participantIDs
}

func TestRandomRoomsAreEvenAndHaveOnlyStudents(t *testing.T) {
	w := startClass(t)
	w.addMembers(signaling.RoleStudent, listNumberedIDs(10)...)
	w.requireCode("", w.makeOpening(signaling.RoomPlan{Count: 3, Random: true, Groups: [][]string{{}, {"a", "b"}}}))
	w.takeOver()
	sizes, members := map[uint8]int{}, w.getReplica().Members
	for _, member := range members {
		sizes[member.Room]++
		require.Equal(t, member.Role != signaling.RoleStudent, member.Room == signaling.MainRoom)
	}
	require.Equal(t, map[uint8]int{0: 2, 1: 4, 2: 4, 3: 4}, sizes)
	require.Equal(t, []uint8{2, 2}, []uint8{members["a"].Room, members["b"].Room})
}

func TestStudentChangesRoomOnlyIfPermittedAndKeepsRestrictions(t *testing.T) {
	w := startClass(t)
	w.requireCode(signaling.CodeInvalidRequest, w.makeRoomChange("teacher", 1))
	w.requireCode("", w.makeOpening(signaling.RoomPlan{Count: 2, Groups: [][]string{{"a"}}}))
	w.requireCode(signaling.CodeForbidden, w.makeRoomChange("a", 2))
	w.requireCode(signaling.CodeForbidden, w.makeRoomChange("a", signaling.MainRoom))
	w.leaveMeeting("a")
	w.requireCode("", w.makeRejoin("a", "second"))
	require.EqualValues(t, 1, w.FindParticipant("a").Room)

	w.requireCode("", w.makeOpening(signaling.RoomPlan{Count: 2, SelfSelect: true}))
	require.Zero(t, w.FindParticipant("a").Room)
	w.moderate(signaling.ActionMute, "b")
	w.requireCode(signaling.CodeInvalidRequest, w.makeRoomChange("b", 3))
	w.requireCode("", w.makeRoomChange("b", 2))
	w.requireCode(signaling.CodeForbidden, w.makeUnmute("b"))
	w.moderate(signaling.ActionEnd, "")
	require.Zero(t, w.GetRooms())
	require.Zero(t, w.FindParticipant("b").Room)
}

func TestRoomsHaveLimits(t *testing.T) {
	w := startClass(t)
	full := [][]string{listNumberedIDs(signaling.MaxRoomParticipantCount)}
	for _, plan := range []signaling.RoomPlan{
		{}, {Count: signaling.MaxRoomCount + 1}, {Count: 1, Groups: [][]string{{"a"}, {"b"}}}, {Count: 2, Groups: [][]string{{"a"}, {"a"}}}, {Count: 1, Groups: full, Random: true},
	} {
		w.requireCode(signaling.CodeInvalidRequest, w.makeOpening(plan))
		require.Zero(t, w.GetRooms())
	}
	w.requireCode("", w.makeOpening(signaling.RoomPlan{Count: 1, Groups: full, SelfSelect: true}))
	w.takeOver()
	w.requireCode(signaling.CodeInvalidRequest, w.makeRoomChange("a", 1))
	w.moderate(signaling.ActionMoveToRoom, "0")
	w.requireCode("", w.makeRoomChange("a", 1))
}

func TestChatPrecedesMovesOfItsCommit(t *testing.T) {
	w := startClass(t)
	w.requireCode("", w.makeOpening(signaling.RoomPlan{Count: 1, Groups: [][]string{{"a", "b"}}}))
	require.Nil(t, w.Submit(0, w.makeModeration(signaling.ActionCloseRooms, "")))
	require.Nil(t, w.Submit(0, w.makeRequest("a", roster.Request{Chat: &signaling.Chat{Text: "group"}})))
	w.commitPending()
	batches, _ := w.ListChat(0)
	require.Equal(t, w.FindParticipant("b").Version, batches[0].Version)
	require.True(t, w.FindParticipant("b").CanRead(batches[0], &batches[0].Messages[0]))
	require.False(t, w.FindParticipant("viewer").CanRead(batches[0], &batches[0].Messages[0]))
}

func TestRecorderGetsNeitherRoomsNorPrivateMessages(t *testing.T) {
	w := startClass(t)
	w.moderate(signaling.ActionStartRecording, "")
	w.addMembers(signaling.RoleRecorder, signaling.RecorderID)
	w.requireCode("", w.makeOpening(signaling.RoomPlan{Count: 1, Random: true, SelfSelect: true}))
	w.requireCode(signaling.CodeForbidden, w.makeRoomChange(signaling.RecorderID, 1))
	w.requireCode(signaling.CodeForbidden, w.makeRequest("teacher", roster.Request{Chat: &signaling.Chat{Text: "refused", To: signaling.RecorderID}}))
	w.requireCode("", w.makeRequest("teacher", roster.Request{Chat: &signaling.Chat{Text: "private", To: "viewer"}}))
	w.requireCode("", w.makeRequest("a", roster.Request{Chat: &signaling.Chat{Text: "group"}}))
	require.Zero(t, w.FindRecorder().Room)
	batches, _ := w.ListChat(0)
	require.Len(t, batches, 2)
	for _, batch := range batches {
		require.False(t, w.FindRecorder().CanRead(batch, &batch.Messages[0]))
	}
}
