package gateway

import (
	"sync"
	"time"

	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/roster"
)

// leaderClocks remembers the wall clock of each global controller that has led since the gateway's start.
// A clock has another name after a step, so the offset to its earlier time remains. It is safe for concurrent use.
type leaderClocks struct {
	mutex      sync.Mutex
	latestName string
	// bootOffsetsMs has, by name, the last AssignmentUpdate.leader_unix_ms minus the boot time of its arrival.
	bootOffsetsMs map[string]int64
}

func (c *leaderClocks) recordTime(leaderName string, unixMs int64) {
	offsetMs := unixMs - clock.ReadBootTime().Milliseconds()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.bootOffsetsMs == nil {
		c.bootOffsetsMs = map[string]int64{}
	}
	c.latestName, c.bootOffsetsMs[leaderName] = leaderName, offsetMs
}

// readOffset implements roster.Options.ReadClockOffset.
func (c *leaderClocks) readOffset(leaderName string) roster.ClockOffset {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if _, isKnown := c.bootOffsetsMs[leaderName]; !isKnown || leaderName == "" {
		leaderName = c.latestName
	}
	if leaderName == "" {
		return roster.ClockOffset{}
	}
	return roster.ClockOffset{LeaderName: leaderName, OffsetMs: c.bootOffsetsMs[leaderName] + clock.ReadBootTime().Milliseconds() - time.Now().UnixMilli()}
}
