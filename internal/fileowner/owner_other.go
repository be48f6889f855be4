//go:build !unix

package fileowner

import "os"

// getUserID treats every file as the process's own, because a new file inherits its directory's access list.
func getUserID(os.FileInfo) int { return os.Geteuid() }

// CopyAccess does nothing, because a new file inherits its directory's access list.
func CopyAccess(string, *os.File) error { return nil }
