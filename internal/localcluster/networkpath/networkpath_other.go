//go:build !linux

package networkpath

import "errors"

var errNeedsLinux = errors.New("network namespaces need Linux")

// Veth needs Linux, so it is always nil.
type Veth struct{}

// EnterClientNamespace returns an error.
func EnterClientNamespace(Kind) error { return errNeedsLinux }

// CreateVeth returns an error.
func CreateVeth(VethOptions) (*Veth, error) { return nil, errNeedsLinux }

// RunInServerNamespace calls action.
func (*Veth) RunInServerNamespace(action func() error) error { return action() }

// CheckDelivery returns nil.
func (*Veth) CheckDelivery() error { return nil }

// Close returns nil.
func (*Veth) Close() error { return nil }
