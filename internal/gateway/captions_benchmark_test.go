package gateway_test

import (
	"bytes"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/client"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/localcluster"
)

// BenchmarkCaptions lets all teachers send an utterance of 8 s at once, on real processes, and measures the time until each
// student has its caption. The speech-to-text server answers at once.
//
//	go test ./internal/gateway -run '^$' -bench Captions -benchtime 10x
func BenchmarkCaptions(b *testing.B) {
	for _, size := range []struct{ lessonCount, studentCount int }{{1, 30}, {300, 10}, {1, 3000}} {
		b.Run(fmt.Sprintf("lessons=%d/students=%d", size.lessonCount, size.studentCount), func(b *testing.B) { benchmarkCaptions(b, size.lessonCount, size.studentCount) })
	}
}

func benchmarkCaptions(b *testing.B, lessonCount, studentCount int) {
	const utteranceBytes, concurrentJoinCount = 24_000, 50
	transcriptionURL := startEchoTranscriber(b, &atomic.Int64{})
	c := startCluster(b, localcluster.Options{Zones: []localcluster.Zone{{Name: "north", ForwarderCount: 2, GatewayCount: 2}}, PlainHTTP: true,
		Configure: func(cluster *config.Cluster) { cluster.Transcription.URL = transcriptionURL }})
	keyring, err := auth.LoadClusterKeyring(c.SecretsDirectory)
	require.NoError(b, err)
	teachers, arrivalTimes := make([]*client.Client, lessonCount), make(chan time.Time, lessonCount*studentCount)
	var group errgroup.Group
	group.SetLimit(concurrentJoinCount)
	for index := range lessonCount * (studentCount + 1) {
		claims := auth.Claims{MeetingID: fmt.Sprint("lesson-", index%lessonCount), ParticipantID: fmt.Sprint(index), Role: signaling.RoleViewer, DeclaredSize: uint32(studentCount + 1), ExpiresAt: time.Now().Add(time.Hour)}
		if index < lessonCount {
			claims.Role = signaling.RoleTeacher
		}
		token, err := keyring.IssueToken(claims)
		require.NoError(b, err)
		group.Go(func() error {
			member, err := client.Join(b.Context(), client.Config{GatewayURLs: c.GetGatewayURLs("")[index/lessonCount%2:], Token: token, DisableMedia: true}, nil)
			if err != nil {
				return err
			}
			if b.Cleanup(member.Close); index < lessonCount {
				teachers[index] = member
				return member.Moderate(b.Context(), signaling.Moderate{Action: signaling.ActionEnableAutomaticCaptions})
			}
			go func() {
				for event, err := member.ReadEvent(b.Context()); err == nil; event, err = member.ReadEvent(b.Context()) {
					if _, isCaption := event.(client.CaptionEvent); isCaption {
						arrivalTimes <- time.Now()
					}
				}
			}()
			return nil
		})
	}
	require.NoError(b, group.Wait())
	audio := append([]byte(strings.Repeat("a spoken word ", 8)), bytes.Repeat([]byte(" "), utteranceBytes)...)
	var delays []time.Duration
	for b.Loop() {
		time.Sleep(time.Second)
		startTime := time.Now()
		var senders sync.WaitGroup
		for _, teacher := range teachers {
			senders.Go(func() {
				if err := teacher.SendCaption(b.Context(), signaling.Caption{Audio: audio, AudioFormat: "webm", DurationMs: 8000}); err != nil {
					b.Error(err)
				}
			})
		}
		if senders.Wait(); b.Failed() {
			return
		}
		for range cap(arrivalTimes) {
			delays = append(delays, (<-arrivalTimes).Sub(startTime))
		}
	}
	startTime := time.Now()
	exportPath := fmt.Sprint("/v1/meetings/lesson-0/captions.vtt?lesson_id=", teachers[0].GetJoined().LessonID)
	require.Equal(b, b.N, strings.Count(c.callAPI(b, http.StatusOK, http.MethodGet, exportPath, ""), "-->"))
	b.ReportMetric(float64(time.Since(startTime).Milliseconds()), "export-ms")
	slices.Sort(delays)
	b.ReportMetric(float64(delays[len(delays)/2].Milliseconds()), "p50-delay-ms")
	b.ReportMetric(float64(delays[len(delays)-1].Milliseconds()), "max-delay-ms")
}
