// Package networkpath connects the servers and the clients of a benchmark on one machine.
//
// On loopback, a sender also pays for segmenting its messages and for queueing each datagram at its receiver.
// On a [Veth], it pays for one packet per message, as with a network card that has UDP segmentation offload.
// journal/veth-path.md has the design and its measurements.
package networkpath

import "fmt"

// ServerAddress is the servers' address outside 127.0.0.0/8, from a documentation range (RFC 5737).
const ServerAddress = "192.0.2.1"

// Kind selects a path. It implements pflag.Value.
type Kind string

// The kinds. The zero value also means KindLoopback.
const (
	KindLoopback Kind = "loopback"
	KindVeth     Kind = "veth"
)

// FlagUsage describes a command-line flag of type Kind.
const FlagUsage = "path between servers and clients; veth has segmentation offload, and needs Linux and root"

// VethNote marks the report of a run on a Veth.
const VethNote = "the network path is veth, whose CPU figures are not comparable with those on loopback"

// Set parses name.
func (k *Kind) Set(name string) error {
	if *k = Kind(name); *k != KindLoopback && *k != KindVeth {
		return fmt.Errorf("expected %s or %s", KindLoopback, KindVeth)
	}
	return nil
}

func (k *Kind) String() string { return string(*k) }

// Type lists the values for a help text.
func (k *Kind) Type() string { return string(KindLoopback + "|" + KindVeth) }

// VethOptions configures CreateVeth.
type VethOptions struct {
	// SenderCPUs has the disjoint CPU sets of the pinned media servers. Each set gets transmit queues of its own.
	SenderCPUs [][]int
	// ReceiverCPUs do the kernel's receive work for the clients. Without any, the kernel chooses.
	ReceiverCPUs []int
}
