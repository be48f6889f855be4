//go:build !linux && !darwin

package diskspace

import "errors"

// ReadFreeBytes returns the space that an unprivileged process can use in the file system of a directory.
func ReadFreeBytes(string) (int64, error) { return 0, errors.ErrUnsupported }
