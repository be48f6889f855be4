package gateway_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"
	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/localcluster"
	"github.com/galewood-learning/galemeet/internal/pki"
)

// protocolClient is one participant of the meeting "room". Unlike the Go client, it sends only the fields that the test sets.
type protocolClient struct {
	t          *testing.T
	cluster    *testCluster
	join       signaling.Join
	connection *websocket.Conn
	requestID  uint64
}

func (c *testCluster) newProtocolClient(t *testing.T, participantID string, role signaling.Role) *protocolClient {
	var issued struct{ Token string }
	body := fmt.Sprintf(`{"meeting_id":"room","participant_id":%q,"role":%q}`, participantID, role)
	require.NoError(t, json.Unmarshal([]byte(c.callAPI(t, http.StatusOK, http.MethodPost, "/v1/tokens", body)), &issued))
	return &protocolClient{t: t, cluster: c, join: signaling.Join{Token: issued.Token, SessionID: "session"}}
}

// sendJoin repeats the join on new connections to the gateway with gatewayIndex, until its answer cannot be retried.
func (p *protocolClient) sendJoin(gatewayIndex int) *signaling.ServerMessage {
	ctx, cancel := context.WithTimeout(p.t.Context(), stepTimeout)
	defer cancel()
	options := &websocket.DialOptions{HTTPClient: p.cluster.httpClient, Subprotocols: []string{signaling.Subprotocol}}
	for {
		connection, _, err := websocket.Dial(ctx, p.cluster.GetGatewayURLs("")[gatewayIndex]+signaling.Path, options) //nolint:bodyclose // The connection owns the body.
		require.NoError(p.t, err)
		p.t.Cleanup(func() { _ = connection.CloseNow() })
		p.connection = connection
		p.join.ConnectionSequence++
		answer := p.sendRequest(signaling.ClientMessage{Join: &p.join})
		if answer.Error == nil || answer.Error.RetryAfterMs == 0 {
			return answer
		}
		time.Sleep(time.Duration(answer.Error.RetryAfterMs) * time.Millisecond)
	}
}

func (p *protocolClient) sendRequest(message signaling.ClientMessage) *signaling.ServerMessage {
	p.requestID++
	message.RequestID = p.requestID
	require.NoError(p.t, wsjson.Write(p.t.Context(), p.connection, message))
	return p.readAnswer()
}

func (p *protocolClient) readAnswer() *signaling.ServerMessage {
	return p.readUntil(func(message *signaling.ServerMessage) bool { return message.RequestID == p.requestID })
}

// readUntil returns the next message that matches or has an error.
func (p *protocolClient) readUntil(matches func(*signaling.ServerMessage) bool) *signaling.ServerMessage {
	ctx, cancel := context.WithTimeout(p.t.Context(), stepTimeout)
	defer cancel()
	for {
		message := &signaling.ServerMessage{}
		require.NoError(p.t, wsjson.Read(ctx, p.connection, message))
		if matches(message) || message.Error != nil {
			return message
		}
	}
}

const lessonGatewayCount = 3

func startLessonCluster(t *testing.T) *testCluster {
	return startCluster(t, localcluster.Options{
		Zones:     []localcluster.Zone{{Name: "north", ForwarderCount: 1, GatewayCount: lessonGatewayCount}},
		Configure: func(cluster *config.Cluster) { cluster.Lease.NodeDuration = 1500 * time.Millisecond },
	})
}

// addRoomLesson schedules a lesson of the meeting "room" with the JSON object policy.
func (c *testCluster) addRoomLesson(t *testing.T, startTime time.Time, policy string) (lessonID int64) {
	c.callAPI(t, http.StatusOK, http.MethodPut, "/v1/schedules/room", `{"start_time":"`+startTime.Format(time.RFC3339)+`","declared_size":5,"zone":"north","policy":`+policy+`}`)
	return startTime.Truncate(time.Second).UnixMilli()
}

func TestOpenLessonKeepsItsMembersThroughMoveAndNextStart(t *testing.T) {
	const policy = `{"open_without_teacher":true}`
	c := startLessonCluster(t)
	firstStartTime := time.Now().Add(-10 * time.Minute)
	firstID := c.addRoomLesson(t, firstStartTime, policy)
	teacher, student := c.newProtocolClient(t, "teacher", signaling.RoleTeacher), c.newProtocolClient(t, "student", signaling.RoleStudent)
	require.NotNil(t, teacher.sendJoin(0).Joined)
	require.NotNil(t, student.sendJoin(1).Joined)
	for _, message := range []signaling.ClientMessage{
		{Moderate: &signaling.Moderate{Action: signaling.ActionBan, ParticipantID: "banned"}}, {Chat: &signaling.Chat{Text: "exercise 4"}}, {Leave: &signaling.Empty{}},
	} {
		require.Nil(t, teacher.sendRequest(message).Error)
	}
	require.Contains(t, c.callAPI(t, http.StatusBadRequest, http.MethodDelete, "/v1/schedules/room?start_time="+firstStartTime.UTC().Format(time.RFC3339), ""), "PATCH")
	movedTime := time.Now().Add(-2 * time.Minute).Truncate(time.Second)
	c.callAPI(t, http.StatusOK, http.MethodPatch, fmt.Sprint("/v1/schedules/room/", firstID), `{"start_time":"`+movedTime.Format(time.RFC3339)+`"}`)
	require.Nil(t, student.readUntil(func(message *signaling.ServerMessage) bool {
		return message.Timetable != nil && message.Timetable.Lesson.StartUnixMs == movedTime.UnixMilli()
	}).Error)
	require.Equal(t, signaling.CodeBanned, c.newProtocolClient(t, "banned", signaling.RoleStudent).sendJoin(2).Error.Code)
	newcomer := c.newProtocolClient(t, "newcomer", signaling.RoleStudent)
	newcomer.join.ChatPosition = &signaling.ChatPosition{}
	require.Equal(t, firstID, newcomer.sendJoin(2).Joined.LessonID)
	require.Len(t, newcomer.readUntil(func(message *signaling.ServerMessage) bool { return message.Chat != nil }).Chat, 1)

	startTime := time.Now().Add(3 * time.Second)
	secondID := c.addRoomLesson(t, startTime, policy)
	require.Nil(t, student.readUntil(func(message *signaling.ServerMessage) bool {
		return message.Timetable != nil && message.Timetable.NextIsOpen
	}).Error)
	early := c.newProtocolClient(t, "early", signaling.RoleStudent)
	early.join.RequestedLessonID = 1
	require.Equal(t, secondID, early.sendJoin(1).Joined.LessonID, "a requested lesson that does not exist leads to the open one")
	time.Sleep(time.Until(startTime.Add(time.Second)))
	for _, member := range []*protocolClient{early, student} {
		require.Nil(t, member.sendRequest(signaling.ClientMessage{Chat: &signaling.Chat{Text: "present"}}).Error, "the start ended a connection")
	}
	early.join.Resume, early.join.RequestedLessonID, student.join.Resume = true, 0, true
	require.Equal(t, secondID, early.sendJoin(0).Joined.LessonID)
	require.Equal(t, firstID, student.sendJoin(0).Joined.LessonID)
}

func TestConsecutiveLessonsShareNothing(t *testing.T) {
	c := startLessonCluster(t)
	firstID := c.addRoomLesson(t, time.Now().Add(-5*time.Minute), "{}")
	teacher, student := c.newProtocolClient(t, "teacher", signaling.RoleTeacher), c.newProtocolClient(t, "student", signaling.RoleStudent)
	require.Equal(t, firstID, teacher.sendJoin(0).Joined.LessonID)
	require.Equal(t, firstID, student.sendJoin(1).Joined.LessonID)
	for _, moderate := range []signaling.Moderate{{Action: signaling.ActionBan, ParticipantID: "banned"}, {Action: signaling.ActionLock}} {
		require.Nil(t, teacher.sendRequest(signaling.ClientMessage{Moderate: &moderate}).Error)
	}

	require.Equal(t, signaling.CodeLocked, c.newProtocolClient(t, "newcomer", signaling.RoleStudent).sendJoin(2).Error.Code)
	secondID := c.addRoomLesson(t, time.Now().Add(time.Minute), "{}")
	teacher.join.Resume, student.join.Resume = true, true
	for !teacher.sendJoin(0).Timetable.NextIsOpen {
		time.Sleep(pollInterval)
	}
	banned := c.newProtocolClient(t, "banned", signaling.RoleStudent)
	for gatewayIndex := lessonGatewayCount - 1; gatewayIndex >= 0; gatewayIndex-- {
		answer := banned.sendJoin(gatewayIndex)
		require.NotNil(t, answer.Waiting, "%v", answer.Error)
		require.Equal(t, secondID, answer.Timetable.Lesson.ID)
	}
	require.Zero(t, teacher.sendJoin(0).Lobby.Count)
	nextTeacher := c.newProtocolClient(t, "next-teacher", signaling.RoleTeacher)
	require.Empty(t, nextTeacher.sendJoin(1).Bans.Participants)
	admission := banned.readAnswer()
	require.Equal(t, secondID, admission.Joined.LessonID)
	require.Zero(t, admission.Roster.Settings)
	require.Len(t, admission.Roster.Members, 2)

	nextTeacher.join.Resume = true
	for gatewayIndex := range lessonGatewayCount {
		require.Equal(t, firstID, student.sendJoin(gatewayIndex).Joined.LessonID, "a resume without lesson_id finds its session")
		require.Equal(t, secondID, nextTeacher.sendJoin(gatewayIndex).Joined.LessonID)
	}
	banned.join.SessionID, banned.join.RequestedLessonID = "second", firstID
	require.Equal(t, signaling.CodeBanned, banned.sendJoin(2).Error.Code)

	for _, controller := range c.SelectRole(pki.RoleGlobalController) {
		controller.Kill()
	}
	student.join.LessonID, nextTeacher.join.LessonID = firstID, secondID
	for gatewayIndex := range lessonGatewayCount {
		require.Equal(t, firstID, student.sendJoin(gatewayIndex).Joined.LessonID, "a cached route needs no global leader")
		require.Equal(t, secondID, nextTeacher.sendJoin(gatewayIndex).Joined.LessonID)
	}
}

func TestAddedScheduleAdoptsRunningLessonWhoseTeacherThenTakesNextClass(t *testing.T) {
	c := startLessonCluster(t)
	teacher := c.newProtocolClient(t, "teacher", signaling.RoleTeacher)
	lessonID := teacher.sendJoin(0).Joined.LessonID
	c.addRoomLesson(t, time.Now().Add(-5*time.Minute), `{"mute_all":true,"banned_ids":["banned"]}`)
	c.callAPI(t, http.StatusOK, http.MethodGet, fmt.Sprint("/v1/schedules/room/", lessonID), "")
	require.Nil(t, teacher.readUntil(func(message *signaling.ServerMessage) bool { return message.Bans != nil }).Error)
	for gatewayIndex := range lessonGatewayCount {
		answer := c.newProtocolClient(t, fmt.Sprint("student-", gatewayIndex), signaling.RoleStudent).sendJoin(gatewayIndex)
		require.Equal(t, lessonID, answer.Joined.LessonID)
		require.True(t, answer.Roster.Settings.MuteAll)
		require.Equal(t, signaling.CodeBanned, c.newProtocolClient(t, "banned", signaling.RoleStudent).sendJoin(gatewayIndex).Error.Code)
	}

	require.Nil(t, teacher.sendRequest(signaling.ClientMessage{Moderate: &signaling.Moderate{Action: signaling.ActionLock}}).Error)
	nextID := c.addRoomLesson(t, time.Now().Add(time.Minute), "{}")
	offer := teacher.readUntil(func(message *signaling.ServerMessage) bool {
		return message.Timetable != nil && message.Timetable.NextIsOpen
	})
	nextStudent := c.newProtocolClient(t, "next-student", signaling.RoleStudent)
	require.NotNil(t, nextStudent.sendJoin(1).Waiting)
	teacher.join.SessionID, teacher.join.RequestedLessonID = "second", offer.Timetable.Next.ID
	require.Equal(t, nextID, teacher.sendJoin(2).Joined.LessonID)
	require.Equal(t, nextID, nextStudent.readAnswer().Joined.LessonID)
}
