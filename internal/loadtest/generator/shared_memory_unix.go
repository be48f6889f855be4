//go:build unix

package generator

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// mapSharedMemory maps byteCount bytes of the file at path, which it creates if
// needed. Every process that maps the same path sees the same memory.
func mapSharedMemory(path string, byteCount int) (memory []byte, unmap func() error, err error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, nil, err
	}
	defer file.Close()
	if err := file.Truncate(int64(byteCount)); err != nil {
		return nil, nil, err
	}
	memory, err = unix.Mmap(int(file.Fd()), 0, byteCount, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, nil, fmt.Errorf("map %s: %w", path, err)
	}
	return memory, func() error { return unix.Munmap(memory) }, nil
}
