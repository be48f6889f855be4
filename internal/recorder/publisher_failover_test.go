package recorder

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/events/eventdb"
	"github.com/galewood-learning/galemeet/internal/recording"
)

func (c *testCluster) getForwarderName(meetingID, participantID string) string {
	var description struct{ Forwarder string }
	response := c.waitForResponse("GET", "/v1/meetings/"+meetingID+"/participants/"+participantID, "", `"forwarder":"north`)
	require.NoError(c.t, json.Unmarshal([]byte(response), &description))
	return description.Forwarder
}

func TestFailoverOfOnlyThePublishersForwarderIsAGap(t *testing.T) {
	t.Parallel()
	// A viewer reserves 4 Mbps. Placement needs a forwarder that has capacity for many.
	c := startTestCluster(t, 4, 1, func(cluster *config.Cluster) { cluster.Forwarder.EgressLimitMbps = 60 })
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
	t.Logf("%d ms of speech are missing; gaps %+v", missingMs, lesson.gaps)
	require.True(t, isMarked || missingMs < minFreezeMs, "no freeze is marked for %d ms of missing speech", missingMs)
}
