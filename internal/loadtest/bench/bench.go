package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/loadtest/browser"
	"github.com/galewood-learning/galemeet/internal/loadtest/generator"
	"github.com/galewood-learning/galemeet/internal/loadtest/history"
	"github.com/galewood-learning/galemeet/internal/loadtest/report"
	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
	"github.com/galewood-learning/galemeet/internal/localcluster"
	"github.com/galewood-learning/galemeet/internal/localcluster/networkpath"
	"github.com/galewood-learning/galemeet/internal/placement"
)

const (
	reportFileName = "report.json"
	// startDelay lets every worker learn the start time before it has come.
	startDelay = 200 * time.Millisecond
)

// Options describes one run.
type Options struct {
	Scenario *scenario.Scenario
	Seed     uint64
	Scale    float64
	// HistoryDirectory receives the history and, in logs/, the output of every process. It must
	// not hold an earlier run.
	HistoryDirectory string
	// ReportPath is the JSON report, by default in HistoryDirectory. The HTML report is written beside it.
	ReportPath string
	// Binary is the galemeet executable. The default is this process's.
	Binary string
	// Progress receives a line every few seconds and at each fault. It may be nil.
	Progress io.Writer
	// NetworkPath connects the local cluster to the clients. KindVeth needs an earlier networkpath.EnterClientNamespace.
	NetworkPath networkpath.Kind
	// IgnoreEgressLimits removes the scenario's forwarder egress limit.
	IgnoreEgressLimits bool
	// PlacementPolicy, if set, replaces the local cluster's default.
	PlacementPolicy placement.Policy
	// DisableProviderGroups makes each viewer back off on its own, for comparisons.
	DisableProviderGroups bool
	// BrowserCount adds that many real Chromium participants to the meetings of a local cluster.
	BrowserCount int
	// ProfileWorkers writes a CPU profile of each worker process to the logs.
	ProfileWorkers bool
	// PrioritizesWorkers raises the priority of workers that share CPUs with a local cluster. Tests omit it, because it would starve other tests.
	PrioritizesWorkers bool
	// Configure, if set, adjusts the local cluster before it starts.
	Configure func(*localcluster.Options)
}

// run is the state of one run that its goroutines share.
type run struct {
	Options
	manifest history.Manifest
	plan     *scenario.Plan
	writer   *history.Writer
	cores    coreAssignment
	// veth is nil on loopback.
	veth *networkpath.Veth
	// cluster is nil for an external cluster.
	cluster *localcluster.Cluster
	// settings and secretsDirectory let a generator reach the cluster.
	settings         generator.Settings
	secretsDirectory string
	workers          *workerPool
	// browsers is nil for an external cluster.
	browsers *browser.Pool
	// start is time 0 of the plan. It is set before any task starts.
	start time.Time
	// tasks has the goroutines that end with the workers.
	tasks         sync.WaitGroup
	progressMutex sync.Mutex
}

// Run executes the scenario on a new local cluster and returns its report. When it returns,
// every process that it started has ended.
func Run(ctx context.Context, options Options) (*report.Report, error) {
	r, err := newRun(options)
	if err != nil {
		return nil, err
	}
	if err := r.createHistory("bench"); err != nil {
		return nil, err
	}
	if err := errors.Join(r.driveLocalCluster(ctx), r.writer.Close()); err != nil {
		return nil, fmt.Errorf("%w\nThe logs are in %s", err, r.getLogDirectory())
	}
	return r.evaluateHistory()
}

func newRun(options Options) (_ *run, err error) {
	r := &run{Options: options, manifest: history.Manifest{
		Scenario: options.Scenario.Source, Seed: options.Seed, Scale: options.Scale,
		Commit: FindCommit(), Hardware: DescribeHardware(), IgnoresEgressLimits: options.IgnoreEgressLimits, BrowserCount: options.BrowserCount,
	}}
	if count := options.BrowserCount; count != 0 && (count < browser.MinCount || count > browser.MaxCount) {
		return nil, fmt.Errorf("the browser count is %d; expected 0, or %d to %d", count, browser.MinCount, browser.MaxCount)
	}
	if r.plan, err = r.manifest.BuildPlan(); err != nil {
		return nil, err
	}
	if r.Binary == "" {
		r.Binary, err = os.Executable()
	}
	return r, err
}

// createHistory writes the manifest, from which the workers build the plan, and opens this process's file.
func (r *run) createHistory(writerName string) (err error) {
	if _, err := history.ReadManifest(r.HistoryDirectory); err == nil {
		return fmt.Errorf("history directory %s already holds a run; remove it or choose another one", r.HistoryDirectory)
	}
	if err := os.MkdirAll(r.getLogDirectory(), 0o750); err != nil {
		return err
	}
	if err := history.WriteManifest(r.HistoryDirectory, r.manifest); err != nil {
		return err
	}
	r.writer, err = history.NewWriter(r.HistoryDirectory, writerName)
	return err
}

func (r *run) getLogDirectory() string { return filepath.Join(r.HistoryDirectory, "logs") }

func (r *run) readClock() time.Duration { return time.Since(r.start) }

// setStartTime fixes time 0 of the plan and records it.
func (r *run) setStartTime(start time.Time) error {
	r.start, r.manifest.StartTime = generator.AddMonotonicReading(start.Round(0)), start
	return history.WriteManifest(r.HistoryDirectory, r.manifest)
}

// runWorkers starts the plan and the tasks, and returns when the workers have finished.
func (r *run) runWorkers(ctx context.Context, tasks ...func(context.Context)) error {
	taskContext, cancel := context.WithCancel(ctx)
	for _, task := range append(tasks, r.showProgress) {
		r.tasks.Go(func() { task(taskContext) })
	}
	err := r.workers.runPlan(ctx, r.manifest.StartTime)
	cancel()
	r.tasks.Wait()
	return err
}

// sleepUntil waits for a time of the plan and reports whether it came before the end of ctx.
func (r *run) sleepUntil(ctx context.Context, at time.Duration) bool {
	return clock.Sleep(ctx, at-r.readClock())
}

func (r *run) printProgress(format string, arguments ...any) {
	if r.Progress != nil {
		r.progressMutex.Lock()
		defer r.progressMutex.Unlock()
		_, _ = fmt.Fprintf(r.Progress, format+"\n", arguments...)
	}
}

// printEvent prints a line that starts with the time of the plan.
func (r *run) printEvent(format string, arguments ...any) {
	r.printProgress("%6.1f s  %s", r.readClock().Seconds(), fmt.Sprintf(format, arguments...))
}

// reportError records a failure that makes the run invalid but does not end it.
func (r *run) reportError(err error) {
	if err != nil {
		r.writer.WriteRun(&history.HarnessError{At: r.readClock(), Message: err.Error()})
		r.printEvent("error: %v", err)
	}
}

func (r *run) evaluateHistory() (*report.Report, error) {
	r.printProgress("Scoring the history in %s", r.HistoryDirectory)
	result, err := report.Evaluate(r.HistoryDirectory)
	if err != nil {
		return nil, err
	}
	return result, r.writeReport(result)
}

func (o Options) writeReport(result *report.Report) error {
	jsonPath := cmp.Or(o.ReportPath, filepath.Join(o.HistoryDirectory, reportFileName))
	if err := result.WriteFiles(jsonPath); err != nil {
		return err
	}
	if o.Progress != nil {
		_, _ = fmt.Fprintf(o.Progress, "Wrote %s and %s\n", jsonPath, report.GetHTMLPath(jsonPath))
	}
	return nil
}
