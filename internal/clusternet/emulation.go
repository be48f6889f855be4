package clusternet

import (
	"net/netip"
	"sync/atomic"
	"time"
)

// Conditions is the emulated state of one node's internal network. Client traffic is not affected.
type Conditions struct {
	Rules []Rule `json:"rules,omitempty"`
	// LoadReportDelay is the age that a zone controller gives load figures before it passes them on.
	LoadReportDelay time.Duration `json:"load_report_delay,omitempty"`
}

// Rule applies a Path to the peers in a prefix. The effects of all matching rules add up.
type Rule struct {
	Peers netip.Prefix `json:"peers"`
	Path
}

// Path describes the traffic between this node and one peer. Dropping stalls a TCP connection.
type Path struct {
	DropInbound   bool          `json:"drop_inbound,omitempty"`
	DropOutbound  bool          `json:"drop_outbound,omitempty"`
	OutboundDelay time.Duration `json:"outbound_delay,omitempty"`
}

// Emulation holds the current Conditions. The Get methods of a nil Emulation report a perfect network.
type Emulation struct {
	state atomic.Pointer[emulationState]
}

type emulationState struct {
	conditions Conditions
	// replaced is closed when newer conditions apply.
	replaced chan struct{}
}

// NewEmulation returns an emulation with the initial conditions.
func NewEmulation(conditions Conditions) *Emulation {
	emulation := &Emulation{}
	emulation.SetConditions(conditions)
	return emulation
}

// SetConditions replaces the conditions.
func (e *Emulation) SetConditions(conditions Conditions) {
	if previous := e.state.Swap(&emulationState{conditions, make(chan struct{})}); previous != nil {
		close(previous.replaced)
	}
}

// GetLoadReportDelay returns Conditions.LoadReportDelay.
func (e *Emulation) GetLoadReportDelay() time.Duration {
	if e == nil {
		return 0
	}
	return e.state.Load().conditions.LoadReportDelay
}

// GetPath returns the current path to peer. It does not allocate.
func (e *Emulation) GetPath(peer netip.Addr) Path {
	if e == nil {
		return Path{}
	}
	return e.state.Load().getPath(peer)
}

func (s *emulationState) getPath(peer netip.Addr) Path {
	var path Path
	peer = peer.Unmap()
	for _, rule := range s.conditions.Rules {
		if rule.Peers.Contains(peer) {
			path.DropInbound = path.DropInbound || rule.DropInbound
			path.DropOutbound = path.DropOutbound || rule.DropOutbound
			path.OutboundDelay += rule.OutboundDelay
		}
	}
	return path
}

// waitWhile blocks while isBlocked holds for the path to peer. It returns false if canceled is closed first.
func (e *Emulation) waitWhile(peer netip.Addr, isBlocked func(Path) bool, canceled <-chan struct{}) bool {
	for {
		state := e.state.Load()
		if !isBlocked(state.getPath(peer)) {
			return true
		}
		select {
		case <-state.replaced:
		case <-canceled:
			return false
		}
	}
}
