package gateway_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/client"
	"github.com/galewood-learning/galemeet/internal/auth"
)

// BenchmarkVotes lets an assembly vote at the same instant, on real processes, and checks the export. Polls are alternately named and anonymous.
//
//	go test ./internal/gateway -run '^$' -bench Votes -benchtime 6x
func BenchmarkVotes(b *testing.B) {
	const voterCount, concurrentJoinCount = 3000, 50
	c, issueToken := startPlainCluster(b)
	voters := make([]*client.Client, voterCount)
	runForEachVoter := func(limit int, run func(index int) error) {
		var group errgroup.Group
		group.SetLimit(limit)
		for index := range voters {
			group.Go(func() error { return run(index) })
		}
		require.NoError(b, group.Wait())
	}
	runForEachVoter(concurrentJoinCount, func(index int) (err error) {
		token := issueToken(auth.Claims{MeetingID: "assembly", ParticipantID: fmt.Sprint("student-", index), Name: "Student's Name", Role: signaling.RoleViewer, DeclaredSize: voterCount})
		if voters[index], err = client.Join(b.Context(), client.Config{GatewayURLs: c.GetGatewayURLs("")[index%2:], Token: token, DisableMedia: true}, nil); err == nil {
			b.Cleanup(voters[index].Close)
		}
		return err
	})
	var pollCount int
	var longestVoting, longestExport time.Duration
	for b.Loop() {
		c.callAPI(b, http.StatusOK, http.MethodPost, "/v1/meetings/assembly/moderation",
			fmt.Sprintf(`{"action": "open_poll", "poll": {"question": "Which?", "options": ["a", "b", "c"], "anonymous": %t}}`, pollCount%2 == 1))
		var response struct {
			LessonID int64            `json:"lesson_id"`
			Poll     signaling.Poll   `json:"poll"`
			Polls    []signaling.Poll `json:"polls"`
		}
		require.NoError(b, json.Unmarshal([]byte(c.callAPI(b, http.StatusOK, http.MethodGet, "/v1/meetings/assembly", "")), &response))
		startTime := time.Now()
		runForEachVoter(voterCount, func(index int) error {
			return voters[index].Vote(b.Context(), signaling.Vote{PollID: response.Poll.ID, Option: index % 3})
		})
		longestVoting = max(longestVoting, time.Since(startTime))
		c.callAPI(b, http.StatusOK, http.MethodPost, "/v1/meetings/assembly/moderation", `{"action": "close_poll"}`)
		startTime = time.Now()
		require.NoError(b, json.Unmarshal([]byte(c.callAPI(b, http.StatusOK, http.MethodGet, fmt.Sprint("/v1/meetings/assembly/polls?lesson_id=", response.LessonID), "")), &response))
		longestExport = max(longestExport, time.Since(startTime))
		require.Equal(b, []uint32{voterCount / 3, voterCount / 3, voterCount / 3}, response.Polls[pollCount].Counts)
		require.Len(b, response.Polls[pollCount].Votes, voterCount*(1-pollCount%2))
		pollCount++
	}
	b.ReportMetric(float64(longestVoting.Milliseconds()), "max-voting-ms")
	b.ReportMetric(float64(longestExport.Milliseconds()), "max-export-ms")
}
