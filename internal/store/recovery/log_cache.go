package recovery

import (
	"os"
	"path/filepath"
	"slices"
	"sync"
)

// logCache holds the parsed write-ahead log of a stopped member. Parsing a large log outlasts the
// timeout of a request, so later requests must share the result of the first.
type logCache struct {
	mutex    sync.Mutex
	segments []os.FileInfo
	state    raftState
}

// readLog repeats its last successful result while all segments have the same identity, size, mode and
// modification time. The member must be stopped, and the caller must not modify the entries.
func (c *logCache) readLog(directory dataDirectory) (raftState, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	segments := directory.listLogSegments()
	if len(segments) > 0 && slices.EqualFunc(segments, c.segments, isFileUnchanged) {
		return c.state, nil
	}
	c.segments, c.state = nil, raftState{}
	state, err := directory.readLog()
	if err == nil {
		c.segments, c.state = segments, state
	}
	return state, err
}

// releaseLog frees the cached entries.
func (c *logCache) releaseLog() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.segments, c.state = nil, raftState{}
}

func isFileUnchanged(current, previous os.FileInfo) bool {
	return os.SameFile(current, previous) && current.Size() == previous.Size() && current.Mode() == previous.Mode() && current.ModTime().Equal(previous.ModTime())
}

// listLogSegments returns nil after any error, which readLog then reports.
func (d dataDirectory) listLogSegments() []os.FileInfo {
	path := d.getPath(memberDirectory, "wal")
	entries, err := os.ReadDir(path)
	if err != nil {
		return nil
	}
	segments := make([]os.FileInfo, len(entries))
	for index, entry := range entries {
		if segments[index], err = os.Stat(filepath.Join(path, entry.Name())); err != nil {
			return nil
		}
	}
	return segments
}
