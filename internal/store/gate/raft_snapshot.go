package gate

import (
	"context"
	"errors"

	"go.etcd.io/etcd/client/pkg/v3/types"
)

// acceptSnapshot implements store.SnapshotFilter. A leader sends its database to a running member that has
// fallen behind its log, and that copy gets the checks of a start.
func (g *Gate) acceptSnapshot(ctx context.Context, path string, senderID types.ID) bool {
	var senderName string
	for _, member := range g.identity.members {
		if member.ID == senderID {
			senderName = member.Name
		}
	}
	err := g.verifySnapshot(ctx, path, senderName)
	if err == nil {
		return true
	}
	g.mutex.RLock()
	member := g.member
	g.mutex.RUnlock()
	if errors.Is(err, errDamaged) && member != nil {
		g.environment.Logger.Error(damagedCopyMessage, "source", senderName, "error", errors.Join(err, member.ReplaceLeader(ctx, senderID)))
	} else {
		g.snapshotWarning.Do(func() {
			g.environment.Logger.Warn("store member cannot catch up yet", "source", senderName, "reason", err)
		})
	}
	return false
}

func (g *Gate) verifySnapshot(ctx context.Context, path, senderName string) error {
	if err := verifyDatabase(path); err != nil {
		return err
	}
	metadata, err := readDatabaseMetadata(path)
	if err != nil {
		return err
	}
	if err := verifyMembers(path, g.identity, metadata.base); err != nil {
		return err
	}
	peers, closePeers, err := dialGates(g.environment, g.options.Name)
	if err != nil {
		return err
	}
	defer closePeers()
	return g.compareCopy(ctx, path, senderName, peers)
}
