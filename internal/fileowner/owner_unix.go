//go:build unix

package fileowner

import (
	"os"
	"syscall"
)

func getUserID(info os.FileInfo) int { return int(info.Sys().(*syscall.Stat_t).Uid) }
