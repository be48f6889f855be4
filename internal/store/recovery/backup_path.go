package recovery

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"
)

// abandonedPartialAge is the time without a write after which a temporary file belongs to no running backup.
const abandonedPartialAge = 30 * time.Minute

// partialSuffixPattern matches what one or more calls of generatePartialPath append.
var partialSuffixPattern = regexp.MustCompile(`^(\.[A-Z2-7]{8}\.partial)+$`)

// generatePartialPath returns the path of a temporary file beside path that no overlapping backup uses.
func generatePartialPath(path string) string { return path + "." + rand.Text()[:8] + ".partial" }

// prepareBackupPath returns the file that a backup to path replaces, and deletes the temporary files of its killed backups.
func prepareBackupPath(path string) (string, error) {
	if information, err := os.Stat(path); err == nil && !information.Mode().IsRegular() {
		return "", fmt.Errorf("backup path %s is not a regular file", path)
	}
	if _, err := os.Readlink(path); err == nil {
		targetPath, err := filepath.EvalSymlinks(path)
		if err != nil {
			return "", fmt.Errorf("resolve symbolic link %s: %w", path, err)
		}
		path = targetPath
	}
	// A failed cleanup must not prevent the backup.
	entries, _ := os.ReadDir(filepath.Dir(path))
	for _, entry := range entries {
		if suffix, hasPrefix := strings.CutPrefix(entry.Name(), filepath.Base(path)); hasPrefix && partialSuffixPattern.MatchString(suffix) {
			if information, err := entry.Info(); err == nil && time.Since(information.ModTime()) > abandonedPartialAge {
				_ = os.Remove(path + suffix)
			}
		}
	}
	return path, nil
}
