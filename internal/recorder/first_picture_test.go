package recorder

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/client"
	"github.com/galewood-learning/galemeet/internal/events/eventdb"
	"github.com/galewood-learning/galemeet/internal/recording"
	"github.com/galewood-learning/galemeet/internal/recording/storage"
)

// measureUplinks returns once each publisher's estimate carries all layers, and nobody watches its video any more.
// A publisher probes its uplink only while its layers are demanded, so a viewer watches until then.
func (c *testCluster) measureUplinks(meetingID string, publishers map[signaling.SourceKind]*client.Client) {
	// minUplinkKbps is twice the rate of the top layer of padPictures.
	const minUplinkKbps = 2400
	viewer := c.joinMember(meetingID, "viewer", signaling.RoleViewer)
	var subscriptions []client.Subscription
	for kind, publisher := range publishers {
		subscriptions = append(subscriptions, client.Subscription{SourceID: signaling.MakeSourceID(publisher.GetMemberIndex(), kind), MaxLayer: 2})
	}
	require.NoError(c.t, viewer.Subscribe(subscriptions))
	for kind, publisher := range publishers {
		c.waitUntil("the uplink carries all layers", func() bool { return publisher.GetEncoderTarget(kind).UplinkKbps >= minUplinkKbps })
	}
	require.NoError(c.t, viewer.Leave(c.t.Context()))
	for kind, publisher := range publishers {
		c.waitUntil("no layer is demanded", func() bool { return publisher.GetEncoderTarget(kind).DemandedLayerCount == 0 })
	}
}

func TestRecordingOfCameraAndScreenStartsAtFullResolution(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, 2)
	c.padPictures()
	c.measureUplinks("north.math", map[signaling.SourceKind]*client.Client{
		signaling.SourceCamera: c.startPublisher("north.math", signaling.RoleTeacher, signaling.SourceCamera),
		signaling.SourceScreen: c.startPublisher("north.math", signaling.RoleStudent, signaling.SourceScreen),
	})
	c.waitForResponse("POST", "/v1/meetings/north.math/moderation", `{"action":"start_recording","scope":"everyone"}`, "roster_version")
	c.waitForNewStoredFrame(signaling.SourceCamera)
	c.applyAction("north.math", signaling.ActionStopRecording, "roster_version")
	recordingID, objects := c.waitForRecordings(1, eventdb.RecordingReady)[0].ID, storage.Directory(filepath.Join(filepath.Dir(c.ConfigPath), "recordings"))
	stored, err := recording.WriteIndex(t.Context(), objects, recordingID, nil)
	require.NoError(t, err)
	media, path := &recording.Media{Index: stored.Index, RecordingID: recordingID, Objects: objects}, filepath.Join(t.TempDir(), "camera.webm")
	reader, err := media.OpenTrack(t.Context(), media.FindTrack(recording.TrackFirstCamera))
	require.NoError(t, err)
	content, err := io.ReadAll(reader)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, content, 0o600))
	heights := strings.Fields(runProgram(t, "ffprobe", "-v", "quiet", "-show_entries", "frame=height", "-of", "csv=p=0", path))
	require.Equal(t, "720", heights[0], "the height of the first picture")
}
