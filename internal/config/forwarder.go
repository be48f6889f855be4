package config

import "fmt"

// Forwarder has the settings that all forwarders share.
type Forwarder struct {
	// EgressLimitMbps bounds the IP egress of one forwarder. With zero, only its CPU does.
	EgressLimitMbps float64 `yaml:"egress_limit_mbps,omitempty"`
}

func getDefaultForwarder() Forwarder { return Forwarder{} }

func (f Forwarder) validate() error {
	if !(f.EgressLimitMbps >= 0) {
		return fmt.Errorf("forwarder.egress_limit_mbps is %v; expected 0 or more", f.EgressLimitMbps)
	}
	return nil
}
