//go:build !linux

package node

import "github.com/galewood-learning/galemeet/internal/pki"

// ApplyTimerSlack has an effect only on Linux.
func ApplyTimerSlack(pki.Role) error { return nil }
