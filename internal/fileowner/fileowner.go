// Package fileowner detects files that a command shares with a node that runs as another user.
package fileowner

import "os"

// FindOtherUser returns the ID of the user that owns path, if path exists and this process runs as another user.
func FindOtherUser(path string) (userID int, isFound bool) {
	info, err := os.Stat(path)
	if err != nil {
		return 0, false
	}
	return getUserID(info), getUserID(info) != os.Geteuid()
}
