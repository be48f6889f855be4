// Command galemeet runs every role of the meeting service, and the operator's tools.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/galewood-learning/galemeet/internal/node"
	"github.com/galewood-learning/galemeet/internal/pki"
)

// commandConstructors has one entry per subcommand, added by the subcommand's file.
var commandConstructors []func() *cobra.Command

func registerCommand(constructor func() *cobra.Command) {
	commandConstructors = append(commandConstructors, constructor)
}

// newCommandGroup returns a command that only has subcommands. An unknown one is an error.
func newCommandGroup(name, summary string) *cobra.Command {
	return &cobra.Command{
		Use:   name,
		Short: summary,
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return command.Help() },
	}
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "galemeet",
		Short:         "A multi-zone video meeting service",
		Version:       getVersion(),
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	for _, constructor := range commandConstructors {
		root.AddCommand(constructor())
	}
	normalizeFlags(root)
	return root
}

func main() {
	if len(os.Args) > 1 {
		// A node that keeps its slack only needs more CPU time.
		_ = node.ApplyTimerSlack(pki.Role(os.Args[1]))
	}
	signals := []os.Signal{os.Interrupt, syscall.SIGTERM}
	// nohup ignores SIGHUP, and that must stay so.
	if !signal.Ignored(syscall.SIGHUP) {
		signals = append(signals, syscall.SIGHUP)
	}
	ctx, stop := signal.NotifyContext(context.Background(), signals...)
	// The first signal starts an orderly stop. A second one ends the process, except for SIGHUP,
	// which a closing terminal and its shell both send.
	context.AfterFunc(ctx, func() {
		signal.Ignore(syscall.SIGHUP)
		stop()
	})
	if err := newRootCommand().ExecuteContext(ctx); err != nil {
		if _, isLogged := errors.AsType[loggedError](err); !isLogged {
			fmt.Fprintln(os.Stderr, "galemeet:", err)
		}
		if errors.Is(err, errUnverifiedID) {
			os.Exit(unverifiedExitStatus)
		}
		os.Exit(1)
	}
}
