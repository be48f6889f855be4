package recovery

import (
	"bufio"
	"encoding/json"
	"os"

	"github.com/galewood-learning/galemeet/internal/config"
)

// recordedPeersFileName, in the data directory, lists the global controllers of the last change of the topology.
// After a crash of all members, they find each other with the cluster file from before or after that change.
const recordedPeersFileName = "peers.json"

// RecordPeers makes later starts consult controllers in addition to those of the cluster file.
func (m *Manager) RecordPeers(controllers []config.GlobalController) error {
	m.recordedPeersMutex.Lock()
	defer m.recordedPeersMutex.Unlock()
	return writeList(m.directory, recordedPeersFileName, controllers)
}

// readRecordedPeers only says whom to ask, never who votes.
func (d dataDirectory) readRecordedPeers() []config.GlobalController {
	return readList[config.GlobalController](d, recordedPeersFileName)
}

// writeList atomically replaces the file fileName in d.
func writeList[Item any](d dataDirectory, fileName string, items []Item) error {
	path := d.getPath(fileName)
	if err := writeSyncedFile(path+".new", func(file *bufio.Writer) error { return json.NewEncoder(file).Encode(items) }); err != nil {
		return err
	}
	if err := os.Rename(path+".new", path); err != nil {
		return err
	}
	return syncDirectory(string(d))
}

// readList returns nil if the file is absent or corrupt.
func readList[Item any](d dataDirectory, fileName string) (items []Item) {
	if content, err := os.ReadFile(d.getPath(fileName)); err != nil || json.Unmarshal(content, &items) != nil {
		return nil
	}
	return items
}
