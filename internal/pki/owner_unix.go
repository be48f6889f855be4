//go:build unix

package pki

import (
	"os"
	"syscall"
)

// copyOwner gives file the user of original. The group has no access, so it is irrelevant.
func copyOwner(file *os.File, original os.FileInfo) error {
	return file.Chown(int(original.Sys().(*syscall.Stat_t).Uid), -1)
}
