package score

import "github.com/galewood-learning/galemeet/internal/loadtest/scenario"

// listTimeWithoutSource returns the parts of period in which no source of the viewer's main tile is capturing.
func (v *viewer) listTimeWithoutSource(period interval) intervals {
	var capturing []interval
	for _, s := range v.spans {
		if s.isMain {
			capturing = append(capturing, s.interval)
		}
	}
	return intervals{period.Intersect(makeInterval(v.scoredFrom, v.End))}.Subtract(scenario.MergeIntervals(capturing...))
}
