// Command peerbench runs a capacity scenario against another SFU, with the plan, the synthetic
// media, the history records and the scoring of galemeet bench. README.md has the commands.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/galewood-learning/galemeet/internal/affinity"
	"github.com/galewood-learning/galemeet/internal/loadtest/bench"
	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
	"github.com/galewood-learning/galemeet/internal/localcluster/networkpath"
)

// options holds the command line.
type options struct {
	peer             *peer
	binary           string
	scenario         *scenario.Scenario
	seed             uint64
	scale            float64
	historyDirectory string
	networkPath      networkpath.Kind
	// settings are keys of peer.settings, and environment has NAME=VALUE entries for the server.
	settings, environment []string
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := newCommand().ExecuteContext(ctx)
	stop()
	if err != nil {
		os.Exit(1)
	}
}

func newCommand() *cobra.Command {
	o := options{networkPath: networkpath.KindLoopback}
	var findsCapacity bool
	command := &cobra.Command{
		Use:          "peerbench livekit|galene BINARY SCENARIO",
		Short:        "Run a capacity scenario against another SFU",
		Args:         cobra.ExactArgs(3),
		SilenceUsage: true,
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := o.readArguments(arguments); err != nil {
				return err
			}
			if !command.Flags().Changed("seed") {
				o.seed = o.scenario.Seed
			}
			if err := networkpath.EnterClientNamespace(o.networkPath); err != nil {
				return err
			}
			return runBenchmark(command.Context(), o, findsCapacity)
		},
	}
	flags := command.Flags()
	flags.Uint64Var(&o.seed, "seed", 0, "replace the scenario's seed")
	flags.Float64Var(&o.scale, "scale", 1, "multiply each meeting_count")
	flags.StringVar(&o.historyDirectory, "history", "", "directory for the history and the server's log (default: a new temporary one)")
	flags.StringSliceVar(&o.settings, "setting", nil, "named server settings, listed in README.md")
	flags.StringArrayVar(&o.environment, "env", nil, "NAME=VALUE in the server's environment, such as GOGC=400")
	flags.Var(&o.networkPath, "network-path", networkpath.FlagUsage)
	flags.BoolVar(&findsCapacity, "find-capacity", false, "search the largest passing scale, starting at --scale")
	return command
}

func (o *options) readArguments(arguments []string) (err error) {
	if o.peer, err = findPeer(arguments[0], o.settings); err != nil {
		return err
	}
	if o.binary, err = filepath.Abs(arguments[1]); err != nil {
		return err
	}
	o.scenario, err = scenario.Load(arguments[2])
	return err
}

func runBenchmark(ctx context.Context, o options, findsCapacity bool) (err error) {
	if o.historyDirectory == "" {
		if o.historyDirectory, err = os.MkdirTemp("", "peerbench-"); err != nil {
			return err
		}
	}
	serverCPUs, err := pinDriver(o.scenario.Cluster.CoresPerForwarder)
	if err != nil {
		return err
	}
	if findsCapacity {
		return findCapacity(ctx, o, serverCPUs)
	}
	hasPassed, err := runScenario(ctx, o, serverCPUs)
	if err == nil && !hasPassed {
		err = errors.New("the run did not pass")
	}
	return err
}

// pinDriver returns the first serverCoreCount CPUs and moves this process to the others.
func pinDriver(serverCoreCount int) (serverCPUs []int, err error) {
	available := affinity.ListCPUs()
	if serverCoreCount == 0 || len(available) <= serverCoreCount {
		return nil, fmt.Errorf("cluster.cores_per_forwarder is %d; expected at least 1 and less than the %d available CPUs", serverCoreCount, len(available))
	}
	affinity.PinProcess(available[serverCoreCount:])
	return available[:serverCoreCount], nil
}

func findCapacity(ctx context.Context, o options, serverCPUs []int) error {
	// Nearby scales round to the same plan, which runs only once.
	verdictsBySessionCount := map[int]bool{}
	passing, failing, err := bench.SearchScale(o.scale, func(scale float64) (bool, error) {
		plan, err := scenario.NewPlan(o.scenario, o.seed, scale)
		if err != nil {
			return false, err
		}
		hasPassed, isKnown := verdictsBySessionCount[len(plan.Sessions)]
		if !isKnown {
			trial := o
			trial.scale, trial.historyDirectory = scale, filepath.Join(o.historyDirectory, fmt.Sprintf("scale-%g", scale))
			hasPassed, err = runScenario(ctx, trial, serverCPUs)
			verdictsBySessionCount[len(plan.Sessions)] = hasPassed
		}
		return hasPassed, err
	})
	if err != nil {
		return err
	}
	if passing == 0 {
		return fmt.Errorf("no scale passes, down to %g", failing)
	}
	fmt.Printf("Capacity search: the largest passing scale is %g and the smallest failing one is %g\n", passing, failing)
	return nil
}
