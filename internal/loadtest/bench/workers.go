package bench

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/galewood-learning/galemeet/internal/loadtest/generator"
	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
	"github.com/galewood-learning/galemeet/internal/localcluster"
)

const (
	// maxOpenFileCount is the most descriptors that one worker uses, whatever the system allows.
	maxOpenFileCount = 20_000
	// maxLoopsPerWorker keeps a worker's heap, and so the length of its garbage collections, small.
	maxLoopsPerWorker = 4
	// cpusPerIdleLoop bounds the loops of a generator that has no full media and shares all CPUs with the servers.
	cpusPerIdleLoop = 2
	// defaultMaxReservedHeapBytes applies where the size of the memory is unknown.
	defaultMaxReservedHeapBytes = 512 << 20
	// workerStopTimeout is how long a worker may take to close its history before it is killed.
	workerStopTimeout = 10 * time.Second
)

// workerPool holds the generator processes of one run.
type workerPool struct {
	workers          []*workerProcess
	sharedMemoryPath string
}

type workerProcess struct {
	command *exec.Cmd
	input   io.WriteCloser
	// ready is closed at the first status. exited is closed after exitError is set.
	ready, exited chan struct{}
	exitError     error

	mutex  sync.Mutex
	status generator.Status
}

// planWorkers returns the number of worker processes and of loops in each, for sessions that need
// descriptorCount descriptors and, given enough cores, neededLoopCount loops.
func planWorkers(descriptorCount, neededLoopCount, openFileLimit, coreCount int) (workerCount, loopsPerWorker int) {
	divideRoundingUp := func(dividend, divisor int) int { return (dividend + divisor - 1) / divisor }
	// A quarter of the descriptors is for reconnections and for the sockets of silent clients.
	workerCount = max(1, divideRoundingUp(descriptorCount, openFileLimit*3/4))
	loopCount := min(neededLoopCount, coreCount)
	if runtime.GOOS != "windows" {
		workerCount = max(workerCount, divideRoundingUp(loopCount, maxLoopsPerWorker))
	}
	return workerCount, max(1, min(divideRoundingUp(loopCount, workerCount), coreCount/workerCount))
}

// startWorkers returns when every worker is ready for the start time.
func (r *run) startWorkers(ctx context.Context) (_ *workerPool, err error) {
	settings := r.settings
	participants := generator.ListParticipants(r.plan, settings.Shard)
	descriptorCount, coreCount := len(participants), len(r.cores.harness)
	if !settings.UsesSharedSockets() {
		descriptorCount *= 2
	}
	if coreCount == 0 {
		coreCount = runtime.NumCPU()
	}
	neededLoopCount := settings.EstimateLoopCount(participants)
	if r.cluster != nil && r.cores.harness == nil && !slices.ContainsFunc(participants, hasFullMedia) {
		// These loops are mostly idle, and their polls take CPU time from the servers.
		neededLoopCount = min(neededLoopCount, max(coreCount/cpusPerIdleLoop, 1))
	}
	settings.Worker.Count, settings.LoopCount = planWorkers(descriptorCount, neededLoopCount, getOpenFileLimit(), coreCount)
	workerCPUs := r.cores.divideHarnessCPUs(max(settings.Worker.Count, min(neededLoopCount, coreCount)))
	if workerCPUs != nil {
		settings.Worker.Count, settings.LoopCount = len(workerCPUs), 1
	}
	settings.HistoryDirectory = r.HistoryDirectory
	settings.SharedMemoryPath = filepath.Join(r.HistoryDirectory, "shared-queues")
	pool := &workerPool{sharedMemoryPath: settings.SharedMemoryPath}
	defer func() {
		if err != nil {
			pool.stop()
		}
	}()
	memoryLimitBytes := readMemoryBytes() / 2 / int64(settings.Worker.Count)
	reservedHeapBytes := min(settings.EstimateHeapBytes(participants)/int64(settings.Worker.Count), cmp.Or(memoryLimitBytes/2, defaultMaxReservedHeapBytes))
	for index := range settings.Worker.Count {
		settings.Worker.Index = index
		// The processors beyond the loops run handshakes, WebSockets and the garbage collector.
		cpus, processorCount := r.cores.harness, max(settings.LoopCount+1, min(settings.LoopCount+3, coreCount))
		if workerCPUs != nil {
			cpus, processorCount = workerCPUs[index], len(workerCPUs[index])
		}
		worker, err := r.startWorker(workerConfig{
			Settings: settings, SecretsDirectory: r.secretsDirectory, MemoryLimitBytes: memoryLimitBytes, ReservedHeapBytes: reservedHeapBytes,
		}, cpus, processorCount)
		if err != nil {
			return nil, fmt.Errorf("start worker %d: %w", index, err)
		}
		pool.workers = append(pool.workers, worker)
	}
	for _, worker := range pool.workers {
		select {
		case <-worker.ready:
		case <-worker.exited:
			return nil, errors.Join(errors.New("a worker ended before it was ready"), worker.exitError)
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
	if r.PrioritizesWorkers && r.cluster != nil && !r.cores.isComplete() {
		r.prioritizeWorkers(pool)
	}
	r.printProgress("Generator: %d worker processes with %d event loops each", settings.Worker.Count, settings.LoopCount)
	return pool, nil
}

func hasFullMedia(participant *scenario.Participant) bool {
	return participant.Meeting.Group.MediaMode == scenario.MediaFull
}

// prioritizeWorkers makes the servers wait for the CPUs that they share with the workers. A late client
// misses heartbeats and repeats handshakes, which adds load until nothing is measured (journal/closure-day.md).
func (r *run) prioritizeWorkers(pool *workerPool) {
	for _, worker := range pool.workers {
		if err := raisePriority(worker.command.Process.Pid); err != nil {
			r.manifest.Notes = append(r.manifest.Notes, fmt.Sprintf("The generator shares its CPUs with the servers at equal priority: %v", err))
			return
		}
	}
}

func (r *run) startWorker(config workerConfig, cpus []int, processorCount int) (*workerProcess, error) {
	basePath := filepath.Join(r.getLogDirectory(), fmt.Sprintf("shard-%d-worker-%d", config.Settings.Shard.Index, config.Settings.Worker.Index))
	if r.ProfileWorkers {
		config.ProfilePath = basePath + ".pprof"
	}
	logFile, err := os.Create(basePath + ".log")
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	worker := &workerProcess{command: exec.Command(r.Binary, WorkerCommandName), ready: make(chan struct{}), exited: make(chan struct{})}
	worker.command.Stderr, worker.command.Env = logFile, append(os.Environ(), fmt.Sprintf("GOMAXPROCS=%d", processorCount))
	if worker.input, err = worker.command.StdinPipe(); err != nil {
		return nil, err
	}
	output, err := worker.command.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := localcluster.StartPinned(worker.command, cpus, nil); err != nil {
		return nil, err
	}
	go worker.followOutput(output, logFile.Name())
	worker.sendLine(config)
	return worker, nil
}

func (w *workerProcess) sendLine(value any) {
	// An error means that the worker has exited, which followOutput reports.
	_ = json.NewEncoder(w.input).Encode(value)
}

func (w *workerProcess) followOutput(output io.Reader, logPath string) {
	markReady := sync.OnceFunc(func() { close(w.ready) })
	for decoder := json.NewDecoder(output); ; markReady() {
		var status generator.Status
		if decoder.Decode(&status) != nil {
			break
		}
		w.mutex.Lock()
		w.status = status
		w.mutex.Unlock()
	}
	if err := w.command.Wait(); err != nil {
		const maxLogBytes = 3000
		log, _ := os.ReadFile(logPath)
		w.exitError = fmt.Errorf("a generator worker ended with %w; start of %s:\n%s", err, logPath, log[:min(len(log), maxLogBytes)])
	}
	close(w.exited)
}

// runPlan tells the workers the start time and waits until all have finished, or one has failed.
func (p *workerPool) runPlan(ctx context.Context, start time.Time) error {
	results := make(chan error, len(p.workers))
	for _, worker := range p.workers {
		worker.sendLine(start)
		go func() {
			<-worker.exited
			results <- worker.exitError
		}()
	}
	for range p.workers {
		select {
		case <-ctx.Done():
			return fmt.Errorf("the run was interrupted: %w", context.Cause(ctx))
		case err := <-results:
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// getStatus returns the sum of the workers' latest statuses.
func (p *workerPool) getStatus() generator.Status {
	var total generator.Status
	for _, worker := range p.workers {
		worker.mutex.Lock()
		total.Add(worker.status)
		worker.mutex.Unlock()
	}
	return total
}

// readCPUTime returns the CPU time of the running workers, or 0 if the system does not report it.
func (p *workerPool) readCPUTime() (total time.Duration) {
	for _, worker := range p.workers {
		if cpuTime, err := readPreciseCPUTime(worker.command.Process.Pid); err == nil {
			total += cpuTime
		}
	}
	return total
}

// stop ends the workers that still run and waits for them.
func (p *workerPool) stop() {
	for _, worker := range p.workers {
		_ = worker.input.Close()
		defer time.AfterFunc(workerStopTimeout, func() { _ = worker.command.Process.Kill() }).Stop()
	}
	for _, worker := range p.workers {
		<-worker.exited
	}
	// The file exists only if there were several workers.
	_ = os.Remove(p.sharedMemoryPath)
}
