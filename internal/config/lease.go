package config

import (
	"fmt"
	"time"
)

// Lease has the lease durations. All nodes must use the same values.
type Lease struct {
	// NodeDuration is the least time from a node's failure to the move of its meetings.
	// A node that stalls for longer pauses its media.
	NodeDuration time.Duration `yaml:"node_duration"`
	// ZoneDuration is the same for a whole zone.
	ZoneDuration time.Duration `yaml:"zone_duration"`
}

func getDefaultLease() Lease {
	return Lease{NodeDuration: 500 * time.Millisecond, ZoneDuration: 10 * time.Second}
}

func (l Lease) validate() error {
	if l.NodeDuration < 100*time.Millisecond || l.ZoneDuration < 2*l.NodeDuration {
		return fmt.Errorf("lease.node_duration is %v and lease.zone_duration is %v; expected at least 100ms, and twice node_duration",
			l.NodeDuration, l.ZoneDuration)
	}
	return nil
}
