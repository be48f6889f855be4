// Command time-profile runs galemeet bench, and prints the figures of ../where-time-goes.md.
//
// Usage: time-profile HISTORY_DIRECTORY GALEMEET_BINARY bench SCENARIO [FLAG...]
package main

import (
	"cmp"
	"fmt"
	"log"
	"maps"
	"os"
	"os/exec"
	"slices"
	"time"

	"github.com/prometheus/procfs"

	"github.com/galewood-learning/galemeet/internal/loadtest/history"
	"github.com/galewood-learning/galemeet/internal/loadtest/report"
	"github.com/galewood-learning/galemeet/internal/loadtest/score"
)

const (
	sampleInterval = 200 * time.Millisecond
	// joinRoundTripCount covers TCP, TLS, the WebSocket's upgrade, the join, ICE and two flights of DTLS.
	joinRoundTripCount = 7
	secondsPerTick     = 0.01
)

// usage has the seconds that the threads of one role spent in each state, during the interval that ends at time.
type usage struct {
	time                         time.Time
	role                         string
	user, kernel, runQueue, disk float64
}

func main() {
	directory := os.Args[1]
	command := exec.Command(os.Args[2], append(os.Args[3:], "--history", directory)...)
	requireNoError(command.Start())
	exited := make(chan error)
	go func() { exited <- command.Wait() }()
	usages := sampleChildren(command.Process.Pid, exited)

	result, err := report.Evaluate(directory)
	requireNoError(err)
	reader, err := history.Open(directory)
	requireNoError(err)
	defer reader.Close()
	fmt.Println(result.GetVerdict(), result.Invalidities, reader.Manifest.Hardware)
	for _, name := range []string{"session_count", "smooth_viewers_per_core", "safety_violation_count", "promise_violation_count", "refused_session_share"} {
		fmt.Printf("%s=%.4g ", name, result.Metrics[name])
	}
	for _, criterion := range result.Criteria {
		if !criterion.Passed {
			fmt.Printf("FAILED %s=%.4g ", criterion.Metric, result.Metrics[criterion.Metric])
		}
	}
	fmt.Println()
	printSessions(slices.Clone(result.GetSummary().Sessions))
	for _, period := range [][2]time.Duration{{0, 30 * time.Second}, {30 * time.Second, time.Minute}, {time.Minute, 65 * time.Second}} {
		printUsage(usages, reader.Manifest.StartTime, period[0], period[1])
	}
}

func requireNoError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

// sampleChildren reads the threads of each child of parentID until exited has a value. It omits those that have just ended.
func sampleChildren(parentID int, exited <-chan error) (usages []usage) {
	previous := map[int]usage{}
	for {
		select {
		case err := <-exited:
			// A run that fails its criteria still has a history.
			log.Printf("galemeet has exited with the error %v", err)
			return usages
		case <-time.After(sampleInterval):
		}
		processes, err := procfs.AllProcs()
		requireNoError(err)
		for _, process := range processes {
			status, _ := process.Stat()
			arguments, _ := process.CmdLine()
			if status.PPID != parentID || len(arguments) < 2 {
				continue
			}
			threads, _ := procfs.AllThreads(process.PID)
			for _, thread := range threads {
				status, statusErr := thread.Stat()
				scheduling, schedulingErr := thread.Schedstat()
				if cmp.Or(statusErr, schedulingErr) != nil {
					continue
				}
				total := usage{user: float64(status.UTime) * secondsPerTick, kernel: float64(status.STime) * secondsPerTick, runQueue: float64(scheduling.WaitingNanoseconds) / 1e9}
				last := previous[thread.PID]
				growth := usage{time.Now(), arguments[1], total.user - last.user, total.kernel - last.kernel, total.runQueue - last.runQueue, 0}
				if status.State == "D" {
					growth.disk = sampleInterval.Seconds()
				}
				previous[thread.PID], usages = total, append(usages, growth)
			}
		}
	}
}

func printUsage(usages []usage, origin time.Time, start, end time.Duration) {
	sums := map[string]usage{}
	for _, u := range usages {
		if at := u.time.Sub(origin); at > start && at <= end {
			sum := sums[u.role]
			sums[u.role] = usage{user: sum.user + u.user, kernel: sum.kernel + u.kernel, runQueue: sum.runQueue + u.runQueue, disk: sum.disk + u.disk}
		}
	}
	fmt.Printf("%v-%v, threads in user/kernel/run queue/disk:", start, end)
	for _, role := range slices.Sorted(maps.Keys(sums)) {
		sum, seconds := sums[role], (end - start).Seconds()
		fmt.Printf(" %.6s %.2f/%.2f/%.2f/%.2f", role, sum.user/seconds, sum.kernel/seconds, sum.runQueue/seconds, sum.disk/seconds)
	}
	fmt.Println()
}

func printSessions(sessions []score.SessionScore) {
	getRoundTrip := func(s score.SessionScore) time.Duration { return s.Participant.GetLink(s.Start).RTT }
	for _, phase := range []struct {
		name        string
		getDuration func(score.SessionScore) time.Duration
	}{
		{"limit", func(s score.SessionScore) time.Duration { return joinRoundTripCount * getRoundTrip(s) }},
		{"acknowledgement", func(s score.SessionScore) time.Duration { return s.JoinDuration }},
		{"first frame", func(s score.SessionScore) time.Duration { return s.FirstFrame }},
		{"fault freeze", func(s score.SessionScore) time.Duration { return s.FaultFreeze }},
	} {
		sorted := slices.DeleteFunc(slices.Clone(sessions), func(s score.SessionScore) bool { return phase.getDuration(s) == 0 })
		slices.SortFunc(sorted, func(a, b score.SessionScore) int { return cmp.Compare(phase.getDuration(a), phase.getDuration(b)) })
		if len(sorted) == 0 {
			continue
		}
		fmt.Printf("%s, %d sessions:", phase.name, len(sorted))
		for _, percentile := range []int{50, 90, 99, 100} {
			fmt.Printf(" p%d=%s", percentile, score.FormatDuration(phase.getDuration(sorted[(len(sorted)-1)*percentile/100])))
		}
		for _, percent := range []int{100, 10, 1} {
			tail := sorted[len(sorted)*(100-percent)/100:]
			var roundTrip, acknowledgement, narrowCount, discardCount float64
			for _, s := range tail {
				roundTrip, acknowledgement = roundTrip+getRoundTrip(s).Seconds(), acknowledgement+min(s.JoinDuration, score.JoinDeadline).Seconds()
				if s.DropsAcknowledgement(0) {
					discardCount++
				}
				if s.Participant.GetLink(s.Start).DownlinkKbps < 3000 {
					narrowCount++
				}
			}
			if count := float64(len(tail)); phase.name == "first frame" || phase.name == "fault freeze" {
				fmt.Printf("; last %d%%: rtt %.0f ack %.0f narrow %.2f discard %.2f", percent, 1000*roundTrip/count, 1000*acknowledgement/count, narrowCount/count, discardCount/count)
			}
		}
		fmt.Println()
	}
}
