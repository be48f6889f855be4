package config

import (
	"errors"
	"fmt"
	"time"
)

// Placement has the settings of the global controller's placement.
type Placement struct {
	// Rebalancing moves meetings off hot and slow forwarders.
	Rebalancing bool `yaml:"rebalancing"`
	// FailoverReserve is the share of capacity that re-homing may use and new joins may not.
	FailoverReserve float64 `yaml:"failover_reserve"`
}

func getDefaultPlacement() Placement {
	return Placement{Rebalancing: true, FailoverReserve: 0.1}
}

func (p Placement) validate() error {
	if !(p.FailoverReserve >= 0 && p.FailoverReserve <= 0.5) {
		return fmt.Errorf("placement.failover_reserve is %v; expected 0 to 0.5", p.FailoverReserve)
	}
	return nil
}

// Provisioner says how an overflow zone starts and stops.
type Provisioner struct {
	// StartCommand and StopCommand are argument vectors. Both must be idempotent.
	StartCommand []string `yaml:"start_command,omitempty"`
	StopCommand  []string `yaml:"stop_command,omitempty"`
	// BootTime is the expected time from a start request until the zone's processes run.
	BootTime time.Duration `yaml:"boot_time,omitempty"`
}

func (p Provisioner) validate() error {
	if len(p.StartCommand) == 0 || len(p.StopCommand) == 0 {
		return errors.New("an overflow zone needs start_command and stop_command")
	}
	return nil
}
