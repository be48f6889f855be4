package recorder

import (
	"flag"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/events/eventdb"
	"github.com/galewood-learning/galemeet/internal/pki"
)

var (
	recordingCount    = flag.Int("recordings.count", RecordingsPerCore, "simultaneous recordings of BenchmarkRecordings")
	recordingDuration = flag.Duration("recordings.duration", 2*time.Minute, "measured time of BenchmarkRecordings")
	recorderCPU       = flag.Int("recordings.cpu", 0, "the one CPU of the recorder in BenchmarkRecordings")
)

// BenchmarkRecordings records lessons with one camera of 1.2 Mbit/s and one microphone each, on a recorder with one CPU.
func BenchmarkRecordings(b *testing.B) {
	c := startTestCluster(b, 4, *recordingCount)
	c.padPictures()
	// missingCounts has the published minus the stored frames of the measured time, by kind.
	var missingCounts [signaling.SourceScreen + 1]atomic.Int64
	var startUnixUs atomic.Int64
	countFrame := func(label frameLabel, change int64) {
		if elapsedUs := label.sendUnixUs - startUnixUs.Load(); elapsedUs >= 0 && elapsedUs < recordingDuration.Microseconds() {
			missingCounts[label.kind].Add(change)
		}
	}
	c.observeFrame = func(label frameLabel) { countFrame(label, 1) }
	process := c.SelectRole(pki.RoleRecorder)[0]
	process.Kill()
	process.CPUs = []int{*recorderCPU}
	require.NoError(b, process.Start())
	require.NoError(b, process.WaitUntilReady(b.Context()))
	for index := range *recordingCount {
		c.startTeacher(fmt.Sprint("north.", index))
		c.applyAction(fmt.Sprint("north.", index), signaling.ActionStartRecording, "roster_version")
	}
	c.waitForRecordings(*recordingCount, eventdb.RecordingCapturing)
	readUsage := func() procfs.ProcStat {
		entry, err := procfs.NewProc(process.GetPID())
		require.NoError(b, err)
		usage, err := entry.Stat()
		require.NoError(b, err)
		return usage
	}
	startUnixUs.Store(time.Now().Add(segmentDelay).UnixMicro())
	time.Sleep(segmentDelay)
	initialUsage := readUsage()
	for quarter := 1; quarter <= 4; quarter++ {
		time.Sleep(*recordingDuration / 4)
		b.ReportMetric(float64(readUsage().ResidentMemory())/1e6, fmt.Sprintf("MB-quarter-%d", quarter))
	}
	b.ReportMetric((readUsage().CPUTime()-initialUsage.CPUTime())/recordingDuration.Seconds(), "cores")
	time.Sleep(segmentDelay)
	for index := range *recordingCount {
		c.applyAction(fmt.Sprint("north.", index), signaling.ActionStopRecording, "roster_version")
	}
	stopTime := time.Now()
	var total eventdb.Recording
	for _, finished := range c.waitForRecordings(*recordingCount, eventdb.RecordingReady) {
		total.ByteCount, total.DurationMs, total.GapCount = total.ByteCount+finished.ByteCount, total.DurationMs+finished.DurationMs, total.GapCount+finished.GapCount
	}
	b.ReportMetric(time.Since(stopTime).Seconds(), "s-until-ready")
	b.ReportMetric(float64(8*total.ByteCount/total.DurationMs), "kbps")
	b.ReportMetric(float64(total.GapCount), "gaps")
	for _, label := range c.listStoredFrames() {
		countFrame(label, -1)
	}
	b.ReportMetric(float64(missingCounts[signaling.SourceCamera].Load()), "lost-pictures")
	b.ReportMetric(float64(missingCounts[signaling.SourceMicrophone].Load()), "lost-audio-frames")
}
