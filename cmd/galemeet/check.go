package main

import (
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/galewood-learning/galemeet/internal/loadtest/history"
	"github.com/galewood-learning/galemeet/internal/loadtest/report"
)

// minTimelineInterval keeps a timeline from having more lines than the session has pictures.
const minTimelineInterval = 20 * time.Millisecond

func init() { registerCommand(newCheckCommand) }

type checkOptions struct {
	reportPath    string
	printsJSON    bool
	printsMetrics bool
	session       uint32
	interval      time.Duration
}

func newCheckCommand() *cobra.Command {
	var options checkOptions
	command := &cobra.Command{
		Use:   "check HISTORY_DIRECTORY",
		Short: "Score a recorded load test and check the promises again",
		Long: "Score a recorded load test and check the promises again.\n\n" +
			"The exit status is 0 only if the run is valid, breaks no promise and meets every pass criterion.",
		Example: "  galemeet bench scenarios/smoke.yaml --history /tmp/smoke\n  galemeet check /tmp/smoke --report smoke.json\n  galemeet check /tmp/smoke --session 12",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if !command.Flags().Changed("session") {
				return checkHistory(command.OutOrStdout(), arguments[0], options)
			}
			if options.interval < minTimelineInterval {
				return fmt.Errorf("--interval must be at least %v, got %v", minTimelineInterval, options.interval)
			}
			return report.WriteSessionTimeline(command.OutOrStdout(), arguments[0], history.SessionID(options.session), options.interval)
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.reportPath, "report", "", "write the JSON report to `FILE`, and the HTML report beside it")
	flags.BoolVar(&options.printsJSON, "json", false, "print the JSON report instead of the table")
	flags.BoolVar(&options.printsMetrics, "metrics", false, "print every metric instead of the table")
	flags.Uint32Var(&options.session, "session", 0, "print the timeline of the session with this `ID` instead of the table")
	flags.DurationVar(&options.interval, "interval", time.Second, "time between two lines of media statistics in a timeline")
	command.MarkFlagsMutuallyExclusive("json", "metrics", "session")
	command.MarkFlagsMutuallyExclusive("report", "session")
	return command
}

func checkHistory(output io.Writer, directory string, options checkOptions) error {
	result, err := report.Evaluate(directory)
	if err != nil {
		return err
	}
	write := result.WriteTable
	if options.printsJSON {
		write = result.WriteJSON
	} else if options.printsMetrics {
		write = result.WriteMetrics
	}
	if err := write(output); err != nil {
		return err
	}
	if options.reportPath != "" {
		if err := result.WriteFiles(options.reportPath); err != nil {
			return err
		}
	}
	if !result.Passed {
		return fmt.Errorf("scenario %s: %s", result.Scenario, strings.ToLower(result.GetVerdict()))
	}
	return nil
}
