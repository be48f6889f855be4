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
	ctx, cancel := context.WithTimeout(p.t.Context(), stepTimeout)
	defer cancel()
	for {
		message := &signaling.ServerMessage{}
		require.NoError(p.t, wsjson.Read(ctx, p.connection, message))
		if message.RequestID == p.requestID || message.Error != nil {
			return message
		}
	}
}

func TestConsecutiveLessonsShareNothing(t *testing.T) {
	const gatewayCount = 3
	c := startCluster(t, localcluster.Options{
		Zones:     []localcluster.Zone{{Name: "north", ForwarderCount: 1, GatewayCount: gatewayCount}},
		Configure: func(cluster *config.Cluster) { cluster.Lease.NodeDuration = 1500 * time.Millisecond },
	})
	addLesson := func(startTime time.Time) (lessonID int64) {
		c.callAPI(t, http.StatusOK, http.MethodPut, "/v1/schedules/room", `{"start_time":"`+startTime.Format(time.RFC3339)+`","declared_size":5,"zone":"north"}`)
		return startTime.Truncate(time.Second).UnixMilli()
	}
	firstID := addLesson(time.Now().Add(-5 * time.Minute))
	teacher, student := c.newProtocolClient(t, "teacher", signaling.RoleTeacher), c.newProtocolClient(t, "student", signaling.RoleStudent)
	require.Equal(t, firstID, teacher.sendJoin(0).Joined.LessonID)
	require.Equal(t, firstID, student.sendJoin(1).Joined.LessonID)
	for _, moderate := range []signaling.Moderate{{Action: signaling.ActionBan, ParticipantID: "banned"}, {Action: signaling.ActionLock}} {
		require.Nil(t, teacher.sendRequest(signaling.ClientMessage{Moderate: &moderate}).Error)
	}

	secondID := addLesson(time.Now().Add(time.Minute))
	teacher.join.Resume, student.join.Resume = true, true
	for !teacher.sendJoin(0).Timetable.NextIsOpen {
		time.Sleep(pollInterval)
	}
	banned := c.newProtocolClient(t, "banned", signaling.RoleStudent)
	for gatewayIndex := gatewayCount - 1; gatewayIndex >= 0; gatewayIndex-- {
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
	for gatewayIndex := range gatewayCount {
		require.Equal(t, firstID, student.sendJoin(gatewayIndex).Joined.LessonID, "a resume without lesson_id finds its session")
		require.Equal(t, secondID, nextTeacher.sendJoin(gatewayIndex).Joined.LessonID)
	}
	banned.join.SessionID, banned.join.RequestedLessonID = "second", firstID
	require.Equal(t, signaling.CodeBanned, banned.sendJoin(2).Error.Code)

	for _, controller := range c.SelectRole(pki.RoleGlobalController) {
		controller.Kill()
	}
	student.join.LessonID, nextTeacher.join.LessonID = firstID, secondID
	for gatewayIndex := range gatewayCount {
		require.Equal(t, firstID, student.sendJoin(gatewayIndex).Joined.LessonID, "a cached route needs no global leader")
		require.Equal(t, secondID, nextTeacher.sendJoin(gatewayIndex).Joined.LessonID)
	}
}
