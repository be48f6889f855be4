package main

import (
	"context"
	"runtime"
	"time"

	"github.com/spf13/cobra"

	"github.com/galewood-learning/galemeet/internal/node"
	"github.com/galewood-learning/galemeet/internal/pki"
	"github.com/galewood-learning/galemeet/internal/recorder"
)

func init() { registerCommand(newRecorderCommand) }

func newRecorderCommand() *cobra.Command {
	var options recorder.Options
	command := newNodeCommand(pki.RoleRecorder, "Run a recorder, which stores lessons",
		func(ctx context.Context, environment *node.Environment) error {
			return recorder.Run(ctx, environment, options)
		})
	flags := command.Flags()
	flags.StringVar(&options.DataDirectory, "data-directory", "", "this recorder's own directory for segments that the storage does not have yet")
	flags.Uint32Var(&options.Capacity, "capacity", uint32(recorder.RecordingsPerCore*runtime.GOMAXPROCS(0)), "most simultaneous recordings")
	flags.DurationVar(&options.DrainTimeout, "drain-timeout", time.Minute, "how long to wait for the last uploads after SIGTERM")
	cobra.CheckErr(command.MarkFlagRequired("data-directory"))
	return command
}
