package gate

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/clusternet"
	"github.com/galewood-learning/galemeet/internal/pki"
)

const (
	// barrierKey is never written. Deleting it passes through Raft without
	// changing the revision, also while an alarm refuses other writes.
	barrierKey = "gate/barrier"
	// barrierTimeout ends a barrier that was forwarded to a dead leader.
	barrierTimeout = 2 * time.Second
	pollInterval   = 5 * time.Millisecond
	chunkBytes     = 1 << 20
)

var errClosed = errors.New("store member is shutting down")

type sendFunc func(*clusterpb.ExportStateResponse) error

// Write sends content as parts of the database.
func (send sendFunc) Write(content []byte) (int, error) {
	for offset := 0; offset < len(content); offset += chunkBytes {
		if err := send(&clusterpb.ExportStateResponse{Database: content[offset:min(offset+chunkBytes, len(content))]}); err != nil {
			return offset, err
		}
	}
	return len(content), nil
}

// getServerLocked returns the running etcd server, or nil if the gate has not opened.
func (g *Gate) getServerLocked() (*etcdserver.EtcdServer, error) {
	if g.isClosed {
		return nil, errClosed
	}
	if g.member == nil {
		return nil, nil
	}
	select {
	case <-g.member.GetServer().StoppingNotify():
		return nil, errClosed
	default:
		return g.member.GetServer(), nil
	}
}

// GetLogStatus implements clusterpb.StoreGateServer.
func (g *Gate) GetLogStatus(ctx context.Context, request *clusterpb.GetLogStatusRequest) (*clusterpb.GetLogStatusResponse, error) {
	if err := clusternet.RequireCallerRole(ctx, pki.RoleGlobalController, pki.RoleOperator); err != nil {
		return nil, err
	}
	g.mutex.RLock()
	defer g.mutex.RUnlock()
	server, err := g.getServerLocked()
	var status memberStatus
	switch {
	case err != nil:
	case server == nil:
		status = g.readStoppedStatus(true)
	case server.Leader() != 0:
		status = memberStatus{isRunning: true, hasLeader: true, restoreID: readRestoreID(server)}
	default:
		status, err = g.readRunningStatus(ctx, server, request)
	}
	response := &clusterpb.GetLogStatusResponse{
		Running: status.isRunning, HasLeader: status.hasLeader,
		LastTerm: status.last.term, LastIndex: status.last.index, CurrentTerm: status.currentTerm,
		Unusable: status.isUnusable, RestoreId: status.restoreID,
	}
	if !status.writeTime.latest.IsZero() {
		response.LogAgeNs = new(int64(time.Since(status.writeTime.latest)))
	}
	return response, err
}

// readStoppedStatus returns the status of the data directory. With verifiesDatabase, it reads every page of the database.
func (g *Gate) readStoppedStatus(verifiesDatabase bool) memberStatus {
	state, databasePath, err := g.directory.readCachedState(&g.stoppedLog)
	if errors.Is(err, errNoData) {
		return memberStatus{name: g.options.Name}
	}
	if err == nil && g.directory.isRestoreRejected() {
		return memberStatus{name: g.options.Name, isUnusable: true, restoreID: state.restoreID}
	}
	if err == nil && verifiesDatabase {
		err = g.verification.verifyDatabase(databasePath)
	}
	var status memberStatus
	if err == nil {
		status, err = g.buildStatus(state)
	}
	if err != nil {
		g.unusableWarning.Do(func() {
			g.environment.Logger.Warn("data directory is unreadable and counts as a lost disk", "error", err)
		})
		return newUnusableStatus(g.options.Name)
	}
	return status
}

func (g *Gate) buildStatus(state raftState) (memberStatus, error) {
	writeTime, err := g.directory.readLogWriteTime()
	return memberStatus{
		name: g.options.Name, last: state.getLastPosition(), currentTerm: state.currentTerm,
		restoreID: state.restoreID, writeTime: timeInterval{earliest: writeTime, latest: writeTime},
	}, err
}

func readRestoreID(server *etcdserver.EtcdServer) uint64 {
	transaction := server.Backend().ReadTx()
	transaction.RLock()
	defer transaction.RUnlock()
	if _, values := transaction.UnsafeRange(schema.Meta, []byte(restoreIDKey), nil, 0); len(values) > 0 {
		return binary.BigEndian.Uint64(values[0])
	}
	return 0
}

func (g *Gate) readRunningStatus(ctx context.Context, server *etcdserver.EtcdServer, request *clusterpb.GetLogStatusRequest) (memberStatus, error) {
	for {
		state, err := g.directory.readLog()
		if err != nil {
			return memberStatus{}, err
		}
		if state.currentTerm >= request.GetMinTerm() {
			index, term := schema.ReadConsistentIndex(server.Backend().ReadTx())
			state.advanceBase(position{term: term, index: index})
			state.restoreID = readRestoreID(server)
			status, err := g.buildStatus(state)
			status.isRunning = true
			return status, err
		}
		// Raft adopts the term of any message, and otherwise ignores this one.
		err = server.Process(ctx, &raftpb.Message{
			Type: raftpb.MsgHeartbeatResp.Enum(), Term: new(request.GetMinTerm()),
			From: new(request.GetMemberId()), To: new(g.identity.memberID),
		})
		if err = errors.Join(err, waitForPoll(ctx)); err != nil {
			return memberStatus{}, err
		}
	}
}

func waitForPoll(ctx context.Context) error {
	clock.Sleep(ctx, pollInterval)
	return ctx.Err()
}

// ExportState implements clusterpb.StoreGateServer.
func (g *Gate) ExportState(request *clusterpb.ExportStateRequest, stream clusterpb.StoreGate_ExportStateServer) error {
	if err := clusternet.RequireCallerRole(stream.Context(), pki.RoleGlobalController, pki.RoleOperator); err != nil {
		return err
	}
	return g.exportState(stream.Context(), request.GetAfterBarrier(), stream.Send)
}

func (g *Gate) exportStopped(send sendFunc) error {
	return g.exportState(context.Background(), false, send)
}

// databaseSource is an open, immutable copy of the database.
type databaseSource interface {
	io.WriterTo
	io.Closer
}

func (g *Gate) exportState(ctx context.Context, afterBarrier bool, send sendFunc) error {
	state, database, err := g.openState(ctx, afterBarrier)
	if err != nil {
		return err
	}
	defer database.Close()
	header := &clusterpb.StateHeader{CurrentTerm: state.currentTerm, CommitIndex: state.commitIndex, ClusterId: state.clusterID}
	if err := send(&clusterpb.ExportStateResponse{Header: header}); err != nil {
		return err
	}
	for _, entry := range slices.Concat(state.appliedEntries, state.entries) {
		encoded, err := proto.Marshal(entry)
		if err == nil {
			err = send(&clusterpb.ExportStateResponse{Entries: [][]byte{encoded}})
		}
		if err != nil {
			return err
		}
	}
	_, err = database.WriteTo(send)
	return err
}

// openState holds the mutex only while it opens the database. A stopped member's
// file stays unchanged afterwards, because each start installs a new one.
func (g *Gate) openState(ctx context.Context, afterBarrier bool) (raftState, databaseSource, error) {
	g.mutex.RLock()
	defer g.mutex.RUnlock()
	server, err := g.getServerLocked()
	var state raftState
	switch {
	case err != nil:
	case server == nil && afterBarrier:
		err = errors.New("store member is not running")
	case server == nil:
		var databasePath string
		if state, databasePath, err = g.directory.readCachedState(&g.stoppedLog); state.isDatabaseUnlogged {
			err = status.Errorf(codes.DataLoss, "%s is damaged: its log lacks its position", databasePath)
		} else if err == nil {
			state.appliedEntries, err = listEntriesAfterLastRevision(databasePath, state.appliedEntries)
		}
		if err == nil {
			file, err := os.Open(databasePath)
			return state, file, err
		}
	case afterBarrier:
		state, err = commitBarrier(ctx, server)
	default:
		state, err = g.directory.readLog()
	}
	if err != nil {
		return raftState{}, nil, err
	}
	return state, snapshotDatabase(server), nil
}

func snapshotDatabase(server *etcdserver.EtcdServer) backend.Snapshot {
	server.KV().Commit()
	return server.Backend().Snapshot()
}

// commitBarrier commits a write and returns once the database includes it.
func commitBarrier(ctx context.Context, server *etcdserver.EtcdServer) (raftState, error) {
	barrierContext, cancel := context.WithTimeout(ctx, barrierTimeout)
	defer cancel()
	if _, err := server.DeleteRange(barrierContext, &etcdserverpb.DeleteRangeRequest{Key: []byte(barrierKey)}); err != nil {
		return raftState{}, fmt.Errorf("commit a barrier: %w", err)
	}
	commitIndex := server.CommittedIndex()
	for server.AppliedIndex() < commitIndex {
		if err := waitForPoll(barrierContext); err != nil {
			return raftState{}, fmt.Errorf("apply index %d: %w", commitIndex, err)
		}
	}
	return raftState{clusterID: uint64(server.Cluster().ID()), currentTerm: server.Term(), commitIndex: commitIndex}, nil
}
