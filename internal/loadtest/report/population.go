package report

import (
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
)

// writePopulationRows writes one row for each link class, with a column for each of scenario.PopulationMetrics.
func (r *Report) writePopulationRows(columns io.Writer) {
	if len(r.Population) > 0 {
		fmt.Fprintln(columns, "LINK CLASS\tMAIN FROZEN\tTHUMBNAIL FROZEN\tMISSING AUDIO\tMAIN RENDERED\tLATE DOWNSHIFTS\tLATE UPSHIFTS")
		fmt.Fprintln(columns, "\ts/h\ts/h\ts/h\tkbps\tshare\tshare")
	}
	for _, linkClass := range slices.Sorted(maps.Keys(r.Population)) {
		fmt.Fprint(columns, linkClass)
		for _, name := range scenario.PopulationMetrics {
			fmt.Fprint(columns, "\t", formatNumber(r.Population[linkClass][name].GetValue()))
		}
		fmt.Fprintln(columns)
	}
}
