package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/loadtest/history"
	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
	"github.com/galewood-learning/galemeet/internal/localcluster"
	"github.com/galewood-learning/galemeet/internal/pki"
)

// recentUsageInterval is the time before a cpu_throttle fault over which its target's usage is averaged.
const recentUsageInterval = 5 * time.Second

// injection is one fault of the scenario with its resolved target.
type injection struct {
	*run
	scenario.Fault
	index   int
	targets processList
	// recentUsage delivers the cores that each process used before a cpu_throttle fault.
	recentUsage chan map[*localcluster.Process]float64
}

// injectFaults resolves the targets in order of time. Each fault then runs on its own goroutine.
func (r *run) injectFaults(ctx context.Context) {
	var injections []*injection
	for index, fault := range r.plan.Scenario.Faults {
		planned := &injection{run: r, Fault: fault, index: index}
		if fault.Type == scenario.FaultCPUThrottle {
			planned.recentUsage = make(chan map[*localcluster.Process]float64, 1)
			r.tasks.Go(func() { planned.recentUsage <- r.measureUsage(ctx, max(0, fault.At-recentUsageInterval), fault.At) })
		}
		injections = append(injections, planned)
	}
	slices.SortStableFunc(injections, func(a, b *injection) int { return cmp.Compare(a.At, b.At) })
	var previous processList
	for _, next := range injections {
		if !r.sleepUntil(ctx, next.At) {
			return
		}
		var err error
		if next.targets, err = r.waitForTarget(ctx, next.Fault, previous); err != nil {
			next.reportFailure(err)
			continue
		}
		previous = next.targets
		r.tasks.Go(func() { next.reportFailure(next.injectFault(ctx)) })
	}
}

func (i *injection) reportFailure(err error) {
	if err != nil {
		i.reportError(fmt.Errorf("faults[%d] (%s at %v): %w", i.index, i.Type, i.At, err))
	}
}

func (i *injection) recordFault(targets processList) {
	i.writer.WriteRun(&history.Fault{Index: i.index, At: i.readClock(), Nodes: listNames(targets)})
	i.printEvent("%s %s", i.Type, describeProcesses(targets))
}

// injectFault returns when the fault is over. A fault without a duration lasts until ctx ends.
func (i *injection) injectFault(ctx context.Context) error {
	if i.Duration > 0 && i.Type != scenario.FaultKill && i.Type != scenario.FaultRollingRestart {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, i.Duration)
		defer cancel()
	}
	switch i.Type {
	case scenario.FaultKill:
		i.recordFault(i.targets)
		localcluster.KillAll(i.targets)
		return i.restartProcesses(ctx, i.targets)
	case scenario.FaultAddShard:
		return i.addShard(ctx)
	case scenario.FaultPowerLoss:
		return i.cutPower(ctx)
	case scenario.FaultSlowDisk:
		return i.delayDisks(ctx)
	case scenario.FaultPause:
		i.recordFault(i.targets)
		err := applyToAll(i.targets, (*localcluster.Process).SendPause)
		<-ctx.Done()
		return errors.Join(err, applyToAll(i.targets, (*localcluster.Process).Resume))
	case scenario.FaultPartition:
		i.recordFault(i.targets)
		defer i.cluster.Partition(i.targets, i.selectPeers(i.Peer, i.targets), localcluster.Direction(i.Direction))()
		<-ctx.Done()
	case scenario.FaultDelayLoadReports:
		controllers := filterProcesses(i.cluster.SelectRole(pki.RoleZoneController), func(controller *localcluster.Process) bool {
			return slices.ContainsFunc(i.targets, func(target *localcluster.Process) bool { return target.Zone == controller.Zone })
		})
		i.recordFault(controllers)
		defer i.cluster.DelayLoadReports(controllers, i.Delay)()
		<-ctx.Done()
	case scenario.FaultRollingRestart:
		return i.restartForwarders(ctx)
	case scenario.FaultCPUThrottle:
		i.throttleTargets(ctx)
	}
	return nil
}

func applyToAll(processes processList, apply func(*localcluster.Process) error) error {
	var errs []error
	for _, process := range processes {
		errs = append(errs, apply(process))
	}
	return errors.Join(errs...)
}

func (i *injection) addShard(ctx context.Context) error {
	i.recordFault(i.targets)
	if err := i.cluster.AddShards(ctx, i.targets[0].ShardNumber); err != nil {
		return err
	}
	i.printEvent("added %s", i.Target)
	return i.saveStaleDisks(ctx, i.targets)
}

// cutPower stops the targets without closing their connections, as a machine without power does. At
// their restart, their disks lack every write that no fsync has covered.
func (i *injection) cutPower(ctx context.Context) error {
	i.recordFault(i.targets)
	err := applyToAll(i.targets, (*localcluster.Process).SendPause)
	clock.Sleep(ctx, *i.RestartAfter)
	localcluster.KillAll(i.targets)
	i.printEvent("restart %s", describeProcesses(i.targets))
	return errors.Join(err, applyToAll(selectRole(i.targets, pki.RoleGlobalController), (*localcluster.Process).DropUnsyncedWrites),
		applyToAll(i.targets, (*localcluster.Process).Start))
}

// delayDisks prolongs each fsync of the global controllers among the targets, until ctx ends.
func (i *injection) delayDisks(ctx context.Context) error {
	controllers := selectRole(i.targets, pki.RoleGlobalController)
	if len(controllers) == 0 {
		return fmt.Errorf("target %s has no global controller", i.Target)
	}
	i.recordFault(controllers)
	for _, controller := range controllers {
		context.AfterFunc(ctx, controller.DelaySyncs(i.Delay))
	}
	<-ctx.Done()
	return nil
}

// restartProcesses starts stopped processes after the fault's delay, with the fault's disk.
func (i *injection) restartProcesses(ctx context.Context, processes processList) error {
	if i.RestartAfter == nil || !clock.Sleep(ctx, *i.RestartAfter) {
		return nil
	}
	var err error
	switch withDisk := selectRole(processes, pki.RoleGlobalController); i.Disk {
	case scenario.DiskEmpty:
		err = applyToAll(withDisk, (*localcluster.Process).EraseDisk)
	case scenario.DiskStale:
		err = applyToAll(withDisk, (*localcluster.Process).RestoreSavedDisk)
	}
	i.printEvent("restart %s", describeProcesses(processes))
	return errors.Join(err, applyToAll(processes, (*localcluster.Process).Start))
}

// restartForwarders terminates one forwarder per interval: of those that are left, the one with the most viewers.
func (i *injection) restartForwarders(ctx context.Context) error {
	remaining := selectRole(i.targets, pki.RoleForwarder)
	count := cmp.Or(i.TargetCount, len(remaining))
	if count == 0 || count > len(remaining) {
		return fmt.Errorf("target %s has %d running forwarders; expected at least %d", i.Target, len(remaining), max(1, count))
	}
	for number := 0; number < count && i.sleepUntil(ctx, i.At+time.Duration(number)*i.Interval); number++ {
		forwarder := i.selectBusiestForwarders(remaining, 1)[0]
		remaining = filterProcesses(remaining, func(other *localcluster.Process) bool { return other != forwarder })
		i.recordFault(processList{forwarder})
		i.tasks.Go(func() {
			// The end of the run must not wait for a drain.
			defer context.AfterFunc(ctx, forwarder.Kill)()
			if !forwarder.Terminate(i.TerminationTimeout) {
				i.printEvent("%s did not drain within %v and was killed", forwarder.Name, i.TerminationTimeout)
			}
			i.reportFailure(i.restartProcesses(ctx, processList{forwarder}))
		})
	}
	return nil
}

func (i *injection) throttleTargets(ctx context.Context) {
	usage := <-i.recentUsage
	i.recordFault(i.targets)
	for _, target := range i.targets {
		i.tasks.Go(func() { i.reportFailure(throttleProcess(ctx, target, usage[target]*i.FractionOfRecentUsage)) })
	}
	<-ctx.Done()
}

// measureUsage returns the mean number of cores that each process uses from start until end.
func (r *run) measureUsage(ctx context.Context, start, end time.Duration) map[*localcluster.Process]float64 {
	usage := map[*localcluster.Process]float64{}
	r.sleepUntil(ctx, start)
	for _, process := range r.cluster.Processes {
		usage[process] = -process.ReadUsage().CPUTime.Seconds()
	}
	r.sleepUntil(ctx, end)
	for _, process := range r.cluster.Processes {
		usage[process] = (usage[process] + process.ReadUsage().CPUTime.Seconds()) / max(end-start, time.Millisecond).Seconds()
	}
	return usage
}
