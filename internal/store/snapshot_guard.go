package store

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"sync"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.uber.org/zap/zapcore"
)

// snapshotSavedMessage is what etcd's HTTP handler logs between saving a leader's snapshot and passing it to Raft.
const snapshotSavedMessage = "received and saved database snapshot"

// SnapshotFilter reports whether the database file at path, which the member senderID has sent, may replace this member's.
type SnapshotFilter func(ctx context.Context, path string, senderID types.ID) (isAccepted bool)

// GetSnapshotPath returns the file in which etcd saves the Raft snapshot with index.
func GetSnapshotPath(dataDirectory string, index uint64) string {
	return filepath.Join(dataDirectory, "member", "snap", fmt.Sprintf("%016x.snap.db", index))
}

// snapshotGuard applies a SnapshotFilter. It is a log core, because etcd calls no other code of its host at that point.
type snapshotGuard struct {
	zapcore.Core
	ctx           context.Context
	dataDirectory string
	filter        SnapshotFilter

	mutex sync.Mutex
	// acceptedIndex names a file that now belongs to Raft. A repeated transfer does not replace it.
	acceptedIndex uint64
}

func (g *snapshotGuard) Enabled(level zapcore.Level) bool { return level == zapcore.InfoLevel }

func (g *snapshotGuard) With([]zapcore.Field) zapcore.Core { return g }

func (g *snapshotGuard) Check(entry zapcore.Entry, checked *zapcore.CheckedEntry) *zapcore.CheckedEntry {
	if entry.Message != snapshotSavedMessage || g.filter == nil {
		return checked
	}
	return checked.AddCore(entry, g)
}

// Write aborts the request of a rejected snapshot. The leader then sends another.
func (g *snapshotGuard) Write(_ zapcore.Entry, fields []zapcore.Field) error {
	var index uint64
	var senderID types.ID
	for _, field := range fields {
		switch field.Key {
		case "incoming-snapshot-index":
			index = uint64(field.Integer)
		case "remote-snapshot-sender-id":
			senderID, _ = types.IDFromString(field.String) // etcd has formatted it.
		}
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if path := GetSnapshotPath(g.dataDirectory, index); index != g.acceptedIndex && !g.filter(g.ctx, path, senderID) {
		_ = os.Remove(path) // Raft does not know the file, so it is never read.
		panic(http.ErrAbortHandler)
	}
	g.acceptedIndex = index
	return nil
}
