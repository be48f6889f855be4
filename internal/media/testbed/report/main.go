// Command report prints the test bed's figures for docs/bandwidth.md.
//
//	go run ./internal/media/testbed/report [-seed N] [-viewers N] [-case NAME] [-cohorts]
//	go run ./internal/media/testbed/report -case provider-collapse -viewers 11000 [-plot FILE]
package main

import (
	"flag"
	"fmt"
	"os"
	"sync"
	"text/tabwriter"
	"time"

	"github.com/galewood-learning/galemeet/internal/media/testbed"
)

const providerCollapseName = "provider-collapse"

func main() {
	seed := flag.Uint64("seed", 1, "random seed")
	viewerCount := flag.Int("viewers", 1000, "viewers per case")
	caseName := flag.String("case", "", "run only this case; "+providerCollapseName+" runs only if named")
	hasCohorts := flag.Bool("cohorts", false, "add a row per cohort")
	plotPath := flag.String("plot", "", "write the shared link's rates to this SVG file")
	flag.Parse()

	names, scenarios := selectScenarios(*caseName, *seed, *viewerCount)
	if len(names) == 0 {
		fmt.Fprintf(os.Stderr, "unknown case %q\n", *caseName)
		os.Exit(2)
	}
	results := make([]testbed.Result, len(scenarios))
	var group sync.WaitGroup
	for index, scenario := range scenarios {
		group.Go(func() { results[index] = testbed.Run(scenario) })
	}
	group.Wait()

	printViewers(names, results, *hasCohorts)
	if *caseName != providerCollapseName {
		return
	}
	printSharedLink(names, results, scenarios[0].SharedLink)
	if *plotPath != "" {
		if err := os.WriteFile(*plotPath, plotSharedLink(names, results), 0o644); err != nil {
			fmt.Fprintln(os.Stderr, err)
			os.Exit(1)
		}
	}
}

func selectScenarios(caseName string, seed uint64, viewerCount int) (names []string, scenarios []testbed.Scenario) {
	if caseName == providerCollapseName {
		coordinated := testbed.BuildProviderCollapse(seed, viewerCount)
		isolated, independent := coordinated, coordinated
		isolated.IsIsolated, independent.IsUncoordinated = true, true
		return []string{"coordinated", "no summaries", "independent"}, []testbed.Scenario{coordinated, isolated, independent}
	}
	for _, c := range testbed.Cases {
		if caseName == "" || caseName == c.Name {
			names, scenarios = append(names, c.Name), append(scenarios, c.Build(seed, viewerCount))
		}
	}
	return names, scenarios
}

func printViewers(names []string, results []testbed.Result, hasCohorts bool) {
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "case\tsmooth\tenhancement\tdrops\tdown<2s\tdown p50\tdown max\tup<2s\tup<5s\tup p50\tstart<2s\treversals p95\tdownswitches\tprobe kbps\tkeyframes/min")
	for index, result := range results {
		cohorts := []string{""}
		if hasCohorts {
			cohorts = append(cohorts, result.ListCohorts()...)
		}
		for _, cohort := range cohorts {
			s := result.Summarize(cohort)
			fmt.Fprintf(table, "%s %s\t%.3f\t%.3f\t%d\t%.4f\t%.2f\t%s\t%.3f\t%.3f\t%.2f\t%.3f\t%.1f\t%.2f\t%.1f\t%.1f\n", names[index], cohort,
				s.SmoothShare, s.EnhancementRatio, s.DownshiftCount, s.DownshiftShareWithin2s, s.DownshiftMedian.Seconds(),
				formatSeconds(s.DownshiftMax), s.UpshiftShareWithin2s, s.UpshiftShareWithin5s, s.UpshiftMedian.Seconds(), s.StartupShareWithin2s,
				s.ReversalsPerMinuteP95, s.DownswitchesPerViewer, s.ProbeKbps, result.KeyframesPerSourceMinute)
		}
	}
	table.Flush()
}

// printSharedLink prints each phase between the first and the last, from 5 s after its start.
func printSharedLink(names []string, results []testbed.Result, phases []testbed.SharedPhase) {
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\npolicy\tkbps per viewer\tutilization\tdrops\tvariation\tpadding")
	for index, result := range results {
		for phase := 1; phase < len(phases)-1; phase++ {
			s := result.SummarizeSharedLink(phases[phase].At+5*time.Second, phases[phase+1].At)
			fmt.Fprintf(table, "%s\t%.0f\t%.3f\t%.4f\t%.3f\t%.3f\n", names[index], phases[phase].KbpsPerViewer,
				s.Utilization, s.DropShare, s.ThroughputVariation, s.PaddingShare)
		}
	}
	table.Flush()
}

func formatSeconds(duration time.Duration) string {
	if duration == testbed.NeverCompleted {
		return "never"
	}
	return fmt.Sprintf("%.2f", duration.Seconds())
}
