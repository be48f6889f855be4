package recorder

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/events/eventdb"
	"github.com/galewood-learning/galemeet/internal/knownbug"
	"github.com/galewood-learning/galemeet/internal/pki"
	"github.com/galewood-learning/galemeet/internal/recording"
)

func TestMediaAfterABrieflyDelayedPauseIsNotStored(t *testing.T) {
	knownbug.ExpectFailure(t, "late-pause-is-stored", "a frame follows the pause", func(t *testing.T) {
		const pauseTime = 5 * time.Second
		runSessionTest(t, func(s *sessionTest) {
			s.advanceTime(pauseTime, true)
			s.isGatewayUnreachable = true
			s.advanceTime(maxUnconfirmedEnd/2, true)
			require.NoError(s.t, s.endSession(errRemoved))
			require.LessOrEqual(s.t, slices.Max(s.listStoredTimes()), pauseTime.Milliseconds(), "a frame follows the pause")
		})
	})
}

func TestDeletionOfARecordingFreesTheFullDiskOfTheEmbeddedDatabase(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "full-database-blocks-deletion", `(?s)unavailable.*the deletion is refused`, func(t *testing.T) {
		c := startTestCluster(t, 1, 1)
		c.startTeacher("north.math")
		c.applyAction("north.math", signaling.ActionStartRecording, "roster_version")
		c.waitForNewStoredFrame(signaling.SourceMicrophone)
		c.applyAction("north.math", signaling.ActionStopRecording, "roster_version")
		recordingID := c.waitForRecordings(1, eventdb.RecordingReady)[0].ID
		// Every write of the gateway to a file fails, as on a full disk. It can still read and delete files.
		require.NoError(t, unix.Prlimit(c.SelectRole(pki.RoleGateway)[0].GetPID(), unix.RLIMIT_FSIZE, &unix.Rlimit{}, nil))
		require.NotContains(t, c.sendRequest("north", "DELETE", "/v1/recordings/"+recordingID, ""), signaling.CodeUnavailable, "the deletion is refused")
		c.waitUntil("the media is deleted", func() bool {
			_, err := os.Stat(filepath.Join(filepath.Dir(c.ConfigPath), "recordings", recordingID))
			return os.IsNotExist(err)
		})
	})
}

func (c *testCluster) getForwarderName(meetingID, participantID string) string {
	var description struct{ Forwarder string }
	response := c.waitForResponse("GET", "/v1/meetings/"+meetingID+"/participants/"+participantID, "", `"forwarder":"north`)
	require.NoError(c.t, json.Unmarshal([]byte(response), &description))
	return description.Forwarder
}

func TestFailoverOfOnlyThePublishersForwarderIsAGap(t *testing.T) {
	t.Parallel()
	// A stall of the host can also interrupt the recorder's own transport, which marks a freeze.
	knownbug.AllowFailure(t, "publisher-failover-is-unmarked", "no freeze is marked", func(t *testing.T) {
		c := startTestCluster(t, 4, 1, func(cluster *config.Cluster) { cluster.Forwarder.EgressLimitMbps = 8 })
		c.startPublisher("north.math", signaling.RoleTeacher, signaling.SourceScreen)
		failedName := c.getForwarderName("north.math", "teacher")
		// Viewers fill the teacher's forwarder, so that the recorder gets another.
		for viewerCount := 0; ; viewerCount++ {
			viewerID := fmt.Sprint("viewer-", viewerCount)
			c.joinMember("north.math", viewerID, signaling.RoleStudent)
			if c.getForwarderName("north.math", viewerID) != failedName {
				break
			}
		}
		c.applyAction("north.math", signaling.ActionStartRecording, "roster_version")
		c.waitForNewStoredFrame(signaling.SourceMicrophone)
		require.NoError(t, c.Find(failedName).Pause())
		defer c.Find(failedName).Kill()
		c.waitUntil("the teacher has another forwarder", func() bool { return c.getForwarderName("north.math", "teacher") != failedName })
		c.waitForNewStoredFrame(signaling.SourceMicrophone)
		c.applyAction("north.math", signaling.ActionStopRecording, "roster_version")
		lesson := c.readRecordedLesson(c.waitForRecordings(1, eventdb.RecordingReady)[0])
		var missingMs int64
		for index, frame := range lesson.playedFrames[1:] {
			missingMs = max(missingMs, frame.sendUnixMs-lesson.playedFrames[index].sendUnixMs)
		}
		isMarked := slices.ContainsFunc(lesson.gaps, func(gap recording.Gap) bool { return gap.Cause == recording.GapFreeze })
		require.True(t, isMarked || missingMs < minFreezeMs, "no freeze is marked for %d ms of missing speech", missingMs)
	})
}
