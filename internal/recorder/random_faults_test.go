package recorder

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/at-wat/ebml-go"
	"github.com/at-wat/ebml-go/webm"
	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/database/databasetest"
	"github.com/galewood-learning/galemeet/internal/events/eventdb"
	"github.com/galewood-learning/galemeet/internal/localcluster"
	"github.com/galewood-learning/galemeet/internal/pki"
	"github.com/galewood-learning/galemeet/internal/recording"
)

var faultSeed = flag.Uint64("fault-seed", 1, "selects the order and the times of the faults and pauses in TestRecordingAgreesWithTheRosterUnderRandomFaults")

// listFaults returns functions that each start a fault, and return the function that ends it.
func (c *testCluster) listFaults() []func() (endFault func()) {
	recorder, gateway := c.SelectRole(pki.RoleRecorder)[0], c.SelectRole(pki.RoleGateway)[0]
	killProcess := func(process *localcluster.Process) func() {
		process.Kill()
		return func() { require.NoError(c.t, process.Start()) }
	}
	return []func() func(){
		func() func() { return killProcess(recorder) },
		func() func() { return killProcess(gateway) },
		func() func() {
			require.NoError(c.t, recorder.Pause())
			return func() { require.NoError(c.t, recorder.Resume()) }
		},
		func() func() {
			// The test still reads the stored frames, so only the marker of the mounted volume is hidden.
			marker := filepath.Join(filepath.Dir(c.ConfigPath), "recordings", ".galemeet-recordings")
			require.NoError(c.t, os.Rename(marker, marker+".hidden"))
			return func() { require.NoError(c.t, os.Rename(marker+".hidden", marker)) }
		},
	}
}

func (c *testCluster) readRecordedLesson(finished eventdb.Recording) *recordedLesson {
	cluster, err := config.Load(c.ConfigPath)
	require.NoError(c.t, err)
	changes, err := eventdb.New(databasetest.Open(c.t, cluster)).ListRecordingChanges(c.t.Context(), finished.ID)
	require.NoError(c.t, err)
	var shared struct{ Link string }
	require.NoError(c.t, json.Unmarshal([]byte(c.waitForResponse("POST", "/v1/recordings/"+finished.ID+"/links", "", "#token=")), &shared))
	prefix := "/playback/" + strings.Split(shared.Link, "#token=")[1]
	var manifest recording.Index
	require.NoError(c.t, json.Unmarshal([]byte(c.waitForResponse("GET", prefix+"/manifest.json", "", "gaps")), &manifest))
	lesson := &recordedLesson{changes: changes, storedFrames: c.listStoredFrames(), gaps: manifest.Gaps, durationMs: manifest.DurationMs}
	var file struct {
		Segment struct{ Cluster []webm.Cluster }
	}
	require.NoError(c.t, ebml.Unmarshal(bytes.NewBufferString(c.sendRequest("north", "GET", prefix+"/audio-1.webm", "")), &file))
	for _, cluster := range file.Segment.Cluster {
		for _, block := range cluster.SimpleBlock {
			var label frameLabel
			if _, err := fmt.Sscanf(string(frameLabelPattern.Find(block.Data[0])), frameLabelFormat, &label.role, &label.kind, &label.sendUnixUs); err == nil {
				lesson.playedFrames = append(lesson.playedFrames, playedFrame{label.sendUnixUs / 1000, int64(cluster.Timecode) + int64(block.Timecode)})
			}
		}
	}
	return lesson
}

func TestRecordingAgreesWithTheRosterUnderRandomFaults(t *testing.T) {
	t.Parallel()
	c, random := startTestCluster(t, 1, 2), rand.New(rand.NewPCG(*faultSeed, 0))
	c.startTeacher("north.math")
	c.startPublisher("north.math", signaling.RoleStudent, signaling.SourceCamera)
	sleepRandomly := func(minMs, maxMs int) { time.Sleep(time.Duration(minMs+random.IntN(maxMs-minMs)) * time.Millisecond) }
	// requestSpans has the interval of each request that changes whether the roster permits recording.
	var requestSpans []recording.Span
	applyAction := func(action signaling.Action) {
		startUnixMs := time.Now().UnixMilli()
		c.applyAction("north.math", action, "roster_version")
		requestSpans = append(requestSpans, recording.Span{StartMs: startUnixMs, EndMs: time.Now().UnixMilli()})
	}
	applyAction(signaling.ActionStartRecording)
	c.waitForNewStoredFrame(signaling.SourceMicrophone)
	faults := c.listFaults()
	for _, index := range random.Perm(len(faults)) {
		applyAction(signaling.ActionPauseRecording)
		sleepRandomly(1500, 2500)
		applyAction(signaling.ActionStartRecording)
		// The fault may precede the session's first segment.
		sleepRandomly(0, 5000)
		endFault := faults[index]()
		sleepRandomly(2000, 5000)
		endFault()
		c.waitForNewStoredFrame(signaling.SourceMicrophone)
	}
	applyAction(signaling.ActionStopRecording)
	lesson := c.readRecordedLesson(c.waitForRecordings(1, eventdb.RecordingReady)[0])

	wasPermitted := false
	for _, change := range lesson.changes {
		if isPermitted := change.Status == signaling.RecordingWaiting || change.Status == signaling.RecordingRunning; isPermitted != wasPermitted {
			require.NotEmpty(t, requestSpans, "no request has caused %+v", change)
			require.True(t, requestSpans[0].StartMs <= change.UnixMs && change.UnixMs <= requestSpans[0].EndMs, "%+v is outside its request %+v", change, requestSpans[0])
			wasPermitted, requestSpans = isPermitted, requestSpans[1:]
		}
	}
	require.Empty(t, requestSpans, "requests without a change")
	require.NotEmpty(t, lesson.playedFrames)
	t.Logf("%d stored and %d played frames; gaps %+v", len(lesson.storedFrames), len(lesson.playedFrames), lesson.gaps)
	require.Empty(t, lesson.listViolations(), "changes %+v", lesson.changes)
}
