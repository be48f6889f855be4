package recovery

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/pki"
	"github.com/galewood-learning/galemeet/internal/store"
	"github.com/galewood-learning/galemeet/internal/store/checkpoint"
)

const (
	// barrierKey is never written. Deleting it passes through Raft without
	// changing the revision, also while an alarm refuses other writes.
	barrierKey = "recovery/barrier"
	// barrierTimeout ends a barrier that was forwarded to a dead leader.
	barrierTimeout = 2 * time.Second
	pollInterval   = 5 * time.Millisecond
)

var errClosed = errors.New("store member is shutting down")

// getServerLocked returns the running etcd server, or nil if the member has not started.
func (m *Manager) getServerLocked() (*etcdserver.EtcdServer, error) {
	if m.isClosed {
		return nil, errClosed
	}
	if m.member == nil {
		return nil, nil
	}
	select {
	case <-m.member.GetServer().StoppingNotify():
		return nil, errClosed
	default:
		return m.member.GetServer(), nil
	}
}

// GetLogStatus implements clusterpb.StoreRecoveryServer.
func (m *Manager) GetLogStatus(ctx context.Context, request *clusterpb.GetLogStatusRequest) (*clusterpb.GetLogStatusResponse, error) {
	if err := m.authorizeCaller(ctx, pki.RoleGlobalController, pki.RoleOperator); err != nil {
		return nil, err
	}
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	server, err := m.getServerLocked()
	var status memberStatus
	switch {
	case err != nil:
	case server == nil:
		status = m.readStoppedStatus(true)
	case server.Leader() != 0:
		status = memberStatus{isRunning: true, hasLeader: true, restoreID: readRestoreID(server), membership: m.member.GetMembership()}
	default:
		status, err = m.readRunningStatus(ctx, server, request)
	}
	response := &clusterpb.GetLogStatusResponse{
		Running: status.isRunning, HasLeader: status.hasLeader,
		LastTerm: status.last.term, LastIndex: status.last.index, CurrentTerm: status.currentTerm,
		Unusable: status.isUnusable, RestoreId: status.restoreID, UnmigratedRevision: status.unmigratedRevision,
		Membership: status.membership, Format: store.Format, AbsentNames: status.absentNames,
	}
	if !status.writeTime.latest.IsZero() {
		response.LogAgeNs = new(int64(time.Since(status.writeTime.latest)))
	}
	return response, err
}

// readStoppedStatus returns the status of the data directory. With verifiesDatabase, or after a restore, it reads the whole database.
func (m *Manager) readStoppedStatus(verifiesDatabase bool) memberStatus {
	log, err := m.stoppedLog.readLog(m.directory)
	if errors.Is(err, errNoData) {
		return memberStatus{name: m.options.Name}
	}
	var summary databaseSummary
	if err == nil && (verifiesDatabase || log.getLastPosition().isRestored()) {
		summary, err = m.summarizeDatabase(log)
	}
	if err == nil && m.directory.isRestoreRejected() {
		return memberStatus{name: m.options.Name, isUnusable: true, restoreID: summary.restoreID}
	}
	var status memberStatus
	if err == nil {
		status, err = m.buildStatus(log, summary)
	}
	if err != nil {
		m.unusableWarning.Do(func() {
			m.environment.Logger.Warn("data directory is unreadable and counts as a lost disk", "error", err)
		})
		return newUnusableStatus(m.options.Name)
	}
	return status
}

// summarizeDatabase verifies the database of the stopped member that has log, unless it already has.
func (m *Manager) summarizeDatabase(log raftState) (databaseSummary, error) {
	path := m.directory.findDatabase(log)
	return m.verification.verifyDatabase(path, func() (databaseSummary, error) { return m.verifyDatabase(path, log) })
}

func (m *Manager) verifyDatabase(path string, log raftState) (summary databaseSummary, err error) {
	err = viewDatabase(path, func(view checkpoint.View) (err error) {
		if needsMigration(view) {
			summary, err = m.prepareMigration(path, view, log)
		} else if err = log.verifyCheckpoint(view); err == nil {
			if summary.restoreID, summary.membership = log.restoreID, log.getLastMembership(); m.findOwnMember(summary.membership) == nil {
				err = errNotMember
			}
		}
		return err
	})
	return summary, err
}

func (m *Manager) buildStatus(state raftState, summary databaseSummary) (memberStatus, error) {
	writeTime, err := m.directory.readLogWriteTime()
	return memberStatus{
		name: m.options.Name, last: state.getLastPosition(), currentTerm: state.currentTerm, membership: summary.membership, absentNames: m.directory.readAbsentNames(),
		restoreID: summary.restoreID, unmigratedRevision: summary.unmigratedRevision, writeTime: timeInterval{earliest: writeTime, latest: writeTime},
	}, err
}

// readRestoreID returns zero if the record is corrupt, which the member's exports report.
func readRestoreID(server *etcdserver.EtcdServer) uint64 {
	transaction := server.Backend().ReadTx()
	transaction.RLock()
	defer transaction.RUnlock()
	var base *clusterpb.StoreBase
	if _, values := transaction.UnsafeRange(schema.Meta, []byte(baseKey), nil, 0); len(values) > 0 {
		base, _ = decodeBase(values[0])
	}
	return base.GetRestoreId()
}

func (m *Manager) readRunningStatus(ctx context.Context, server *etcdserver.EtcdServer, request *clusterpb.GetLogStatusRequest) (memberStatus, error) {
	for {
		// The segments of applied entries can take longer to read than the caller waits.
		appliedIndex, membership := server.AppliedIndex(), m.member.GetMembership()
		state, err := m.directory.readLogAfter(appliedIndex)
		if err != nil {
			return memberStatus{}, err
		}
		if state.currentTerm >= request.GetMinTerm() {
			status, err := m.buildStatus(state, databaseSummary{restoreID: readRestoreID(server), membership: applyMemberChanges(membership, state.entries[state.countEntriesUpTo(appliedIndex):])})
			status.isRunning = true
			return status, err
		}
		// Raft adopts the term of any message, and otherwise ignores this one.
		err = server.Process(ctx, &raftpb.Message{
			Type: raftpb.MsgHeartbeatResp.Enum(), Term: new(request.GetMinTerm()),
			From: new(request.GetMemberId()), To: new(uint64(server.MemberID())),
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

// ExportState implements clusterpb.StoreRecoveryServer.
func (m *Manager) ExportState(request *clusterpb.ExportStateRequest, stream clusterpb.StoreRecovery_ExportStateServer) error {
	if err := m.authorizeCaller(stream.Context(), pki.RoleGlobalController, pki.RoleOperator); err != nil {
		return err
	}
	err := m.exportState(stream.Context(), request.GetAfterBarrier(), stream.Send)
	if errors.Is(err, checkpoint.ErrCorrupt) {
		return status.Error(codes.DataLoss, err.Error())
	}
	return err
}

// exportState holds the mutex only until the database is open. A stopped member's files stay unchanged afterwards, because each start installs new ones.
func (m *Manager) exportState(ctx context.Context, afterBarrier bool, send sendFunc) error {
	m.mutex.RLock()
	unlock := sync.OnceFunc(m.mutex.RUnlock)
	defer unlock()
	server, err := m.getServerLocked()
	if err != nil {
		return err
	}
	sendUnlocked := func(message *clusterpb.ExportStateResponse) error {
		unlock()
		return send(message)
	}
	var log raftState
	viewSource := newServerViewFunc(server)
	switch {
	case server == nil && afterBarrier:
		err = errors.New("store member is not running")
	case server == nil && m.readStoppedStatus(true).unmigratedRevision > 0:
		return m.exportUnmigratedStore(ctx, sendUnlocked)
	case server == nil:
		log, err = m.stoppedLog.readLog(m.directory)
		viewSource = func(read func(checkpoint.View) error) error {
			if _, err := m.summarizeDatabase(log); err != nil {
				return err
			}
			return viewVerifiedDatabase(m.directory.findDatabase(log), read)
		}
	case afterBarrier:
		log, err = m.readLogAfterBarrier(ctx, server)
	default:
		log, err = m.directory.readLogAfter(m.releasedIndex.Load())
	}
	if err != nil {
		return err
	}
	return exportDatabase(viewSource, log, sendUnlocked)
}

func newServerViewFunc(server *etcdserver.EtcdServer) viewFunc {
	return func(read func(checkpoint.View) error) error { return checkpoint.ViewServer(server, read) }
}

// readLogAfterBarrier commits a write, and returns the committed part of the log, which includes it.
func (m *Manager) readLogAfterBarrier(ctx context.Context, server *etcdserver.EtcdServer) (raftState, error) {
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
	log, err := m.directory.readLogAfter(m.releasedIndex.Load())
	log.currentTerm, log.commitIndex, log.entries = server.Term(), commitIndex, log.entries[:log.countEntriesUpTo(commitIndex)]
	return log, err
}
