package recorder

import (
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/database/databasetest"
	"github.com/galewood-learning/galemeet/internal/recording"
	"github.com/galewood-learning/galemeet/internal/recording/storage"
)

var playbackDuration = flag.Duration("playback.duration", 45*time.Minute, "length of the recording in BenchmarkPlayback")

// storeLesson stores continuous speech, a camera, a screen of 5 pictures per second, and in every other turn a second camera.
func storeLesson(t testing.TB, objects storage.Storage, recordingID string, duration time.Duration, turnPictureCount int) {
	pictures, c := loadTestPattern(t), newCapture(signaling.ScopeEveryone, 1, time.Now())
	storeSegment := func(header *recording.SegmentHeader) {
		content, _, err := recording.EncodeSegment(header)
		require.NoError(t, err)
		require.NoError(t, objects.CreateObject(t.Context(), recordingID, header.GetName(), content))
	}
	teacher := signaling.Member{ID: "teacher", Index: 1, Role: signaling.RoleTeacher, MemberState: allSources}
	for index, audioIndex := 0, 0; index < int(30*duration.Seconds()); index++ {
		now, isStudentSpeaking := time.Duration(index)*time.Second/30, index/turnPictureCount%2 == 1
		if index%turnPictureCount == 0 {
			student := signaling.Member{ID: "student", Index: 2, Role: signaling.RoleStudent, Spotlighted: true, MemberState: signaling.MemberState{Camera: isStudentSpeaking}}
			c.selectSources(now, []signaling.Member{teacher, student}, signaling.Speaker{Current: 2})
		}
		for ; 20*int64(audioIndex) <= now.Milliseconds(); audioIndex++ {
			c.addAudio(time.Duration(20*audioIndex)*time.Millisecond, makeAudio(uint32(960*audioIndex)))
		}
		picture := makePicture(pictures, signaling.SourceCamera, index, 3, uint32(3000*index))
		c.addPicture(now, picture)
		picture = makePicture(pictures, signaling.SourceCamera, index%turnPictureCount, 3, uint32(3000*index))
		picture.SourceID = signaling.MakeSourceID(2, signaling.SourceCamera)
		c.addPicture(now, picture)
		if index%6 == 0 {
			c.addPicture(now, makePicture(pictures, signaling.SourceScreen, index/6, 3, uint32(3000*index)))
		}
		if segment := c.takeDueSegment(now); segment != nil {
			storeSegment(segment)
		}
	}
	storeSegment(c.takeLastSegment(duration, true))
}

// BenchmarkPlayback times a long recording's index, its requests to a real gateway, its page in Chromium and its export.
//
//	go test ./internal/recorder -run '^$' -bench Playback -benchtime 1x -timeout 0 -playback.duration 450m
func BenchmarkPlayback(b *testing.B) {
	c := startTestCluster(b, 1, 1)
	c.waitForRecordings(0, "")
	cluster, err := config.Load(c.ConfigPath)
	require.NoError(b, err)
	recordingID, objects := recording.MakeID("north.math", 1, 1), storage.Directory(filepath.Join(filepath.Dir(c.ConfigPath), "recordings"))
	storeLesson(b, objects, recordingID, *playbackDuration, 180)
	startTime := time.Now()
	stored, err := recording.WriteIndex(b.Context(), objects, recordingID, nil)
	require.NoError(b, err)
	fmt.Printf("index of %d MB: %v\n", stored.ByteCount/1e6, time.Since(startTime))
	_, err = databasetest.Open(b, cluster).ExecuteStatement(b.Context(),
		"INSERT INTO recordings (recording_id, meeting_id, lesson_id, start_ms, state, index_name) VALUES ($1, 'north.math', 1, 1, 'ready', $2)", recordingID, stored.Name)
	require.NoError(b, err)
	runCommand := func(b *testing.B, arguments ...string) string {
		output, err := exec.CommandContext(b.Context(), c.binary, append(arguments, "--config", c.ConfigPath)...).CombinedOutput()
		require.NoError(b, err, "%s", output)
		return strings.TrimSpace(string(output))
	}
	link := runCommand(b, "recording", "share", recordingID, "--link", c.GetGatewayURLs("")[0])
	_, token, _ := strings.Cut(strings.Fields(link)[0], "#token=")
	for _, download := range []struct{ name, file, byteRange string }{
		{"first-manifest", "manifest.json", ""}, {"manifest", "manifest.json", ""},
		{"first-seek", "camera-1.webm", "bytes=-100000"}, {"seek", "camera-1.webm", "bytes=-100000"}, {"track", "camera-1.webm", ""},
	} {
		b.Run(download.name, func(b *testing.B) {
			request, err := http.NewRequestWithContext(b.Context(), http.MethodGet, c.GetGatewayURLs("")[0]+"/playback/"+token+"/"+download.file, nil)
			require.NoError(b, err)
			request.Header.Set("Range", download.byteRange)
			for b.Loop() {
				response, err := http.DefaultClient.Do(request)
				require.NoError(b, err)
				require.Less(b, response.StatusCode, http.StatusMultipleChoices)
				_, err = io.Copy(io.Discard, response.Body)
				require.NoError(b, err)
				require.NoError(b, response.Body.Close())
			}
		})
	}
	b.Run("page", func(b *testing.B) {
		command := exec.CommandContext(b.Context(), "node", "../../web/tools/measure_player.js", strings.Fields(link)[0])
		command.Stdout, command.Stderr = os.Stdout, os.Stderr
		require.NoError(b, command.Run())
	})
	b.Run("export", func(b *testing.B) {
		for b.Loop() {
			runCommand(b, "recording", "export", recordingID, filepath.Join(b.TempDir(), "lesson.mp4"))
		}
	})
}
