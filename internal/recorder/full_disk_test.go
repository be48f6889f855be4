package recorder

import (
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/events/eventdb"
	"github.com/galewood-learning/galemeet/internal/recording/storage"
)

// failWrites makes every write below directory fail, also for root, until the result is called. The directory is empty afterwards.
func failWrites(t *testing.T, directory string) (restoreWrites func()) {
	require.NoError(t, os.Rename(directory, directory+".saved"))
	require.NoError(t, os.WriteFile(directory, nil, 0o600))
	return func() { require.NoError(t, os.Remove(directory)) }
}

func (c *testCluster) waitForStatus(pattern string) {
	c.waitUntil("galemeet status matches "+pattern, func() bool {
		output, _ := exec.CommandContext(c.t.Context(), c.binary, "status", "--config", c.ConfigPath).Output()
		return regexp.MustCompile(pattern).Match(output)
	})
}

func TestRecorderWithFailedDiskGivesUpItsLessonsUntilTheDiskWorks(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, 2)
	c.startTeacher("north.math")
	c.startTeacher("north.art")
	c.applyAction("north.math", signaling.ActionStartRecording, "roster_version")
	c.waitForNewStoredFrame(signaling.SourceMicrophone)
	c.waitForStatus(`RECORDER +RECORDINGS +CAPACITY\nnorth-recorder-1 +1 +2\n`)

	restoreWrites := failWrites(t, filepath.Join(filepath.Dir(c.ConfigPath), "spools", "north-recorder-1"))
	c.waitForStatus(`(?s)north-recorder-1 +0 +0\n.*PROBLEMS.*north-recorder-1: .*--data-directory`)
	c.waitForResponse("GET", "/v1/meetings/north.math", "", `"status":"waiting"`)
	c.waitForRecordings(1, eventdb.RecordingPending)
	c.applyAction("north.art", signaling.ActionStartRecording, "no recorder has capacity")
	c.applyAction("north.art", signaling.ActionStopRecording, "")

	restoreWrites()
	c.waitForNewStoredFrame(signaling.SourceMicrophone)
	c.applyAction("north.math", signaling.ActionStopRecording, "roster_version")
	require.Positive(t, c.waitForRecordings(1, eventdb.RecordingReady)[0].GapCount)
}

func TestSegmentsReachTheStorageAfterTheDiskHasFailed(t *testing.T) {
	objects, directory := storage.Directory(t.TempDir()), filepath.Join(t.TempDir(), "spool")
	require.NoError(t, os.WriteFile(directory, nil, 0o600))
	output := &upload{spool: newSpool(directory, objects, nil, slog.New(slog.DiscardHandler)), directoryName: "id"}
	output.description.Store(&eventdb.Upload{RecordingID: "id"})
	c := startCapture(signaling.ScopeTeachers, 1, signaling.Member{Role: signaling.RoleTeacher})
	c.addAudio(time.Second, makeAudio(0))
	require.Error(t, output.addSegment(t.Context(), capturedSegment{c.takeLastSegment(2*time.Second, false), c.participantIDs}))
	require.True(t, output.hasWriteFailed.Load())
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		listed, err := objects.ListObjects(t.Context(), "id")
		require.NoError(collect, err)
		require.Len(collect, listed, 1)
	}, time.Minute, 10*time.Millisecond)
	require.Equal(t, c.participantIDs, output.description.Load().ParticipantIDs)
}
