package recorder

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/events/eventdb"
	"github.com/galewood-learning/galemeet/internal/pki"
)

// stallingConnection delivers nothing while stall is locked.
type stallingConnection struct {
	net.Conn
	stall *sync.RWMutex
}

func (c stallingConnection) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	c.stall.RLock()
	defer c.stall.RUnlock()
	return byteCount, err
}

func TestMemberIsNotRecordedWhileTheNoticeCannotReachIt(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, 2)
	c.startTeacher("north.math")
	var stall sync.RWMutex
	c.signalingClient = &http.Client{Transport: &http.Transport{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := (&net.Dialer{}).DialContext(ctx, network, address)
		return stallingConnection{connection, &stall}, err
	}}}
	c.startPublisher("north.math", signaling.RoleStudent, signaling.SourceScreen)
	stall.Lock()
	endStall := sync.OnceFunc(stall.Unlock)
	defer endStall()
	c.waitForResponse("POST", "/v1/meetings/north.math/moderation", `{"action":"start_recording","scope":"everyone"}`, "roster_version")
	c.waitForNewStoredFrame(signaling.SourceCamera)
	// A frame that is in transit can be overtaken by the confirmation. The stall has lasted for more than a segment.
	noticeUnixUs := time.Now().Add(-time.Second).UnixMicro()
	endStall()
	c.waitForNewStoredFrame(signaling.SourceScreen)
	isPermitted := func(label frameLabel) bool {
		return label.role != signaling.RoleStudent || label.sendUnixUs >= noticeUnixUs
	}
	require.Empty(t, slices.DeleteFunc(c.listStoredFrames(), isPermitted), "frames from before the notice at %d", noticeUnixUs)
}

func TestTokenCheckDescribesTheRosterOfTheTokensLesson(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, 2)
	addLesson := func(timeUntilStart time.Duration, policy string) int64 {
		var stored struct {
			LessonID int64 `json:"lesson_id"`
		}
		schedule := fmt.Sprintf(`{"start_time":%q,"declared_size":2,"zone":"north","policy":%s}`, time.Now().Add(timeUntilStart).Format(time.RFC3339), policy)
		require.NoError(t, json.Unmarshal([]byte(c.waitForResponse("PUT", "/v1/schedules/north.math", schedule, "lesson_id")), &stored))
		return stored.LessonID
	}
	requireCheck := func(lessonID int64, expected signaling.TokenCheck) {
		token, err := c.keyring.IssueToken(auth.Claims{ParticipantID: "a", MeetingID: "north.math", LessonID: lessonID, Role: signaling.RoleStudent, ExpiresAt: time.Now().Add(time.Hour)})
		require.NoError(t, err)
		var check signaling.TokenCheck
		require.NoError(t, json.Unmarshal([]byte(c.sendRequest("north", "POST", "/check-token", token)), &check))
		expected.CanRecord, expected.GatewayURLs = true, check.GatewayURLs
		require.Equal(t, expected, check, "lesson %d", lessonID)
	}
	runningID := addLesson(-time.Hour, `{"record":"teachers"}`)
	c.startTeacher("north.math")
	c.waitForResponse("GET", "/v1/meetings/north.math", "", `"status":"running"`)
	openID, laterID := addLesson(0, `{"record":"everyone"}`), addLesson(time.Hour, `{"recording_disabled":true}`)
	requireCheck(runningID, signaling.TokenCheck{Record: signaling.ScopeTeachers})
	requireCheck(openID, signaling.TokenCheck{Record: signaling.ScopeEveryone})
	requireCheck(laterID, signaling.TokenCheck{})
	c.waitUntil("a token without a lesson leads to the open one", func() bool {
		token, err := c.keyring.IssueToken(auth.Claims{ParticipantID: "a", MeetingID: "north.math", Role: signaling.RoleStudent, ExpiresAt: time.Now().Add(time.Hour)})
		return err == nil && strings.Contains(c.sendRequest("north", "POST", "/check-token", token), `"record":"everyone"}`)
	})

	c.applyAction("north.math", signaling.ActionPauseRecording, "roster_version")
	requireCheck(runningID, signaling.TokenCheck{Record: signaling.ScopeTeachers, RecordPaused: true})
	c.applyAction("north.math", signaling.ActionStopRecording, "roster_version")
	requireCheck(runningID, signaling.TokenCheck{})

	for _, controller := range c.SelectRole(pki.RoleGlobalController) {
		require.NoError(t, controller.Pause())
		defer func() { require.NoError(t, controller.Resume()) }()
	}
	requireCheck(runningID, signaling.TokenCheck{Record: signaling.ScopeEveryone, RecordUnknown: true})
}

func TestStartRightAfterRecordingDisabledIsRefused(t *testing.T) {
	t.Parallel()
	const lessonCount = 10
	c := startTestCluster(t, 1, lessonCount)
	for index := range lessonCount {
		meetingID := fmt.Sprint("north.math-", index)
		var stored struct {
			LessonID int64 `json:"lesson_id"`
		}
		schedule := fmt.Sprintf(`{"start_time":%q,"declared_size":2,"zone":"north"}`, time.Now().Format(time.RFC3339))
		require.NoError(t, json.Unmarshal([]byte(c.waitForResponse("PUT", "/v1/schedules/"+meetingID, schedule, "lesson_id")), &stored))
		teacher := c.joinMember(meetingID, "teacher", signaling.RoleTeacher)
		c.waitForResponse("PATCH", fmt.Sprint("/v1/schedules/", meetingID, "/", stored.LessonID), `{"policy":{"recording_disabled":true}}`, "lesson_id")
		err := teacher.Moderate(t.Context(), signaling.Moderate{Action: signaling.ActionStartRecording})
		require.ErrorContains(t, err, "turned off")
	}
}

func TestRecordingDisabledStopsARunningRecording(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, 1)
	var stored struct {
		LessonID int64 `json:"lesson_id"`
	}
	schedule := fmt.Sprintf(`{"start_time":%q,"declared_size":2,"zone":"north"}`, time.Now().Format(time.RFC3339))
	require.NoError(t, json.Unmarshal([]byte(c.waitForResponse("PUT", "/v1/schedules/north.math", schedule, "lesson_id")), &stored))
	c.startTeacher("north.math")
	c.applyAction("north.math", signaling.ActionStartRecording, "roster_version")
	c.waitForNewStoredFrame(signaling.SourceMicrophone)
	c.waitForResponse("PATCH", fmt.Sprint("/v1/schedules/north.math/", stored.LessonID), `{"policy":{"recording_disabled":true}}`, "lesson_id")
	require.Empty(t, c.readRecordedLesson(c.waitForRecordings(1, eventdb.RecordingReady)[0]).listViolations())
}
