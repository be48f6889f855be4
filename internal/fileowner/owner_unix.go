//go:build unix

package fileowner

import (
	"errors"
	"io/fs"
	"os"
	"syscall"
)

func getUserID(info os.FileInfo) int { return int(info.Sys().(*syscall.Stat_t).Uid) }

// CopyAccess gives target the owner, group and permissions of the file at sourcePath, if that exists.
func CopyAccess(sourcePath string, target *os.File) error {
	info, err := os.Stat(sourcePath)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	// A group without permissions is not copied, because the owner need not be a member of it.
	groupID := -1
	if info.Mode().Perm()&0o070 != 0 {
		groupID = int(info.Sys().(*syscall.Stat_t).Gid)
	}
	return errors.Join(target.Chown(getUserID(info), groupID), target.Chmod(info.Mode().Perm()))
}
