package recovery

import (
	"bufio"
	"encoding/json"
	"os"
	"slices"

	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/store"
)

// recordedPeersFileName, in the data directory, lists the global controllers of the last change of the topology.
// After a crash of all members, they find each other with the cluster file from before or after that change.
const recordedPeersFileName = "peers.json"

// startedPeersFileName, in the data directory, lists the members of the store at this one's last start. Their
// DNS names in the cluster file can resolve to other hosts at the next start, before that file has been applied again.
const startedPeersFileName = "started-peers.json"

// recordStartedPeers keeps those of the known controllers that belong to the group of member.
func (m *Manager) recordStartedPeers(member *store.Member) {
	group, previous := member.GetMembership(), readList[config.GlobalController](m.directory, startedPeersFileName)
	peers := config.MergeGlobalControllers(slices.DeleteFunc(slices.Concat(m.configured.GlobalControllers, previous), func(candidate config.GlobalController) bool {
		return m.findMember(group, candidate.StorePeerAddress) == nil
	}))
	if slices.Equal(peers, previous) {
		return
	}
	if err := writeList(m.directory, startedPeersFileName, peers); err != nil {
		m.environment.Logger.Error("the addresses of the other store members were not recorded", "error", err)
	}
}

// RecordPeers makes later starts consult controllers in addition to those of the cluster file.
func (m *Manager) RecordPeers(controllers []config.GlobalController) error {
	m.recordedPeersMutex.Lock()
	defer m.recordedPeersMutex.Unlock()
	return writeList(m.directory, recordedPeersFileName, controllers)
}

// readRecordedPeers only says whom to ask, never who votes.
func (d dataDirectory) readRecordedPeers() []config.GlobalController {
	return append(readList[config.GlobalController](d, recordedPeersFileName), readList[config.GlobalController](d, startedPeersFileName)...)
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
