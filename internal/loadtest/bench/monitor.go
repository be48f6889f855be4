package bench

import (
	"context"
	"fmt"
	"time"

	"github.com/galewood-learning/galemeet/internal/loadtest/history"
	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
	"github.com/galewood-learning/galemeet/internal/localcluster"
)

const (
	progressInterval = 5 * time.Second
	// startPollInterval is the resolution of the recorded start times of server processes.
	startPollInterval = 100 * time.Millisecond
)

func (r *run) showProgress(ctx context.Context) {
	previous, previousCPUTime := r.workers.getStatus(), r.workers.readCPUTime()
	// The offset lets the workers report the whole second first.
	for at := progressInterval; at <= r.plan.Scenario.Duration && r.sleepUntil(ctx, at+2*statusInterval); at += progressInterval {
		status, seconds := r.workers.getStatus(), progressInterval.Seconds()
		cpuTime, usage := r.workers.readCPUTime(), ""
		if cpuTime > previousCPUTime {
			usage = fmt.Sprintf(", %.2f cores", (cpuTime-previousCPUTime).Seconds()/seconds)
		}
		r.printProgress("%6.1f s  %d joined, %d joining, %.0f pictures/s, %.0f packets/s, %.0f Mbit/s; generator delay p99 %.1f ms (signaling %.1f), %d socket drops%s",
			at.Seconds(), status.JoinedCount, status.StartedCount-status.JoinedCount,
			float64(status.PictureCount-previous.PictureCount)/seconds, float64(status.ReceivedPacketCount-previous.ReceivedPacketCount)/seconds,
			float64(status.ReceivedBytes-previous.ReceivedBytes)*8/1e6/seconds,
			status.SchedulingDelay.Seconds()*1000, status.SignalingDelay.Seconds()*1000, status.SocketDropCount, usage)
		previous, previousCPUTime = status, cpuTime
	}
}

// nodeMeter holds the previous readings of one server process.
type nodeMeter struct {
	process    *localcluster.Process
	pid        int
	sampleTime time.Duration
	cpuTime    time.Duration
}

// sampleNodes records each start of a server process, and every second its CPU time and memory.
func (r *run) sampleNodes(ctx context.Context) {
	meters := make([]nodeMeter, len(r.cluster.Processes))
	for index, process := range r.cluster.Processes {
		meters[index] = nodeMeter{process: process, cpuTime: process.ReadUsage().CPUTime}
		r.recordStart(&meters[index], -startDelay)
	}
	for at := startPollInterval; at <= r.plan.Scenario.Duration && r.sleepUntil(ctx, at); at += startPollInterval {
		for index := range meters {
			r.recordStart(&meters[index], r.readClock())
			if at%time.Second == 0 {
				r.recordUsage(&meters[index])
			}
		}
	}
}

func (r *run) recordStart(meter *nodeMeter, now time.Duration) {
	process := meter.process
	if pid := process.GetPID(); pid != 0 && pid != meter.pid {
		meter.pid = pid
		r.writer.WriteRun(&history.Node{At: now, Name: process.Name, Role: string(process.Role), Zone: process.Zone})
	}
}

func (r *run) recordUsage(meter *nodeMeter) {
	usage, now := meter.process.ReadUsage(), r.readClock()
	if usage.ResidentBytes > 0 || usage.CPUTime > meter.cpuTime {
		r.writer.WriteRun(&history.NodeSample{
			Interval: scenario.Interval{Start: meter.sampleTime, End: now}, Name: meter.process.Name,
			CPUTime: max(0, usage.CPUTime-meter.cpuTime), ResidentBytes: int64(usage.ResidentBytes),
		})
	}
	meter.sampleTime, meter.cpuTime = now, max(meter.cpuTime, usage.CPUTime)
}
