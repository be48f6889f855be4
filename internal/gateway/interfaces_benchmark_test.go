package gateway_test

import (
	"crypto/rand"
	"encoding/json"
	"flag"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/client"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/database/databasetest"
	"github.com/galewood-learning/galemeet/internal/localcluster"
	"github.com/galewood-learning/galemeet/internal/pki"
)

var (
	interfaceScale = flag.Int("interfaces.scale", 1, "multiple of the usual sizes in BenchmarkInterfaces")
	usesPostgreSQL = flag.Bool("interfaces.postgresql", false, "keep the history of BenchmarkInterfaces in PostgreSQL instead of SQLite")
)

// timedMeetingID has the lesson of an interfaceTimer, and 5,000 earlier audit records per unit of scale.
const timedMeetingID = "school-1.class-1"

// interfaceTimer is a filled cluster.
type interfaceTimer struct {
	*testCluster
	b          *testing.B
	scale      int
	platform   *testPlatform
	issueToken func(auth.Claims) string
}

// BenchmarkInterfaces prints the duration of each API call, platform call and command on real processes. journal/interface-timing.md has the sizes.
//
//	go test ./internal/gateway -run '^$' -bench Interfaces -benchtime 1x -interfaces.scale 10
func BenchmarkInterfaces(b *testing.B) {
	receiver := &webhookReceiver{isDown: true}
	timer := &interfaceTimer{b: b, scale: *interfaceScale, testCluster: startCluster(b, localcluster.Options{
		Zones: []localcluster.Zone{{Name: "north", ForwarderCount: 3, GatewayCount: 2}}, PlainHTTP: true, DeferredShardCount: 2, SpareControllerCount: 1,
		Configure: func(cluster *config.Cluster) {
			cluster.Recording.Directory, cluster.Lease.OutageDuration = "recordings", 10*time.Second
			cluster.Gateway.WebhookURL, cluster.Gateway.WebhookSecretFile = receiver.startServer(b)
			if *usesPostgreSQL {
				cluster.History = databasetest.StartPostgreSQL(b, "shared_buffers=1GB").GetCluster().History
			}
		},
	})}
	timer.issueToken, timer.platform = timer.newTokenIssuer(b), timer.startPlatform(b, "school-1")
	timer.fillHistory()
	timer.timeSchedules()
	timer.timeBigBlueButton()
	timer.timeTokens()
	timer.timeLesson()
	timer.timeHistory()
	timer.timeRecordings()
	timer.timeFleet()
	if !*usesPostgreSQL {
		timer.timeImport()
	}
}

// measure prints the median and the maximum of callCount calls, and the size of the last result.
func (t *interfaceTimer) measure(name string, callCount int, call func(index int) string) {
	durations, byteCount := make([]time.Duration, callCount), 0
	for index := range durations {
		startTime := time.Now()
		byteCount = len(call(index))
		durations[index] = time.Since(startTime)
	}
	t.printDurations(name, durations, byteCount)
}

func (*interfaceTimer) printDurations(name string, durations []time.Duration, byteCount int) {
	slices.Sort(durations)
	callCount := len(durations)
	fmt.Printf("%9.1f ms, at most %9.1f ms, %9d bytes: %s\n", durations[callCount/2].Seconds()*1000, durations[callCount-1].Seconds()*1000, byteCount, name)
}

func (t *interfaceTimer) sendRequest(request, body string) string {
	method, path, _ := strings.Cut(request, " ")
	return t.callAPI(t.b, http.StatusOK, method, path, body)
}

// measureRequests repeats each request, which is a method, a path and optionally a body, separated by spaces.
func (t *interfaceTimer) measureRequests(requests ...string) {
	for _, request := range requests {
		target, body, _ := strings.Cut(strings.Replace(request, " {", "\n{", 1), "\n")
		t.measure(fmt.Sprintf("%.120s", request), 5, func(int) string { return t.sendRequest(target, body) })
	}
}

func (t *interfaceTimer) measureCommands(callCount int, commands ...string) {
	for _, command := range commands {
		t.measure("galemeet "+command, callCount, func(int) string { return t.runCommand(t.b, strings.Fields(command)...) })
	}
}

func joinFormatted(count int, separator string, format func(index int) string) string {
	parts := make([]string, count)
	for index := range parts {
		parts[index] = format(index)
	}
	return strings.Join(parts, separator)
}

// fillHistory inserts the rows of 10 schools per unit of scale. Each has 20 classes of 30, with 30 past lessons a day apart.
func (t *interfaceTimer) fillHistory() {
	t.sendRequest("GET /v1/audit", "")
	cluster, err := config.Load(t.ConfigPath)
	require.NoError(t.b, err)
	history, classCount, nowMs := databasetest.Open(t.b, cluster), 200*t.scale, time.Now().UnixMilli()
	expansions := strings.NewReplacer(
		"$MEETING", fmt.Sprintf("'school-' || (n %% %d / 20) || '.class-' || (n %% 20)", classCount),
		"$LESSON", fmt.Sprintf("%d - (n / %d %% 30 + 1) * 86400000", nowMs, classCount),
		"$STUDENT", fmt.Sprintf("'s' || (n %% %d) || '-' || (n / %d)", classCount, 30*classCount),
		"$NOW", fmt.Sprint(nowMs),
	)
	const auditValues = "n + 1, %[2]d, n, $LESSON, $LESSON, $NOW, %[1]s, %[1]s, 'moderated', 'mute', $STUDENT, 'A Student', 'student', 'teacher', ''"
	for _, fill := range []struct {
		table    string
		rowCount int
		values   string
	}{
		{"lessons", 30 * classCount, "$MEETING, $LESSON, $LESSON, $LESSON + 2700000, $NOW"},
		{"ended_sessions", 900 * classCount, "$LESSON, $LESSON + n / 10000, $LESSON + 2700000, 0, $MEETING, $STUDENT, 'A Student', 'student', 'left'"},
		{"audit_events", 300 * classCount, fmt.Sprintf(auditValues, "$MEETING", 0)},
		{"audit_events", 5000 * t.scale, fmt.Sprintf(auditValues, "'"+timedMeetingID+"'", 1)},
		{"recordings", 30 * classCount, "CAST(1000000000000000 + n AS text) || '00000000', $MEETING, $LESSON, $LESSON, 'ready', $NOW, 2700000, 400000000, 0, 'x.index', 1, '{}'"},
		{"recording_participants", 30 * classCount, "CAST(1000000000000000 + n AS text) || '00000000', 'teacher-' || (n % 200)"},
		{"webhook_events", 180 * classCount, `n - 100000000, $NOW, $NOW, n, 'id' || n, $STUDENT, '', '{"padding":"` + strings.Repeat("x", 250) + `"}'`},
	} {
		_, err := history.ExecuteStatement(t.b.Context(), fmt.Sprintf(
			"WITH RECURSIVE numbers(n) AS (SELECT CAST(0 AS bigint) UNION ALL SELECT n + 1 FROM numbers WHERE n + 1 < %d) INSERT INTO %s SELECT %s FROM numbers",
			fill.rowCount, fill.table, expansions.Replace(fill.values)))
		require.NoError(t.b, err, fill.table)
	}
	if *usesPostgreSQL {
		_, err = history.ExecuteStatement(t.b.Context(), "ANALYZE")
		require.NoError(t.b, err)
	}
}

func (t *interfaceTimer) timeSchedules() {
	firstStart, classCount := time.Now().Add(48*time.Hour).Truncate(time.Hour), 200*t.scale
	formatStart := func(dayIndex int) string { return firstStart.AddDate(0, 0, dayIndex).UTC().Format(time.RFC3339) }
	t.measure("POST /v1/schedules with 1,000", classCount/10, func(batchIndex int) string {
		return t.sendRequest("POST /v1/schedules", `{"schedules":[`+joinFormatted(1000, ",", func(index int) string {
			classIndex := 10*batchIndex + index/100
			return fmt.Sprintf(`{"meeting_id":"school-%d.class-%d","title":"Fractions","start_time":%q,"declared_size":30,"zone":"north"}`, classIndex/20, 20+classIndex%20, formatStart(index%100))
		})+"]}")
	})
	lessonPath := fmt.Sprint("/v1/schedules/school-1.class-21/", firstStart.UnixMilli())
	t.measureRequests("GET /v1/schedules", "GET /v1/schedules?limit=100", "GET /v1/schedules?meeting_prefix=school-1", "GET /v1/schedules?from="+formatStart(50)+"&to="+formatStart(51),
		"GET /v1/schedules/school-1.class-21", "GET "+lessonPath, "PATCH "+lessonPath+` {"title":"Decimals"}`,
		fmt.Sprintf(`PUT /v1/schedules/school-1.class-21 {"start_time":%q,"declared_size":30,"zone":"north"}`, formatStart(200)))
	t.measure("DELETE /v1/schedules/MEETING/LESSON", 5, func(index int) string {
		return t.sendRequest(fmt.Sprint("DELETE /v1/schedules/school-1.class-22/", firstStart.AddDate(0, 0, index).UnixMilli()), "")
	})
	t.measure("DELETE /v1/schedules/MEETING", 5, func(index int) string {
		return t.sendRequest(fmt.Sprint("DELETE /v1/schedules/school-2.class-2", index), "")
	})
	t.measureCommands(3, "meeting schedules", "meeting schedules --meeting-prefix school-1", "meeting schedule extra --size 30 --zone north --start "+formatStart(1), "meeting unschedule extra")
}

func (t *interfaceTimer) measurePlatformCalls(calls ...string) {
	for _, call := range calls {
		name, query, _ := strings.Cut(call, " ")
		t.measure(fmt.Sprintf("BigBlueButton %.80s", call), 5, func(int) string { return t.callPlatform(name, query) })
	}
}

func (t *interfaceTimer) callPlatform(name, query string) string {
	body := fetchBody(t.b, t.httpClient, t.platform.signURL(0, name, query), nil)
	require.True(t.b, strings.Contains(body, "SUCCESS") || pageTokenPattern.MatchString(body), "%s: %.300s", name, body)
	return body
}

// timeBigBlueButton leaves 20 lessons of 3 members running per unit of scale.
func (t *interfaceTimer) timeBigBlueButton() {
	lessonCount := 20 * t.scale
	t.measure("BigBlueButton create", lessonCount+5, func(index int) string {
		return t.callPlatform("create", fmt.Sprint("meta_bbb-meeting-size-hint=3&meetingID=", index))
	})
	runConcurrently(3*lessonCount+30*t.scale, func(index int) {
		token := extractPageToken(t.b, t.callPlatform("join", fmt.Sprint("role=VIEWER&meetingID=", max(index-30*t.scale, 0)/3)))
		joinWithSocket(t.b, t.GetGatewayURLs("")[index%2], token)
	})
	t.measurePlatformCalls("join role=VIEWER&meetingID=0", "isMeetingRunning meetingID=0", "getMeetingInfo meetingID=0", "getMeetings")
	t.measure("BigBlueButton end", 5, func(index int) string { return t.callPlatform("end", fmt.Sprint("meetingID=", lessonCount+index)) })
	t.measure("LTI login and launch, with the platform's signature", 5, func(int) string {
		return extractPageToken(t.b, t.platform.fetchLaunchPage(t.b, t.platform.key.Load(), nil))
	})
	t.measure("galemeet school register", 10*t.scale, func(index int) string {
		return t.runCommand(t.b, "school", "register", fmt.Sprint("other-", index), "--link", "https://meet.example", "--zone", "north")
	})
	t.measureCommands(3, "school list", "school rotate other-1", "school revoke other-1 --all")
}

func (t *interfaceTimer) timeTokens() {
	classSize, listPath := 30*t.scale, filepath.Join(t.b.TempDir(), "class.csv")
	t.measure("PUT /v1/meetings/MEETING/revocations/TOKEN", 200*t.scale, func(index int) string {
		return t.sendRequest(fmt.Sprintf("PUT /v1/meetings/revoked/revocations/%016x", index), "")
	})
	t.measureRequests(`POST /v1/tokens {"meeting_id":"m","participant_id":"p"}`, `POST /v1/tokens {"meeting_id":"m","participant_id":"p","role":"teacher"}`,
		`POST /v1/meetings/m/tokens {"participants":[`+joinFormatted(classSize, ",", func(index int) string { return fmt.Sprintf(`{"participant_id":"s%d"}`, index) })+"]}")
	require.NoError(t.b, os.WriteFile(listPath, []byte("participant_id\n"+joinFormatted(classSize, "\n", func(index int) string { return fmt.Sprint("s", index) })), 0o600))
	t.measureCommands(3, "meeting tokens m "+listPath, "token --meeting m --participant p --role teacher", "token revoke 0123456789abcdef", "connection-test-link https://meet.example")
}

// timeLesson has a teacher and 30 students per unit of scale, who start in the lobby.
func (t *interfaceTimer) timeLesson() {
	const path = "/v1/meetings/" + timedMeetingID
	students := make([]*client.Client, 30*t.scale)
	teacherToken := t.issueToken(auth.Claims{MeetingID: timedMeetingID, ParticipantID: "teacher", Role: signaling.RoleTeacher, DeclaredSize: uint32(len(students))})
	teacher, lessonID := joinWithSocket(t.b, t.GetGatewayURLs("")[0], teacherToken)
	moderate := func(body string) string { return t.sendRequest("POST "+path+"/moderation", body) }
	var description struct {
		Lobby json.RawMessage `json:"lobby"`
		Poll  signaling.Poll  `json:"poll"`
	}
	describeLesson := func() string {
		body := t.sendRequest("GET "+path, "")
		require.NoError(t.b, json.Unmarshal([]byte(body), &description))
		return body
	}
	moderate(`{"action":"enable_lobby"}`)
	joined := make(chan error, len(students))
	for index := range students {
		go func() {
			token := t.issueToken(auth.Claims{MeetingID: timedMeetingID, ParticipantID: fmt.Sprint("student-", index), Name: "A Student", Role: signaling.RoleStudent})
			student, err := client.Join(t.b.Context(), client.Config{GatewayURLs: t.GetGatewayURLs("")[index%2:], Token: token, DisableMedia: true, JoinTimeout: stepTimeout}, nil)
			students[index] = student
			for joined <- err; err == nil; _, err = student.ReadEvent(t.b.Context()) {
			}
		}()
	}
	require.Eventually(t.b, func() bool {
		return strings.Count(describeLesson(), `"student-`) >= min(len(students), signaling.MaxListedLobbyCount)
	}, stepTimeout, pollInterval)
	t.measure("GET /v1/meetings/MEETING with a lobby", 5, func(int) string { return describeLesson() })
	t.measure("admit_all until all have joined", 1, func(int) string {
		moderate(`{"action":"admit_all"}`)
		for range students {
			require.NoError(t.b, <-joined)
		}
		return ""
	})
	for _, student := range students {
		t.b.Cleanup(student.Close)
	}
	t.measure("open_poll, all votes and close_poll", 5*t.scale, func(int) string {
		moderate(`{"action":"open_poll","poll":{"question":"Which?","options":["a","b","c"]}}`)
		describeLesson()
		runConcurrently(len(students), func(index int) {
			require.NoError(t.b, students[index].Vote(t.b.Context(), signaling.Vote{PollID: description.Poll.ID, Option: index % 3}))
		})
		return moderate(`{"action":"close_poll"}`)
	})
	t.measure("open_rooms and close_rooms", 5, func(int) string {
		moderate(fmt.Sprintf(`{"action":"open_rooms","rooms":{"count":%d,"random":true}}`, 6*t.scale))
		return moderate(`{"action":"close_rooms"}`)
	})
	const caption = `{"text":"A half is the same as two quarters, and as four eighths.","speaker_id":"teacher"}`
	runConcurrently(500*t.scale, func(int) { t.sendRequest("POST "+path+"/captions", caption) })
	require.NoError(t.b, teacher.Write(t.b.Context(), websocket.MessageText, []byte(`{"quality":{"periods":[{"age_ms":1000,"duration_ms":1000,"downlink_loss_permille":200}]}}`)))
	query := fmt.Sprint("?lesson_id=", lessonID)
	t.measureRequests("POST "+path+"/captions "+caption, "POST "+path+`/chat {"text":"Page 12"}`, "POST "+path+`/moderation {"action":"mute_all"}`, "GET "+path, "GET "+path+"/participants/teacher", "GET /v1/meetings",
		"GET "+path+"/polls"+query, "GET "+path+"/polls.csv"+query, "GET "+path+"/captions.vtt"+query, "GET "+path+"/quality"+query,
		"GET "+path+"/attendance"+query, "GET "+path+"/attendance.csv", "GET "+path+"/audit?limit=100", "GET "+path+"/audit")
	teacherCaller := *t.testCluster
	teacherCaller.apiToken = teacherToken
	t.measure("GET /lesson-attendance.csv", 5, func(int) string {
		return teacherCaller.callAPI(t.b, http.StatusOK, http.MethodGet, "/lesson-attendance.csv"+query, "")
	})
	t.measureCommands(3, "meeting list", "meeting show "+timedMeetingID, "meeting attendance "+timedMeetingID, "meeting audit "+timedMeetingID, "quality "+timedMeetingID)
	t.measure("end", 1, func(int) string { return moderate(`{"action":"end"}`) })
}

func (t *interfaceTimer) timeHistory() {
	date := time.Now().UTC().AddDate(0, 0, -7).Format(time.DateOnly)
	day := "from=" + date + "&to=" + date
	t.measureRequests("GET /v1/attendance?participant_id=s21-1", "GET /v1/attendance?meeting_prefix=school-1&"+day, "GET /v1/attendance?"+day, "GET /v1/attendance.csv?meeting_prefix=school-1",
		"GET /v1/attendance?limit=1000", "GET /v1/attendance/lessons?meeting_prefix=school-1", "GET /v1/attendance/lessons?limit=100&"+day, "GET /v1/attendance/lessons?participant_id=s21-1",
		"GET /v1/audit", "GET /v1/webhook/backlog", "GET /v1/webhook/rejected", "POST /v1/webhook/resend {}")
	t.measureCommands(3, "attendance sessions --meeting-prefix school-1", "attendance lessons --meeting-prefix school-1", "audit", "history retention", "webhook export", "prune --keep 90d")
	t.measure("galemeet history erase", 3, func(index int) string { return t.runCommand(t.b, "history", "erase", fmt.Sprint("s22-", index)) })
	t.measureCommands(1, "webhook replay --since "+time.Now().Add(-time.Minute).Format(time.RFC3339))
}

func (t *interfaceTimer) timeRecordings() {
	formatPath := func(index int) string { return fmt.Sprintf("/v1/recordings/1%015d%08d", index, 0) }
	t.measureRequests("GET /v1/recordings?limit=100", "GET /v1/recordings?meeting_prefix=school-1", "GET /v1/recordings?meeting_id="+timedMeetingID, "GET /v1/recordings?limit=100&participant_id=teacher-1",
		"GET /v1/recordings?limit=100&from="+time.Now().UTC().AddDate(0, 0, -1).Format(time.DateOnly),
		"GET "+formatPath(1), "PATCH "+formatPath(1)+` {"metadata":{"title":"Fractions"}}`, "POST "+formatPath(1)+"/links {}")
	t.measure("DELETE /v1/recordings/RECORDING", 5, func(index int) string { return t.sendRequest("DELETE "+formatPath(index), "") })
	recordings := t.platform.requireSuccess(t.b, "getRecordings", "").Recordings
	selector := "recordID=" + recordings[0].RecordID
	t.measurePlatformCalls("getRecordings", "getRecordings meetingID=class-1", "getRecordings "+selector, "publishRecordings publish=true&"+selector, "updateRecordings meta_name=x&"+selector,
		"getRecordings recordID="+joinFormatted(10*t.scale, ",", func(index int) string { return recordings[index].RecordID }))
	t.measure("BigBlueButton deleteRecordings", 5, func(index int) string {
		return t.callPlatform("deleteRecordings", "recordID="+recordings[index].RecordID)
	})
	t.measureCommands(3, "recording list --meeting-prefix school-1", "recording share "+filepath.Base(formatPath(9))+" --link https://meet.example")
}

func (t *interfaceTimer) timeFleet() {
	backupPath, running := filepath.Join(t.b.TempDir(), "backup"), t.Select(func(process *localcluster.Process) bool { return process.GetPID() != 0 })
	t.measureRequests("GET /v1/status", "GET /v1/provider-groups")
	t.measureCommands(3, "status", "status --nodes", "cluster show")
	t.measureCommands(1, "backup "+backupPath)
	unsharded, unshardedPath := *t.Config, filepath.Join(filepath.Dir(t.ConfigPath), "unsharded.yaml")
	unsharded.Shards = nil
	require.NoError(t.b, unsharded.Write(unshardedPath))
	t.measure("galemeet restore", 1, func(int) string {
		localcluster.KillAll(t.Processes)
		target := t.SelectRole(pki.RoleGlobalController)[0]
		output, err := exec.CommandContext(t.b.Context(), t.binary, "restore", backupPath, "--name", target.Name, "--data-directory", target.DataDirectory,
			"--keep-api-tokens", "--config", unshardedPath).CombinedOutput()
		require.NoError(t.b, err, "%s", output)
		return ""
	})
	joinNewMeeting := func() {
		joinWithSocket(t.b, t.GetGatewayURLs("")[0], t.issueToken(auth.Claims{MeetingID: rand.Text(), ParticipantID: "student", Role: signaling.RoleStudent, DeclaredSize: 1}))
	}
	t.measure("start after the restore, until every node is ready", 1, func(int) string {
		startAndWait(t.b, running...)
		return ""
	})
	t.measure("the first join after that, with a lease.outage_duration of 10 s", 1, func(int) string {
		joinNewMeeting()
		return ""
	})
	for shardCount := 1; shardCount <= 2; shardCount++ {
		t.measure(fmt.Sprint("galemeet shard add, shard ", shardCount), 1, func(int) string {
			added, longestJoin := make(chan error, 1), time.Duration(0)
			go func() { added <- t.AddShards(t.b.Context(), shardCount) }()
			for ; len(added) == 0; time.Sleep(100 * time.Millisecond) {
				startTime := time.Now()
				joinNewMeeting()
				longestJoin = max(longestJoin, time.Since(startTime))
			}
			require.NoError(t.b, <-added)
			t.printDurations("the longest join during the following", []time.Duration{longestJoin}, 0)
			return ""
		})
	}
	t.measureRequests("GET /v1/schedules?limit=100", "GET /v1/schedules?meeting_prefix=school-1", "GET /v1/status")
	t.measure("galemeet cluster apply, moving a global controller", 1, func(int) string {
		output, err := t.ChangeTopology(t.b.Context(), func(edit *localcluster.TopologyEdit) {
			edit.MoveGlobalController(edit.GlobalControllers[2].Name, "north")
		})
		require.NoError(t.b, err)
		return output
	})
}

func (t *interfaceTimer) timeImport() {
	embeddedPath := filepath.Join(filepath.Dir(t.ConfigPath), "history", "history.db")
	localcluster.KillAll(t.SelectRole(pki.RoleGateway))
	external := *t.Config
	external.History = databasetest.StartPostgreSQL(t.b, "shared_buffers=1GB").GetCluster().History
	t.ConfigPath = filepath.Join(filepath.Dir(t.ConfigPath), "external.yaml")
	require.NoError(t.b, external.Write(t.ConfigPath))
	t.measure("galemeet history import", 1, func(int) string { return t.runCommand(t.b, "history", "import", embeddedPath) })
}
