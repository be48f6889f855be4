package bench

import (
	"context"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime/debug"
	"runtime/pprof"
	"time"

	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/hugepages"
	"github.com/galewood-learning/galemeet/internal/loadtest/generator"
	"github.com/galewood-learning/galemeet/internal/loadtest/history"
	"github.com/galewood-learning/galemeet/internal/node"
	"github.com/galewood-learning/galemeet/internal/pki"
)

const (
	// WorkerCommandName is the hidden subcommand that calls RunWorker.
	WorkerCommandName = "bench-worker"
	// statusInterval is the greatest age of the counts from which a fault's target is resolved.
	statusInterval = 250 * time.Millisecond
	// maxHugePageBytes exceeds the heap of the largest worker.
	maxHugePageBytes = 8 << 30
)

// workerConfig is the first line of a worker's input. The second is the start time, and the end
// of the input stops the worker. Its output is one generator.Status per line, the first when it is ready.
type workerConfig struct {
	Settings         generator.Settings
	SecretsDirectory string
	// MemoryLimitBytes is the heap size at which the garbage collector runs more often, or 0.
	MemoryLimitBytes int64
	// ReservedHeapBytes is the part of the heap that is resident before the run starts.
	ReservedHeapBytes int64
	// ProfilePath, if set, receives a CPU profile.
	ProfilePath string
}

// RunWorker runs one generator process for the bench that writes input.
func RunWorker(ctx context.Context, input io.Reader, output io.Writer) error {
	decoder, encoder := json.NewDecoder(input), json.NewEncoder(output)
	var config workerConfig
	if err := decoder.Decode(&config); err != nil {
		return fmt.Errorf("read the worker's configuration: %w", err)
	}
	hugepages.AdviseHeap(int(min(config.MemoryLimitBytes, maxHugePageBytes)))
	node.GrowDescriptorTable(getOpenFileLimit())
	worker, err := newWorkerGenerator(config)
	if err != nil {
		return err
	}
	if config.MemoryLimitBytes > 0 {
		debug.SetMemoryLimit(config.MemoryLimitBytes)
	}
	hugepages.ReserveHeap(int(config.ReservedHeapBytes))
	if err := encoder.Encode(worker.CollectStatus()); err != nil {
		return err
	}
	var start time.Time
	if err := decoder.Decode(&start); err != nil {
		return fmt.Errorf("read the start time: %w", err)
	}
	if config.ProfilePath != "" {
		stopProfile, err := startProfile(config.ProfilePath)
		if err != nil {
			return err
		}
		defer stopProfile()
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		_, _ = io.Copy(io.Discard, input)
		cancel()
	}()
	go func() {
		for clock.Sleep(ctx, statusInterval) && encoder.Encode(worker.CollectStatus()) == nil {
		}
	}()
	return worker.Run(ctx, start)
}

// getOpenFileLimit returns the number of descriptors that a worker process may hold.
func getOpenFileLimit() int { return min(node.GetOpenFileLimit(), maxOpenFileCount) }

func newWorkerGenerator(config workerConfig) (*generator.Generator, error) {
	manifest, err := history.ReadManifest(config.Settings.HistoryDirectory)
	if err != nil {
		return nil, err
	}
	options, err := newGeneratorOptions(config.Settings, config.SecretsDirectory, manifest)
	if err != nil {
		return nil, err
	}
	return generator.New(options)
}

func newGeneratorOptions(settings generator.Settings, secretsDirectory string, manifest history.Manifest) (options generator.Options, err error) {
	options.Settings = settings
	if options.Plan, err = manifest.BuildPlan(); err != nil {
		return options, err
	}
	if options.Keyring, err = auth.LoadClusterKeyring(secretsDirectory); err != nil {
		return options, err
	}
	options.RootCAs, err = loadGatewayRoots(secretsDirectory, settings.IsLoopback)
	return options, err
}

// loadGatewayRoots returns the cluster's authority and, unless the cluster is local, the system's.
func loadGatewayRoots(secretsDirectory string, isLocal bool) (*x509.CertPool, error) {
	if isLocal {
		return pki.LoadAuthorities(secretsDirectory)
	}
	roots, err := x509.SystemCertPool()
	if err != nil {
		return nil, err
	}
	authority, err := os.ReadFile(filepath.Join(secretsDirectory, pki.AuthorityCertificateFile))
	roots.AppendCertsFromPEM(authority)
	return roots, err
}

// startProfile profiles the CPU until stop is called, which also writes a heap profile to PATH.heap.
func startProfile(path string) (stop func(), err error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	return func() {
		pprof.StopCPUProfile()
		// A profile is an aid, so its loss does not fail the run.
		_ = file.Close()
		if heapFile, err := os.Create(path + ".heap"); err == nil {
			_ = pprof.WriteHeapProfile(heapFile)
			_ = heapFile.Close()
		}
	}, pprof.StartCPUProfile(file)
}
