package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"github.com/galewood-learning/galemeet/internal/affinity"
	"github.com/galewood-learning/galemeet/internal/loadtest/bench"
	"github.com/galewood-learning/galemeet/internal/loadtest/history"
	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
	"github.com/galewood-learning/galemeet/internal/localcluster/networkpath"
)

// minLinkKbps is the lowest link rate at which the driver may leave out serialization and queueing.
const minLinkKbps = 100_000

// runScenario runs one plan against a new server, prints the result and reports whether it passed.
func runScenario(ctx context.Context, o options, serverCPUs []int) (bool, error) {
	manifest := history.Manifest{
		Scenario: o.scenario.Source, Seed: o.seed, Scale: o.scale, Commit: bench.FindCommit(), Hardware: bench.DescribeHardware(),
		StartTime: time.Now(), ForwarderCoreCount: len(serverCPUs), IgnoresEgressLimits: true,
		Notes: []string{strings.Join(append(append([]string{o.peer.name}, o.settings...), o.environment...), " ")},
	}
	if o.networkPath == networkpath.KindVeth {
		manifest.Notes = append(manifest.Notes, networkpath.VethNote)
	}
	plan, err := manifest.BuildPlan()
	if err != nil {
		return false, err
	}
	if err := validatePlan(plan); err != nil {
		return false, err
	}
	writer, err := history.NewWriter(o.historyDirectory, "peerbench")
	if err != nil {
		return false, err
	}
	fmt.Printf("%s: scenario %s, seed %d, scale %g, %d sessions, history %s\n",
		manifest.Notes[0], plan.Scenario.Name, o.seed, o.scale, len(plan.Sessions), o.historyDirectory)
	if err := errors.Join(history.WriteManifest(o.historyDirectory, manifest), drivePeer(ctx, o, plan, writer, serverCPUs), writer.Close()); err != nil {
		return false, err
	}
	result, err := scoreHistory(o.historyDirectory)
	if err != nil {
		return false, err
	}
	return result.Passed, errors.Join(result.writeTable(os.Stdout), result.writeFile(o.historyDirectory))
}

// validatePlan refuses what the driver does not emulate, so that no scenario runs in an easier form.
func validatePlan(plan *scenario.Plan) error {
	planned := plan.Scenario
	if len(planned.Faults)+len(planned.Events)+len(planned.LinkChanges) > 0 || planned.Churn != (scenario.Churn{}) {
		return errors.New("peerbench does not support faults, events, link_changes or churn")
	}
	firstLink := plan.Participants[0].GetLink(0)
	for _, participant := range plan.Participants {
		link := participant.GetLink(0)
		switch {
		case participant.Meeting.Group.MediaMode != scenario.MediaFull || participant.Sessions[0].End < planned.Duration:
			return fmt.Errorf("meeting group %s: peerbench needs media_mode full and no departures", participant.Meeting.Group.Name)
		case link.RTT != firstLink.RTT || min(link.DownlinkKbps, link.UplinkKbps) < minLinkKbps ||
			link.Jitter > 0 || link.LossRate+link.ReorderRate+link.DuplicateRate > 0:
			return fmt.Errorf("link class %s: peerbench needs one rtt_ms, at least %d kbps, and no jitter, loss, reordering or duplication",
				participant.LinkClass.Name, minLinkKbps)
		}
	}
	return nil
}

func drivePeer(ctx context.Context, o options, plan *scenario.Plan, writer *history.Writer, serverCPUs []int) (err error) {
	var veth *networkpath.Veth
	if o.networkPath == networkpath.KindVeth {
		if veth, err = networkpath.CreateVeth(networkpath.VethOptions{SenderCPUs: [][]int{serverCPUs}, ReceiverCPUs: affinity.ListCPUs()}); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, veth.Close()) }()
	}
	process, err := startServer(ctx, o, plan, serverCPUs, veth)
	if err != nil {
		return err
	}
	defer process.stopProcess()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	driver, err := newLoop(ctx, o, plan, writer)
	if err != nil {
		return err
	}
	defer driver.network.closeSockets()
	writer.WriteRun(&history.Node{Name: o.peer.name, Role: history.RoleForwarder})
	go sampleUsage(driver, o.peer.name, process.command.Process.Pid)
	if err := driver.runPlan(); err != nil {
		return err
	}
	if err := veth.CheckDelivery(); err != nil {
		writer.WriteRun(&history.HarnessError{At: driver.readClock(), Message: err.Error()})
	}
	return nil
}

// sampleUsage records the CPU time and memory of the server every second, until the run ends.
func sampleUsage(driver *loop, name string, pid int) {
	ticker := time.NewTicker(time.Second)
	defer ticker.Stop()
	var previousTime, previousCPUTime time.Duration
	for {
		select {
		case <-driver.ctx.Done():
			return
		case <-ticker.C:
		}
		process, err := procfs.NewProc(pid)
		if err != nil {
			return
		}
		statistics, err := process.Stat()
		if err != nil {
			return
		}
		now, cpuTime := driver.readClock(), time.Duration(statistics.CPUTime()*float64(time.Second))
		driver.writer.WriteRun(&history.NodeSample{
			Interval: scenario.Interval{Start: previousTime, End: now}, Name: name,
			CPUTime: cpuTime - previousCPUTime, ResidentBytes: int64(statistics.ResidentMemory()),
		})
		previousTime, previousCPUTime = now, cpuTime
	}
}
