package promisecheck

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
)

type outcome int

const (
	outcomeUnknown outcome = iota
	outcomeApplied
	outcomeRefused
)

func (o outcome) String() string { return []string{"unknown", "applied", "refused"}[o] }

// operation is one request of the feature workload. Its endTime is never while it runs.
type operation struct {
	startTime, endTime time.Duration
	outcome            outcome
	value              string
}

func (o operation) String() string {
	return fmt.Sprintf("%q (%v to %v, %v)", o.value, o.startTime.Round(time.Millisecond), o.endTime.Round(time.Millisecond), o.outcome)
}

// classifyClientError returns the outcome that the Go client documents for err.
func classifyClientError(err error) outcome {
	if err == nil {
		return outcomeApplied
	}
	if refusal, isRefused := errors.AsType[*signaling.Error](err); isRefused && refusal.Code != signaling.CodeOutcomeUnknown {
		return outcomeRefused
	}
	return outcomeUnknown
}

// writeLog has the writes of one sequential writer. A write never takes effect after a later one.
type writeLog []*operation

// listPossibleValues returns each value that a read between startTime and endTime may see. The initial value is empty.
func (r writeLog) listPossibleValues(startTime, endTime time.Duration) []string {
	values := []string{""}
	for _, write := range r {
		if write.outcome == outcomeApplied && write.endTime < startTime {
			values = []string{write.value}
		} else if write.outcome != outcomeRefused && write.startTime <= endTime && !slices.Contains(values, write.value) {
			values = append(values, write.value)
		}
	}
	return values
}

// featureRecord has what all loops of the feature workload share. Its mutex guards all their records.
type featureRecord struct {
	mutex sync.Mutex
	// counts has the number of operations by kind and outcome, and violations their descriptions by kind.
	counts     map[string]int
	violations map[string][]string
	// sessionContext ends with the test, and loopContext when the loops must start no further operation.
	sessionContext, loopContext context.Context
	loops                       sync.WaitGroup
}

func (f *featureRecord) runLocked(task func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	task()
}

// requireLocked reports a violation unless isSatisfied. The caller holds the mutex.
func (f *featureRecord) requireLocked(isSatisfied bool, kind, format string, arguments ...any) {
	if f.counts["check: "+kind]++; !isSatisfied {
		f.violations[kind] = append(f.violations[kind], fmt.Sprintf("at %v: ", readClock().Round(time.Millisecond))+fmt.Sprintf(format, arguments...))
	}
}

func (f *featureRecord) require(isSatisfied bool, kind, format string, arguments ...any) {
	f.runLocked(func() { f.requireLocked(isSatisfied, kind, format, arguments...) })
}

// recordOperation passes a new operation to store, with the mutex held, and then runs it.
func (f *featureRecord) recordOperation(kind, value string, store func(*operation), execute func() outcome) outcome {
	started := &operation{startTime: readClock(), endTime: never, value: value}
	f.runLocked(func() { store(started) })
	result := execute()
	f.runLocked(func() {
		started.endTime, started.outcome = readClock(), result
		f.counts[kind+" "+result.String()]++
	})
	return result
}

// startLoop calls runIteration with pauses of meanInterval on average, until loopContext ends.
func (f *featureRecord) startLoop(meanInterval time.Duration, runIteration func(iteration int)) {
	f.loops.Go(func() {
		for iteration := 0; f.loopContext.Err() == nil; iteration++ {
			runIteration(iteration)
			time.Sleep(rand.N(2 * meanInterval))
		}
	})
}

// featureTimeout outlasts the longest step and its recovery.
const featureTimeout = 3 * recoveryTimeout

// waitUntil reports a violation unless isReached within featureTimeout.
func (f *featureRecord) waitUntil(description string, isReached func() bool) bool {
	for deadline := readClock() + featureTimeout; f.sessionContext.Err() == nil && readClock() < deadline; time.Sleep(200 * time.Millisecond) {
		if isReached() {
			return true
		}
	}
	f.require(false, "progress", "timeout while waiting until %s", description)
	return false
}

func (f *featureRecord) waitUntilLocked(description string, isReached func() bool) bool {
	return f.waitUntil(description, func() (result bool) {
		f.runLocked(func() { result = isReached() })
		return result
	})
}

func (r *run) reportFeatures(f *featureRecord) {
	f.runLocked(func() {
		for _, name := range slices.Sorted(maps.Keys(f.counts)) {
			r.t.Logf("%7d %s", f.counts[name], name)
		}
		for kind, descriptions := range f.violations {
			for _, description := range descriptions[:min(len(descriptions), 5)] {
				r.t.Errorf("%s (%d violations): %s", kind, len(descriptions), description)
			}
		}
	})
}
