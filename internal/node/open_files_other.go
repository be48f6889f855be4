//go:build !unix

package node

import "math"

// GetOpenFileLimit returns a number that no process reaches, because the system has no such limit.
func GetOpenFileLimit() int { return math.MaxInt32 }

// GrowDescriptorTable does nothing.
func GrowDescriptorTable(int) {}
