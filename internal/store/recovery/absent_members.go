package recovery

import (
	"context"
	"slices"
	"sync"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/clock"
)

// absentMembersFileName, in the data directory, names the members without which this one has started while the store
// had no leader. Each may have held a restore then, and stays listed until it answers without a pending one.
const absentMembersFileName = "absent-members.json"

func (d dataDirectory) readAbsentNames() []string { return readList[string](d, absentMembersFileName) }

// recordAbsentMembers adds those of peers that vote in group and have no status in others.
func (m *Manager) recordAbsentMembers(group clusterIdentity, others []memberStatus, peers []peer) error {
	names := m.directory.readAbsentNames()
	for _, candidate := range peers {
		member := m.findMember(group.membership, candidate.peerAddress)
		hasAnswered := slices.ContainsFunc(others, func(status memberStatus) bool { return status.name == candidate.name })
		if member != nil && !member.Learner && !hasAnswered && !slices.Contains(names, candidate.name) {
			names = append(names, candidate.name)
		}
	}
	return writeList(m.directory, absentMembersFileName, names)
}

// startAbsenceWatch removes each name from absentMembersFileName once its member has answered, or has left the cluster.
func (m *Manager) startAbsenceWatch() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var task sync.WaitGroup
	task.Go(func() {
		if err := m.watchAbsentMembers(ctx); err != nil {
			m.environment.Logger.Error("the list of absent store members cannot be updated", "error", err)
		}
	})
	return func() {
		cancel()
		task.Wait()
	}
}

func (m *Manager) watchAbsentMembers(ctx context.Context) error {
	names := m.directory.readAbsentNames()
	if len(names) == 0 {
		return nil
	}
	peers, closePeers, err := dialMembers(m.environment.Network, m.environment.GetShardNumber(), listPeers(m.configured.GlobalControllers, m.directory.readRecordedPeers(), m.options.Name))
	if err != nil {
		return err
	}
	defer closePeers()
	peers = slices.DeleteFunc(peers, func(candidate peer) bool { return !slices.Contains(names, candidate.name) })
	for len(names) > 0 && err == nil && clock.Sleep(ctx, retryInterval) {
		for _, status := range collectStatuses(ctx, peers, &clusterpb.GetLogStatusRequest{}) {
			peers = slices.DeleteFunc(slices.Clone(peers), func(candidate peer) bool { return candidate.name == status.name && !status.last.isRestored() })
		}
		if len(peers) < len(names) {
			names = names[:0]
			for _, absent := range peers {
				names = append(names, absent.name)
			}
			err = writeList(m.directory, absentMembersFileName, names)
		}
	}
	return err
}
