package gateway_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/gateway/admin"
	"github.com/galewood-learning/galemeet/internal/localcluster"
	"github.com/galewood-learning/galemeet/internal/pki"
)

func startPlainCluster(t testing.TB) (*testCluster, func(auth.Claims) string) {
	c := startCluster(t, localcluster.Options{Zones: []localcluster.Zone{{Name: "north", ForwarderCount: 2, GatewayCount: 2}}, PlainHTTP: true})
	return c, c.newTokenIssuer(t)
}

func (c *testCluster) newTokenIssuer(t testing.TB) func(auth.Claims) string {
	keyring, err := auth.LoadClusterKeyring(c.SecretsDirectory)
	require.NoError(t, err)
	return func(claims auth.Claims) string {
		claims.ExpiresAt = time.Now().Add(time.Hour)
		token, err := keyring.IssueToken(claims)
		require.NoError(t, err)
		return token
	}
}

// joinWithSocket discards the messages that follow the join's answer.
func joinWithSocket(t testing.TB, gatewayURL, token string) (socket *websocket.Conn, lessonID int64) {
	socket, _, err := websocket.Dial(t.Context(), gatewayURL+signaling.Path, &websocket.DialOptions{Subprotocols: []string{signaling.Subprotocol}}) //nolint:bodyclose // Dial closes it.
	require.NoError(t, err)
	for message := (signaling.ServerMessage{Error: &signaling.Error{RetryAfterMs: 1}}); lessonID == 0; {
		if message.Error != nil {
			require.NotZero(t, message.Error.RetryAfterMs, message.Error)
			time.Sleep(time.Duration(message.Error.RetryAfterMs) * time.Millisecond)
			require.NoError(t, socket.Write(t.Context(), websocket.MessageText, fmt.Appendf(nil, `{"request_id":1,"join":{"token":%q,"session_id":"s","connection_sequence":1}}`, token)))
		}
		_, payload, err := socket.Read(t.Context())
		require.NoError(t, err)
		message = signaling.ServerMessage{}
		if require.NoError(t, json.Unmarshal(payload, &message)); message.Joined != nil {
			lessonID = message.Joined.LessonID
		}
	}
	go func() {
		for err := error(nil); err == nil; _, _, err = socket.Read(t.Context()) {
		}
	}()
	return socket, lessonID
}

func TestQualityAndTeacherAttendanceRespectTokens(t *testing.T) {
	c, issueToken := startPlainCluster(t)
	callWithToken := func(token string, expectedStatus int, path string) string {
		caller := *c
		caller.apiToken = token
		return caller.callAPI(t, expectedStatus, http.MethodGet, path, "")
	}
	teacher := auth.Claims{MeetingID: "north.math", ParticipantID: "teacher", Role: signaling.RoleTeacher}
	teacherToken, studentToken := issueToken(teacher), issueToken(auth.Claims{MeetingID: "north.math", ParticipantID: "student", Role: signaling.RoleStudent})
	joinWithSocket(t, c.GetGatewayURLs("")[0], teacherToken)
	socket, lessonID := joinWithSocket(t, c.GetGatewayURLs("")[1], studentToken)
	require.NoError(t, socket.Write(t.Context(), websocket.MessageText, []byte(`{"quality":{"periods":[{"age_ms":9000,"duration_ms":4000000000,"downlink_loss_permille":5000}]}}`)))

	attendancePath := fmt.Sprint("/lesson-attendance.csv?lesson_id=", lessonID)
	require.Regexp(t, `^.*\nteacher,.*\nstudent,.*\n$`, callWithToken(teacherToken, http.StatusOK, attendancePath))
	callWithToken(teacherToken, http.StatusForbidden, "/lesson-attendance.csv")
	callWithToken(teacherToken, http.StatusForbidden, attendancePath+"0")
	callWithToken(studentToken, http.StatusForbidden, attendancePath)
	callWithToken(c.apiToken, http.StatusUnauthorized, attendancePath)
	for _, changeClaims := range []func(*auth.Claims){
		func(claims *auth.Claims) { claims.ParticipantID = "absent-teacher" },
		func(claims *auth.Claims) { claims.ParticipantID = "student" },
		func(claims *auth.Claims) { claims.Role = signaling.RoleStudent },
		func(claims *auth.Claims) { claims.MeetingID = "north.art" },
		func(claims *auth.Claims) { claims.LessonID = lessonID + 1 },
	} {
		claims := teacher
		changeClaims(&claims)
		callWithToken(issueToken(claims), http.StatusForbidden, attendancePath)
	}

	qualityPath := fmt.Sprint("/v1/meetings/north.math/quality?lesson_id=", lessonID)
	readQuality := func() (result admin.LessonQuality) {
		require.NoError(t, json.Unmarshal([]byte(callWithToken(c.apiToken, http.StatusOK, qualityPath)), &result))
		return result
	}
	require.Eventually(t, func() bool { return readQuality().CauseCount == 1 }, stepTimeout, pollInterval)
	require.Contains(t, c.runCommand(t, "quality", "north.math"), "The downlink of student (student) lost 100% of the packets.")
	require.JSONEq(t, callWithToken(c.apiToken, http.StatusOK, qualityPath), c.runCommand(t, "quality", "north.math", "--json"))
	require.Contains(t, callWithToken(c.apiToken, http.StatusOK, qualityPath+"&participant_id=absent"), `"sessions":[]`)
	callWithToken(c.apiToken, http.StatusNotFound, qualityPath+"0")
	callWithToken(c.apiToken, http.StatusBadRequest, "/v1/meetings/north.math/quality")
	callWithToken(teacherToken, http.StatusUnauthorized, qualityPath)
	callWithToken(strings.TrimSpace(c.runCommand(t, "token", "--api", "portal", "--scope", "read", "--meeting-prefix", "south")), http.StatusForbidden, qualityPath)
	callWithToken(strings.TrimSpace(c.runCommand(t, "token", "--api", "portal", "--scope", "fleet")), http.StatusForbidden, qualityPath)
	c.runCommand(t, "history", "erase", "student")
	require.Zero(t, readQuality().CauseCount)
}

// BenchmarkQualityReports compares the gateways' CPU time for a report with that for an idle member's second,
// on real processes and WebSockets without TLS. Half of the members are connected to their meeting's owner.
//
//	go test ./internal/gateway -run '^$' -bench QualityReports -benchtime 3x
func BenchmarkQualityReports(b *testing.B) {
	const memberCount, classSize, phaseSeconds = 3000, 25, 5
	report := []byte(`{"quality":{"periods":[{"age_ms":1000,"duration_ms":1000,"watched_index":1,"received_height":720,"sent_height":180,"round_trip_ms":41,"downlink_loss_permille":2}]}}`)
	c, issueToken := startPlainCluster(b)
	sockets := make([]*websocket.Conn, memberCount)
	for index := range sockets {
		token := issueToken(auth.Claims{MeetingID: fmt.Sprint("class-", index/classSize), ParticipantID: fmt.Sprint("student-", index), Role: signaling.RoleStudent})
		sockets[index], _ = joinWithSocket(b, c.GetGatewayURLs("")[index%2], token)
	}
	measurePhase := func(senders []*websocket.Conn) time.Duration {
		cpuTime, startTime := sumUsage(c.Cluster)[pki.RoleGateway].CPUTime, time.Now()
		for index := range phaseSeconds * len(senders) {
			time.Sleep(time.Until(startTime.Add(time.Duration(index) * time.Second / memberCount)))
			require.NoError(b, senders[index%memberCount].Write(b.Context(), websocket.MessageText, report))
		}
		time.Sleep(time.Until(startTime.Add(phaseSeconds * time.Second)))
		return sumUsage(c.Cluster)[pki.RoleGateway].CPUTime - cpuTime
	}
	measurePhase(sockets)
	var idleTime, reportingTime time.Duration
	for b.Loop() {
		reportingTime += measurePhase(sockets)
		idleTime += measurePhase(nil)
	}
	memberSeconds := float64(b.N * memberCount * phaseSeconds)
	b.ReportMetric(float64(idleTime.Microseconds())/memberSeconds, "µs/idle-second")
	b.ReportMetric(float64((reportingTime-idleTime).Microseconds())/memberSeconds, "µs/report")
}
