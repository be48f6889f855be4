package client_test

import (
	"encoding/base64"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"
	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/client"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/pki"
)

// The cluster has one forwarder, so all meetings share it.
func TestEnforceTokensIsolationAndLimits(t *testing.T) {
	cluster := startTestCluster(t, 1)
	t.Run("RefuseInvalidTokens", cluster.testRefuseInvalidTokens)
	t.Run("EnforceRoleOfToken", cluster.testEnforceRoleOfToken)
	t.Run("TakeIdentityOnlyFromToken", cluster.testTakeIdentityOnlyFromToken)
	t.Run("DeliverNoMediaOfAnotherMeeting", cluster.testDeliverNoMediaOfAnotherMeeting)
	t.Run("RefuseBeyondLimits", cluster.testRefuseBeyondLimits)
	t.Run("RevokeTokensBySecondRotation", cluster.testRevokeTokensBySecondRotation)
}

func (c testCluster) testRefuseInvalidTokens(t *testing.T) {
	token := c.issueToken(t, "biology", signaling.RoleStudent, time.Hour)
	replaceClaim := func(old, replacement string) string {
		parts := strings.Split(token, ".")
		claims, err := base64.RawURLEncoding.DecodeString(parts[1])
		require.NoError(t, err)
		require.Contains(t, string(claims), old)
		parts[1] = base64.RawURLEncoding.EncodeToString([]byte(strings.Replace(string(claims), old, replacement, 1)))
		return strings.Join(parts, ".")
	}
	apiToken, err := c.keyring.IssueAPIToken(auth.Caller{ID: "portal"}, time.Now().Add(time.Hour))
	require.NoError(t, err)
	for _, invalidToken := range []string{
		"invalid", apiToken, replaceClaim(`"role":"student"`, `"role":"teacher"`), replaceClaim(`"meeting":"biology"`, `"meeting":"physics"`),
	} {
		requireErrorCode(t, signaling.CodeInvalidToken, c.attemptJoin(t, invalidToken))
	}
	requireErrorCode(t, signaling.CodeTokenExpired, c.attemptJoin(t, c.issueToken(t, "biology", signaling.RoleStudent, -time.Hour)))
	require.NoError(t, c.attemptJoin(t, token))
}

func (c testCluster) testEnforceRoleOfToken(t *testing.T) {
	viewer := c.joinMeeting(t, "roles", signaling.RoleViewer, client.Config{DisableMedia: true})
	ctx := createStepContext(t)
	for _, change := range []signaling.Change{{Microphone: new(true)}, {Camera: new(true)}, {Screen: new(true)}} {
		requireErrorCode(t, signaling.CodeForbidden, viewer.Change(ctx, change))
	}
	requireErrorCode(t, signaling.CodeForbidden, viewer.Moderate(ctx, signaling.Moderate{Action: signaling.ActionAllowToSpeak, ParticipantID: "viewer"}))
}

func (c testCluster) testTakeIdentityOnlyFromToken(t *testing.T) {
	teacher := c.joinMeeting(t, "identity", signaling.RoleTeacher, client.Config{DisableMedia: true})
	const identityFields = `"participant_id": "teacher", "role": "teacher", "name": "Teacher"`
	student := c.dialGateway(t)
	require.Nil(t, student.sendRequest(`"join": {"token": %q, "session_id": "s", %s}`, c.issueToken(t, "identity", signaling.RoleStudent, time.Hour), identityFields))
	require.Nil(t, student.sendRequest(`"change": {"hand": true, %s}`, identityFields))
	require.Nil(t, student.sendRequest(`"chat": {"text": "The class is over", %s}`, identityFields))
	teacher.waitUntil(t, "the hand and the chat arrive", func() bool {
		members := teacher.GetRoster().Members
		return len(teacher.chat) == 1 && len(members) == 2 && members[1].HandOrder > 0
	})
	members := teacher.GetRoster().Members
	require.Zero(t, members[0].HandOrder)
	require.Equal(t, signaling.RoleStudent, members[1].Role)
	require.Equal(t, "student", teacher.chat[0].ParticipantID)
	require.Empty(t, teacher.chat[0].Name)
}

// Both meetings have the same participant IDs, member indexes and source IDs. Only one teacher sends packets.
func (c testCluster) testDeliverNoMediaOfAnotherMeeting(t *testing.T) {
	sources := signaling.MemberState{Camera: true, Microphone: true}
	var teachers, students []*testMember
	for _, meetingID := range []string{"sending", "silent"} {
		teacher := c.joinMeeting(t, meetingID, signaling.RoleTeacher, client.Config{Senders: sources, State: sources})
		student := c.joinMeeting(t, meetingID, signaling.RoleStudent, client.Config{SlotLayers: []uint32{0}, AudioSlotCount: 1})
		teachers, students = append(teachers, teacher), append(students, student)
		require.Equal(t, teachers[0].GetMemberIndex(), teacher.GetMemberIndex())
		require.NoError(t, student.Subscribe([]client.Subscription{{SourceID: signaling.MakeSourceID(teacher.GetMemberIndex(), signaling.SourceCamera)}}))
		student.waitUntil(t, "the transport is connected", func() bool { return student.servers.forwarder != "" })
	}
	teachers[0].startPublishing(t)
	for range 3 {
		students[0].waitForMedia(t, 1)
	}
	students[1].mutex.Lock()
	receivedCount := students[1].pictureCount + students[1].audioCount
	students[1].mutex.Unlock()
	require.Zero(t, receivedCount)

	// The subscription was effective: it delivers the own meeting's media.
	teachers[1].startPublishing(t)
	students[1].waitForMedia(t, 1)
}

func (c testCluster) testRefuseBeyondLimits(t *testing.T) {
	token := c.issueToken(t, "limits", signaling.RoleStudent, time.Hour)
	require.Equal(t, signaling.CodeInvalidRequest, c.dialGateway(t).sendRequest(`"chat": {"text": "before a join"}`).Code)
	const joinFormat = `"join": {"token": %q, "session_id": "s", "slot_layers": [0%s]}`
	require.Equal(t, signaling.CodeInvalidRequest, c.dialGateway(t).sendRequest(joinFormat, token, strings.Repeat(",0", signaling.MaxVideoSlotCount)).Code)

	student := c.dialGateway(t)
	require.Nil(t, student.sendRequest(joinFormat, token, strings.Repeat(",0", signaling.MaxVideoSlotCount-1)))
	require.Equal(t, signaling.CodeInvalidRequest, student.sendRequest(`"chat": {"text": %q}`, strings.Repeat("a", signaling.MaxChatBytes+1)).Code)
	var refusal *signaling.Error
	for requestCount := 0; refusal == nil && requestCount < 100; requestCount++ {
		refusal = student.sendRequest(`"chat": {"text": "again"}`)
	}
	require.NotNil(t, refusal)
	require.Equal(t, signaling.CodeRateLimited, refusal.Code)
	require.Positive(t, refusal.RetryAfterMs)

	ctx := createStepContext(t)
	err := student.socket.Write(ctx, websocket.MessageText, []byte(strings.Repeat(" ", signaling.MaxClientMessageBytes+1)))
	for err == nil {
		_, _, err = student.socket.Read(ctx)
	}
	require.Equal(t, websocket.StatusMessageTooBig, websocket.CloseStatus(err), err)
}

func (c testCluster) testRevokeTokensBySecondRotation(t *testing.T) {
	token := c.issueToken(t, "rotation", signaling.RoleStudent, time.Hour)
	teacher := c.joinMeeting(t, "rotation", signaling.RoleTeacher, client.Config{DisableMedia: true})
	require.NoError(t, pki.RotateTokenKeys(c.SecretsDirectory, true))
	require.NoError(t, c.attemptJoin(t, token))
	require.NoError(t, pki.RotateTokenKeys(c.SecretsDirectory, true))
	var err error
	for deadline := time.Now().Add(stepTimeout); err == nil && time.Now().Before(deadline); time.Sleep(500 * time.Millisecond) {
		err = c.attemptJoin(t, token)
	}
	requireErrorCode(t, signaling.CodeInvalidToken, err)
	require.NoError(t, teacher.SendChat(createStepContext(t), "an open connection continues"))
	requireErrorCode(t, signaling.CodeInvalidRequest, teacher.SendChat(createStepContext(t), "M\xfcller"))
}

// attemptJoin returns the outcome of a join, and closes the session.
func (c testCluster) attemptJoin(t *testing.T, token string) error {
	session, err := client.Join(createStepContext(t), client.Config{GatewayURLs: c.GetGatewayURLs(""), Token: token, DisableMedia: true}, newHTTPClient())
	if err == nil {
		session.Close()
	}
	return err
}

func newHTTPClient() *http.Client {
	return &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
}

// rawConnection sends requests that the client would reject.
type rawConnection struct {
	t             *testing.T
	socket        *websocket.Conn
	lastRequestID uint64
}

func (c testCluster) dialGateway(t *testing.T) *rawConnection {
	options := &websocket.DialOptions{Subprotocols: []string{signaling.Subprotocol}, HTTPClient: newHTTPClient()}
	socket, _, err := websocket.Dial(createStepContext(t), c.GetGatewayURLs("")[0]+signaling.Path, options) //nolint:bodyclose // Dial closes it.
	require.NoError(t, err)
	t.Cleanup(func() { _ = socket.CloseNow() })
	return &rawConnection{t: t, socket: socket}
}

// sendRequest sends the formatted JSON fields with a request ID, and returns the error of the reply.
func (r *rawConnection) sendRequest(format string, arguments ...any) *signaling.Error {
	ctx := createStepContext(r.t)
	r.lastRequestID++
	request := fmt.Sprintf(`{"request_id": %d, %s}`, r.lastRequestID, fmt.Sprintf(format, arguments...))
	for {
		require.NoError(r.t, r.socket.Write(ctx, websocket.MessageText, []byte(request)))
		var reply signaling.ServerMessage
		for reply.RequestID != r.lastRequestID && reply.Error == nil {
			reply = signaling.ServerMessage{}
			require.NoError(r.t, wsjson.Read(ctx, r.socket, &reply))
		}
		// A loaded machine can delay a commit beyond the gateway's timeout.
		if reply.Error == nil || reply.Error.Code != signaling.CodeUnavailable && reply.Error.Code != signaling.CodeOutcomeUnknown {
			return reply.Error
		}
	}
}
