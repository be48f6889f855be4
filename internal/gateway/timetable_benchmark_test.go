package gateway_test

import (
	"encoding/json"
	"flag"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/gateway/admin"
	"github.com/galewood-learning/galemeet/internal/localcluster"
)

var schoolCount = flag.Int("timetable.schools", 120, "schools of BenchmarkTimetable, with 1,000 lessons each")

func encodeJSON(t testing.TB, name string, value any) string {
	encoded, err := json.Marshal(map[string]any{name: value})
	require.NoError(t, err)
	return string(encoded)
}

// listSchoolWeek returns 8 lessons on each of 5 days for 25 classes.
func listSchoolWeek(schoolIndex int, firstStartTime time.Time) (schedules []admin.Schedule) {
	for index := range 1000 {
		startTime := firstStartTime.Add(time.Duration(index%8+index/8%5*24) * time.Hour)
		schedules = append(schedules, admin.Schedule{
			MeetingID: fmt.Sprintf("school-%d.class-%d", schoolIndex, index/40), Title: fmt.Sprint("Mathematics, unit ", index), StartTime: startTime,
			EndTime: startTime.Add(45 * time.Minute), DeclaredSize: 25, Zone: "north", Policy: signaling.LessonPolicy{Settings: signaling.Settings{Lobby: true}},
		})
	}
	return schedules
}

// BenchmarkTimetable imports a week's lessons. It times each call, with its own TLS handshake, each command, and the failover of the global leader.
//
//	go test ./internal/gateway -run '^$' -bench Timetable -benchtime 5x -timeout 30m -timetable.schools 1200
func BenchmarkTimetable(b *testing.B) {
	c := startCluster(b, localcluster.Options{
		Zones:     []localcluster.Zone{{Name: "north", ForwarderCount: 1, GatewayCount: 1}},
		Configure: func(cluster *config.Cluster) { cluster.Lease.NodeDuration = 1500 * time.Millisecond },
	})
	startTime, importStartTime := time.Now().Add(24*time.Hour).UTC().Truncate(time.Hour), time.Now()
	for schoolIndex := range *schoolCount {
		c.callAPI(b, http.StatusOK, http.MethodPost, "/v1/schedules", encodeJSON(b, "schedules", listSchoolWeek(schoolIndex, startTime)))
	}
	importDuration := time.Since(importStartTime)
	b.Run("import", func(b *testing.B) { b.ReportMetric(float64(importDuration), "ns/op") })

	benchmarkCall := func(name, method, path, body string, arguments ...string) {
		b.Run(name+"/API", func(b *testing.B) {
			for b.Loop() {
				c.callAPI(b, http.StatusOK, method, path, body)
			}
		})
		if len(arguments) > 0 {
			b.Run(name+"/command", func(b *testing.B) {
				for b.Loop() {
					c.runCommand(b, append([]string{"meeting"}, arguments...)...)
				}
			})
		}
	}
	const meetingID = "school-0.class-0"
	lessonID := fmt.Sprint(startTime.UnixMilli())
	lessonPath, from, to := "/v1/schedules/"+meetingID+"/"+lessonID, startTime.Add(47*time.Hour).Format(time.RFC3339), startTime.Add(49*time.Hour).Format(time.RFC3339)
	benchmarkCall("replace_1000", http.MethodPost, "/v1/schedules", encodeJSON(b, "schedules", listSchoolWeek(0, startTime)))
	benchmarkCall("add", http.MethodPut, "/v1/schedules/art", `{"start_time":"`+from+`","declared_size":9,"zone":"north"}`, "schedule", "art", "--start", from, "--size", "9", "--zone", "north")
	benchmarkCall("get", http.MethodGet, lessonPath, "", "schedules", meetingID, "--lesson", lessonID)
	benchmarkCall("move", http.MethodPatch, lessonPath, `{"start_time":"`+from+`"}`, "schedule", meetingID, "--lesson", lessonID, "--start", from)
	benchmarkCall("list_meeting", http.MethodGet, "/v1/schedules/"+meetingID, "", "schedules", meetingID)
	benchmarkCall("list_school", http.MethodGet, "/v1/schedules?meeting_prefix=school-0", "", "schedules", "--meeting-prefix", "school-0")
	benchmarkCall("list_period", http.MethodGet, "/v1/schedules?from="+from+"&to="+to, "", "schedules", "--from", from, "--to", to)
	benchmarkCall("delete", http.MethodDelete, lessonPath, "", "unschedule", meetingID, "--lesson", lessonID)
	for _, memberCount := range []int{30, 300, 3000} {
		participants, classList, classPath := make([]admin.Participant, memberCount), []byte("participant_id,name\n"), filepath.Join(b.TempDir(), "class.csv")
		for index := range participants {
			participants[index] = admin.Participant{ID: fmt.Sprint("s", index), Name: "Student"}
			classList = fmt.Appendf(classList, "s%d,Student\n", index)
		}
		require.NoError(b, os.WriteFile(classPath, classList, 0o600))
		benchmarkCall(fmt.Sprint("tokens_", memberCount), http.MethodPost, "/v1/meetings/art/tokens", encodeJSON(b, "participants", participants), "tokens", "art", classPath)
	}
	b.Run("failover", c.benchmarkLeaderFailover)
}

// benchmarkLeaderFailover reports the longest times from a kill to an answer, and from a restart to readiness.
func (c *testCluster) benchmarkLeaderFailover(b *testing.B) {
	var maxFailoverTime, maxRestartTime time.Duration
	for b.Loop() {
		var leader *localcluster.Process
		require.Eventually(b, func() bool { leader = c.FindGlobalLeader(); return leader != nil }, stepTimeout, pollInterval)
		usage, killTime := leader.ReadUsage(), time.Now()
		leader.Kill()
		c.callAPI(b, http.StatusOK, http.MethodGet, "/v1/schedules?limit=1", "")
		restartTime := time.Now()
		require.NoError(b, leader.Start())
		require.NoError(b, leader.WaitUntilReady(b.Context()))
		maxFailoverTime, maxRestartTime = max(maxFailoverTime, restartTime.Sub(killTime)), max(maxRestartTime, time.Since(restartTime))
		b.Logf("failover %v, restart %v, leader's usage %+v", restartTime.Sub(killTime), time.Since(restartTime), usage)
	}
	b.ReportMetric(maxFailoverTime.Seconds(), "max-failover-s")
	b.ReportMetric(maxRestartTime.Seconds(), "max-restart-s")
}
