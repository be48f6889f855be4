package link

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"
)

// traceOpportunityBytes is what one line of a Mahimahi trace can deliver.
const traceOpportunityBytes = 1500

// Trace is a repeating schedule of delivery opportunities. It is immutable, so links can share it.
type Trace struct {
	// opportunities is sorted and not empty. Its last element is the period, which is positive.
	opportunities []time.Duration
}

// ParseTrace reads a Mahimahi trace: one time in milliseconds per line, in non-decreasing order,
// each an opportunity to deliver 1,500 bytes. The trace repeats after its last time.
func ParseTrace(reader io.Reader) (*Trace, error) {
	var opportunities []time.Duration
	var previous time.Duration
	scanner := bufio.NewScanner(reader)
	for lineNumber := 1; scanner.Scan(); lineNumber++ {
		line := strings.TrimSpace(scanner.Text())
		if line == "" {
			continue
		}
		milliseconds, err := strconv.ParseUint(line, 10, 32)
		if err != nil {
			return nil, fmt.Errorf("trace line %d: %q is not a time in milliseconds", lineNumber, line)
		}
		opportunity := time.Duration(milliseconds) * time.Millisecond
		if opportunity < previous {
			return nil, fmt.Errorf("trace line %d: time %v is before the previous time %v", lineNumber, opportunity, previous)
		}
		opportunities, previous = append(opportunities, opportunity), opportunity
	}
	if err := scanner.Err(); err != nil {
		return nil, fmt.Errorf("read trace: %w", err)
	}
	if previous == 0 {
		return nil, errors.New("trace has no time above 0 ms")
	}
	return &Trace{opportunities: opportunities}, nil
}

// GetMeanKbps returns the capacity over one period.
func (t *Trace) GetMeanKbps() float64 {
	return float64(len(t.opportunities)) * traceOpportunityBytes * nanosecondsPerByteAtOneKbps / float64(t.getPeriod())
}

// GetKbpsBetween returns the mean capacity in the interval [start, end), which must not be empty.
func (t *Trace) GetKbpsBetween(start, end time.Duration) float64 {
	count := t.countOpportunitiesBefore(end) - t.countOpportunitiesBefore(start)
	return float64(count) * traceOpportunityBytes * nanosecondsPerByteAtOneKbps / float64(end-start)
}

func (t *Trace) getPeriod() time.Duration { return t.opportunities[len(t.opportunities)-1] }

func (t *Trace) countOpportunitiesBefore(now time.Duration) int64 {
	if now <= 0 {
		return 0
	}
	// The offset is in (0, period], because a period's last opportunity is at its end.
	index, _ := slices.BinarySearch(t.opportunities, (now-1)%t.getPeriod()+1)
	return int64((now-1)/t.getPeriod())*int64(len(t.opportunities)) + int64(index)
}

func (t *Trace) getOpportunityTime(index int64) time.Duration {
	count := int64(len(t.opportunities))
	return time.Duration(index/count)*t.getPeriod() + t.opportunities[index%count]
}

// ListGaps returns the bounds of each pause of at least minDuration between two opportunities that
// overlaps [start, end).
func (t *Trace) ListGaps(start, end, minDuration time.Duration) (gaps [][2]time.Duration) {
	index, previous := t.countOpportunitiesBefore(start), time.Duration(0)
	if index > 0 {
		previous = t.getOpportunityTime(index - 1)
	}
	for ; previous < end; index++ {
		next := t.getOpportunityTime(index)
		if next-previous >= minDuration {
			gaps = append(gaps, [2]time.Duration{previous, next})
		}
		previous = next
	}
	return gaps
}
