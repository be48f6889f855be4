package scenario

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
)

// TracePacketBytes is the size of one delivery opportunity of a Mahimahi trace.
const TracePacketBytes = 1500

// Trace is a Mahimahi packet delivery trace. It starts with the run and repeats.
type Trace struct {
	// Opportunities never decrease. The last one is positive and is the period of the trace.
	Opportunities []time.Duration
}

func parseTrace(content string) (*Trace, error) {
	trace := &Trace{}
	var previous uint64
	for index, line := range strings.Split(content, "\n") {
		if line = strings.TrimSpace(line); line == "" {
			continue
		}
		milliseconds, err := strconv.ParseUint(line, 10, 32)
		if err != nil {
			return nil, fmt.Errorf("trace line %d: expected a time in whole milliseconds, got %.40q", index+1, line)
		}
		if milliseconds < previous {
			return nil, fmt.Errorf("trace line %d: times must not decrease, got %d after %d", index+1, milliseconds, previous)
		}
		previous = milliseconds
		trace.Opportunities = append(trace.Opportunities, time.Duration(milliseconds)*time.Millisecond)
	}
	if previous == 0 {
		return nil, errors.New("the trace has no delivery opportunity after time 0")
	}
	return trace, nil
}

// GetMeanKbps returns the capacity of the trace, averaged over interval.
func (t *Trace) GetMeanKbps(interval Interval) float64 {
	packetCount := t.countThrough(interval.End) - t.countThrough(interval.Start)
	return float64(packetCount) * TracePacketBytes * 8 / 1000 / interval.GetDuration().Seconds()
}

// countThrough returns the number of opportunities up to and including time at.
func (t *Trace) countThrough(at time.Duration) int {
	period := t.Opportunities[len(t.Opportunities)-1]
	count, _ := slices.BinarySearch(t.Opportunities, at%period+1)
	return int(at/period)*len(t.Opportunities) + count
}
