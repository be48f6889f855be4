package config

import (
	"fmt"
	"math"
)

// Forwarder has the settings that all forwarders share.
type Forwarder struct {
	// EgressLimitMbps bounds the IP egress of one forwarder. With zero, only its CPU does.
	EgressLimitMbps float64 `yaml:"egress_limit_mbps,omitempty"`
	// MaxPaddingShare is the share of a viewer's bytes that a busy forwarder may add as
	// padding, so that more packets have one size and share a system call message.
	MaxPaddingShare float64 `yaml:"max_padding_share"`
	// DisableSegmentation turns UDP segmentation offload off. It gains compatibility with
	// a kernel or driver that corrupts segmented sends, and is off because it multiplies
	// the CPU per packet (journal/send-path.md). Turn it on only for such a defect.
	DisableSegmentation bool `yaml:"disable_segmentation,omitempty"`
	// ProviderNetworksFile lists "CIDR NAME" pairs that group client addresses by provider. An address
	// outside them is grouped by its /16 or, for IPv6, its /32.
	ProviderNetworksFile string `yaml:"provider_networks_file,omitempty"`
	// DisableProviderGroups makes each viewer back off on its own at a shared bottleneck. That saves
	// the groups' padding, about 6% of the bottleneck, but overloads or underuses it, so it is off.
	// Turn it on if addresses say nothing about the path, as behind a proxy (journal/provider-groups.md).
	DisableProviderGroups bool `yaml:"disable_provider_groups,omitempty"`
}

func getDefaultForwarder() Forwarder { return Forwarder{MaxPaddingShare: 0.2} }

func (f Forwarder) validate() error {
	if !(f.EgressLimitMbps >= 0) || math.IsInf(f.EgressLimitMbps, 1) {
		return fmt.Errorf("forwarder.egress_limit_mbps is %v; expected a finite number of 0 or more", f.EgressLimitMbps)
	}
	if !(f.MaxPaddingShare >= 0 && f.MaxPaddingShare <= 0.5) {
		return fmt.Errorf("forwarder.max_padding_share is %v; expected 0 to 0.5", f.MaxPaddingShare)
	}
	return nil
}
