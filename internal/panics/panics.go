// Package panics reports the panics that a node contains, so that a defect
// that one client's input reaches ends that session or meeting and not the process.
package panics

import (
	"fmt"
	"log/slog"
	"os"
	"runtime/debug"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// fatalVariable is the environment variable that, unless empty, lets every panic end the process. The Makefile sets it for the tests.
const fatalVariable = "GALEMEET_FATAL_PANICS"

// Handler records the value of a contained panic. With a nil Handler, the panic continues.
type Handler func(value any)

// NewHandler returns a Handler that logs and counts each panic. In a test it returns nil, so that no panic goes unnoticed.
func NewHandler(logger *slog.Logger, registerer prometheus.Registerer) Handler {
	handler := newRecordingHandler(logger, registerer)
	if testing.Testing() || os.Getenv(fatalVariable) != "" {
		return nil
	}
	return handler
}

func newRecordingHandler(logger *slog.Logger, registerer prometheus.Registerer) Handler {
	counter := promauto.With(registerer).NewCounter(prometheus.CounterOpts{
		Name: "galemeet_contained_panics_total", Help: "Panics that ended one session or meeting instead of the process."})
	return func(value any) {
		counter.Inc()
		logger.Error("panic contained", "value", fmt.Sprint(value), "stack", string(debug.Stack()))
	}
}

// ReportPanic takes the result of recover, and returns whether there was a panic.
func (h Handler) ReportPanic(value any) bool {
	if value == nil {
		return false
	}
	if h == nil {
		panic(value)
	}
	h(value)
	return true
}

// RunTask calls task, and returns false if it has panicked.
func (h Handler) RunTask(task func()) (isComplete bool) {
	defer func() { isComplete = !h.ReportPanic(recover()) }()
	task()
	return true
}
