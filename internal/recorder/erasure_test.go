package recorder

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/events/eventdb"
)

func TestErasureDeletesARunningRecordingWhenItIsFinished(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, 1)
	c.startTeacher("north.math")
	c.applyAction("north.math", signaling.ActionStartRecording, "roster_version")
	recordingID := c.waitForRecordings(1, eventdb.RecordingCapturing)[0].ID
	output, err := exec.CommandContext(t.Context(), c.binary, "history", "erase", "teacher", "--delete-recordings", "--config", c.ConfigPath).CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Regexp(t, "(?s)deleted when it is finished.*"+recordingID, string(output))
	c.applyAction("north.math", signaling.ActionStopRecording, "roster_version")
	c.waitForResponse("GET", "/v1/recordings/"+recordingID, "", "not_found")
}
