//go:build !linux && !darwin

package globalcontroller

import "errors"

func readFreeDiskBytes(string) (uint64, error) { return 0, errors.ErrUnsupported }
