package recorder

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/events/eventdb"
	"github.com/galewood-learning/galemeet/internal/recording"
)

const frameLabelFormat = "<%s %d %d>"

var frameLabelPattern = regexp.MustCompile(`<\w+ \d \d{16}>`)

// frameLabel follows the payload of a published frame, and so identifies it in a stored segment.
type frameLabel struct {
	role       signaling.Role
	kind       signaling.SourceKind
	sendUnixUs int64
}

func (c *testCluster) appendFrameLabel(frame []byte, role signaling.Role, kind signaling.SourceKind) []byte {
	label := frameLabel{role, kind, time.Now().UnixMicro()}
	c.observeFrame(label)
	return fmt.Appendf(slices.Clip(frame), frameLabelFormat, role, kind, label.sendUnixUs)
}

func (c *testCluster) listStoredFrames() (labels []frameLabel) {
	paths, err := filepath.Glob(filepath.Join(filepath.Dir(c.ConfigPath), "recordings", "*", "*"+recording.SegmentSuffix))
	require.NoError(c.t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(c.t, err)
		for _, text := range frameLabelPattern.FindAllString(string(content), -1) {
			var label frameLabel
			_, err := fmt.Sscanf(text, frameLabelFormat, &label.role, &label.kind, &label.sendUnixUs)
			require.NoError(c.t, err)
			labels = append(labels, label)
		}
	}
	return labels
}

func (c *testCluster) waitForNewStoredFrame(kind signaling.SourceKind) {
	startUnixUs := time.Now().UnixMicro()
	c.waitUntil(fmt.Sprintf("a new frame of kind %d is stored", kind), func() bool {
		return slices.ContainsFunc(c.listStoredFrames(), func(label frameLabel) bool { return label.kind == kind && label.sendUnixUs > startUnixUs })
	})
}

func TestFramesOfStudentsAndOfUnrecordedIntervalsAreNotStored(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, 2)
	c.startPublisher("north.math", signaling.RoleTeacher, signaling.SourceScreen)
	c.startPublisher("north.math", signaling.RoleStudent, signaling.SourceCamera)
	var unrecordedIntervals [][2]int64
	for _, action := range []signaling.Action{signaling.ActionPauseRecording, signaling.ActionStopRecording} {
		startUnixUs := time.Now().UnixMicro()
		// The forwarder's packet logs fill with frames that have no consent.
		time.Sleep(time.Second)
		unrecordedIntervals = append(unrecordedIntervals, [2]int64{startUnixUs, time.Now().UnixMicro()})
		c.applyAction("north.math", signaling.ActionStartRecording, "roster_version")
		c.waitForNewStoredFrame(signaling.SourceScreen)
		c.applyAction("north.math", action, "roster_version")
		if action == signaling.ActionPauseRecording {
			c.waitForRecordings(1, eventdb.RecordingPending)
		}
	}
	c.waitForRecordings(1, eventdb.RecordingReady)
	unrecordedIntervals[0][0] = 0
	for _, label := range c.listStoredFrames() {
		require.Equal(t, signaling.RoleTeacher, label.role)
		for _, interval := range unrecordedIntervals {
			require.False(t, interval[0] < label.sendUnixUs && label.sendUnixUs < interval[1], "frame %+v is within the unrecorded interval %v", label, interval)
		}
	}
}
