//go:build !unix

package generator

import (
	"fmt"
	"runtime"
)

// mapSharedMemory is needed only by several worker processes, which need a Unix system.
func mapSharedMemory(path string, _ int) (memory []byte, unmap func() error, err error) {
	return nil, nil, fmt.Errorf("map %s: several worker processes are not supported on %s", path, runtime.GOOS)
}
