package engine

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBusyLoopBindsToItsCoreUntilItIsQuiet(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	s, permitted := newSimulation(1, minBoundSessionCount, 0), ListPermittedCores()
	defer s.loop.unbindCore()
	// The simulated loop is the first of at least two, whatever the number of cores.
	s.loop.config.Cores = append(permitted, permitted...)
	s.loop.siblings = append(s.loop.siblings, make([]*Loop, len(s.loop.config.Cores)-1)...)
	s.runTicks(1000)
	require.Equal(t, permitted[:1], ListPermittedCores())

	s.loop.governor.ObserveWait(time.Minute, time.Minute)
	s.loop.now += time.Minute
	s.loop.runMaintenance()
	require.Equal(t, permitted, ListPermittedCores())
}
