package config

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/internal/placement"
)

// Placement has the settings of the global controller's placement.
type Placement struct {
	// Rebalancing moves meetings off hot and slow forwarders.
	Rebalancing bool `yaml:"rebalancing"`
	// FailoverReserve is the share of capacity that new meetings may not use. Running meetings may use half of it, and re-homing all.
	FailoverReserve float64 `yaml:"failover_reserve"`
	// ToleratedForwarderFailures is the number of forwarders whose members keep their base layers if all fail together. Zero selects 1.
	ToleratedForwarderFailures int `yaml:"tolerated_forwarder_failures,omitempty"`
	// Policy is "reservations", or "least-loaded" or "two-choices" for comparisons.
	Policy placement.Policy `yaml:"policy"`
	// OverflowIdleTimeout is how long an overflow zone stays unneeded before it drains and stops.
	OverflowIdleTimeout time.Duration `yaml:"overflow_idle_timeout"`
}

func getDefaultPlacement() Placement {
	return Placement{Rebalancing: true, FailoverReserve: 0.1, Policy: placement.PolicyReservations, OverflowIdleTimeout: 15 * time.Minute}
}

// Validate returns an error that names the first invalid setting.
func (p Placement) Validate() error {
	if !(p.FailoverReserve >= 0 && p.FailoverReserve <= 0.5) {
		return fmt.Errorf("placement.failover_reserve is %v; expected 0 to 0.5", p.FailoverReserve)
	}
	if p.ToleratedForwarderFailures < 0 {
		return fmt.Errorf("placement.tolerated_forwarder_failures is %d; expected 1 or more", p.ToleratedForwarderFailures)
	}
	if !slices.Contains(placement.ListPolicies(), p.Policy) {
		return fmt.Errorf("placement.policy is %q; expected one of %q", p.Policy, placement.ListPolicies())
	}
	if p.OverflowIdleTimeout <= 0 {
		return fmt.Errorf("placement.overflow_idle_timeout is %v; expected a positive duration", p.OverflowIdleTimeout)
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
	// CommandTimeout ends one run of a command. Zero selects 2 minutes.
	CommandTimeout time.Duration `yaml:"command_timeout,omitempty"`
}

func (p Provisioner) validate() error {
	if len(p.StartCommand) == 0 || len(p.StopCommand) == 0 || p.StartCommand[0] == "" || p.StopCommand[0] == "" {
		return errors.New("an overflow zone needs start_command and stop_command")
	}
	if p.BootTime < 0 || p.CommandTimeout < 0 {
		return fmt.Errorf("boot_time is %v and command_timeout is %v; expected no negative duration", p.BootTime, p.CommandTimeout)
	}
	return nil
}
