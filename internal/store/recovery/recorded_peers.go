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
	path := m.directory.getPath(recordedPeersFileName)
	if err := writeSyncedFile(path+".new", func(file *bufio.Writer) error { return json.NewEncoder(file).Encode(controllers) }); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

// readRecordedPeers returns nil if the file is absent or corrupt. It only says whom to ask, never who votes.
func (d dataDirectory) readRecordedPeers() (controllers []config.GlobalController) {
	if content, err := os.ReadFile(d.getPath(recordedPeersFileName)); err != nil || json.Unmarshal(content, &controllers) != nil {
		return nil
	}
	return controllers
}
