package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/store"
	"github.com/galewood-learning/galemeet/internal/store/checkpoint"
)

const (
	// statusTimeout allows a running peer to read the end of its log. A stopped one keeps its result for the next request.
	statusTimeout = 5 * time.Second
	// transferIdleTimeout abandons a source that has stopped sending.
	transferIdleTimeout = 15 * time.Second
	// absentMemberTimeout is how long stopped members that could start wait for the last one, which may hold a restore.
	absentMemberTimeout = 5 * time.Second

	corruptCopyMessage = "copy of the store is corrupt; restart its source"
)

var errExportFailed = errors.New("export failed")

// prepareDirectory makes one attempt to bring the data directory up to date, and
// returns the mode in which the member must then start.
func (m *Manager) prepareDirectory(ctx context.Context, peers []peer) (store.StartMode, error) {
	corruptName := m.corruptSourceName
	m.corruptSourceName = ""
	var own memberStatus
	var others []memberStatus
	var group clusterIdentity
	decide := func(request *clusterpb.GetLogStatusRequest) (decision, error) {
		// A member with a stalled disk keeps its status. To omit it is as safe as to lose its response.
		candidates := slices.DeleteFunc(slices.Clone(peers), func(other peer) bool { return slices.Contains(m.failedSourceNames, other.name) })
		var err error
		if others, err = omitOtherFormats(collectSourceStatuses(ctx, candidates, request, corruptName)); err != nil {
			return decision{}, err
		}
		if err := m.directory.removeAnsweredNames(others); err != nil {
			return decision{}, err
		}
		// Only a member without a leader may start on its own database, so only then is that verified.
		own = m.readStoppedStatus(!slices.ContainsFunc(others, func(status memberStatus) bool { return status.hasLeader }))
		if own.name == corruptName {
			own = newUnusableStatus(own.name)
		}
		hasSameOrLaterRestore := func(status memberStatus) bool {
			return status.restoreID > own.restoreID && !status.isUnusable || status.hasLeader && status.restoreID == own.restoreID && own.restoreID != 0
		}
		if m.directory.isRestoreRejected() && !slices.ContainsFunc(others, hasSameOrLaterRestore) {
			return decision{}, errRestoreSuperseded
		}
		if group, others, err = m.selectVoters(own, others, peers); err != nil {
			return decision{}, err
		}
		m.progress.isIsolated.Store(own.last.isRestored() && len(others)+1 <= len(group.getConfState().Voters)/2)
		// The claim follows the statuses, so a member that finds no addition yet has found no log to start on either.
		if m.firstStart != nil && (own.last == position{} || own.last.isRestored()) {
			err = m.firstStart.runOnGlobalGroup(ctx, func(ctx context.Context, global *store.Client) (err error) {
				if own, others, err = m.discardCanceledSeeds(ctx, global, own, others); err == nil {
					own.isFirstStart, err = m.firstStart.acquireClaim(ctx, global, group.memberID)
				}
				return err
			})
			if err != nil {
				return decision{}, err
			}
		}
		return decideStart(own, others, len(group.getConfState().Voters), m.allowsBootstrap())
	}
	choice, err := decide(&clusterpb.GetLogStatusRequest{})
	if err != nil && len(m.failedSourceNames) > 0 {
		m.failedSourceNames = nil
		choice, err = decide(&clusterpb.GetLogStatusRequest{})
	}
	isMemberAbsent := func() bool { return !own.isFirstStart && len(others)+1 < len(group.getConfState().Voters) }
	if (choice.action == actionCopyHighestLog || choice.action == actionMigrate) && isMemberAbsent() {
		m.absentMemberDeadline = cmp.Or(m.absentMemberDeadline, time.Now().Add(absentMemberTimeout))
		if time.Now().Before(m.absentMemberDeadline) && !slices.ContainsFunc(others, func(status memberStatus) bool { return status.isRunning }) {
			return 0, fmt.Errorf("one global controller does not answer, and the others wait %v for it", absentMemberTimeout)
		}
		// A member that does not answer may be a paused leader that still counts
		// this member's lost acknowledgements. The running members must leave its
		// term before their positions are final.
		choice, err = decide(&clusterpb.GetLogStatusRequest{MinTerm: choice.term, MemberId: group.memberID})
	}
	switch {
	case errors.Is(err, errRestoreSuperseded):
		return 0, m.directory.rejectRestore()
	case err != nil:
		return 0, err
	case choice.action == actionBootstrap && m.readSeed != nil:
		return 0, cmp.Or(m.installSeed(ctx), errRestoreLacksQuorum)
	case choice.action == actionBootstrap && m.bootstrapGeneration.Load() > 0:
		return 0, cmp.Or(m.restoreEmptyStore(ctx, m.bootstrapGeneration.Load()), errRestoreLacksQuorum)
	case choice.action == actionBootstrap:
		return store.StartModeBootstrap, m.replaceDirectory(m.directory.renameMemberToReplaced)
	case choice.action == actionMigrate:
		if err := m.migrateStore(ctx, own, others, peers); err != nil {
			return 0, errors.Join(fmt.Errorf("migrate the store: %w", err), m.directory.removeStaging())
		}
		return 0, errRestoreLacksQuorum
	}
	if err := m.copyState(ctx, own, choice, peers); err != nil {
		if errors.Is(err, checkpoint.ErrCorrupt) {
			m.corruptSourceName = choice.source.name
			m.environment.Logger.Error(corruptCopyMessage, "source", choice.source.name, "error", err)
		} else if errors.Is(err, errExportFailed) && choice.source.isRunning { // A stopped source may hold the only copy of a restore.
			m.failedSourceNames = append(m.failedSourceNames, choice.source.name)
		}
		return 0, errors.Join(fmt.Errorf("copy the store from %q: %w", choice.source.name, err), m.directory.removeStaging())
	}
	if choice.action == actionCopyRestore {
		return 0, errRestoreLacksQuorum
	}
	if m.firstStart != nil && choice.source.last.isRestored() {
		err := m.firstStart.runOnGlobalGroup(ctx, func(ctx context.Context, global *store.Client) error {
			return commitSeed(ctx, global, m.firstStart.shardNumber, choice.source.restoreID)
		})
		if err != nil {
			return 0, err
		}
	}
	if choice.action == actionCopyHighestLog && isMemberAbsent() {
		return store.StartModeRestart, m.recordAbsentMembers(group, others, peers)
	}
	return store.StartModeRestart, nil
}

// collectSourceStatuses is collectStatuses, except that the peer named corruptName counts as a lost disk,
// or as absent if it has a leader.
func collectSourceStatuses(ctx context.Context, peers []peer, request *clusterpb.GetLogStatusRequest, corruptName string) []memberStatus {
	index := slices.IndexFunc(peers, func(candidate peer) bool { return candidate.name == corruptName })
	if index < 0 {
		return collectStatuses(ctx, peers, request)
	}
	statuses := collectStatuses(ctx, slices.Concat(peers[:index], peers[index+1:]), request)
	if corrupt := collectStatuses(ctx, peers[index:index+1], request); len(corrupt) > 0 && !corrupt[0].hasLeader {
		status := newUnusableStatus(corruptName)
		status.currentTerm = corrupt[0].currentTerm
		statuses = append(statuses, status)
	}
	return statuses
}

// collectStatuses returns the statuses of the peers that answer. It returns early
// once one has a leader.
func collectStatuses(ctx context.Context, peers []peer, request *clusterpb.GetLogStatusRequest) []memberStatus {
	defer getStartProgress(ctx).beginWait()()
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	answers := make(chan *memberStatus, len(peers))
	// The random order varies the source of a copy, in case one keeps failing.
	for _, index := range rand.Perm(len(peers)) {
		go func() {
			requestTime := time.Now()
			response, err := peers[index].client.GetLogStatus(ctx, request)
			if err != nil {
				answers <- nil
				return
			}
			status := &memberStatus{
				name: peers[index].name, isRunning: response.GetRunning(), hasLeader: response.GetHasLeader(),
				last: position{term: response.GetLastTerm(), index: response.GetLastIndex()}, currentTerm: response.GetCurrentTerm(),
				isUnusable: response.GetUnusable(), restoreID: response.GetRestoreId(), unmigratedRevision: response.GetUnmigratedRevision(),
				membership: response.GetMembership(), hasOtherFormat: response.GetFormat() != store.Format, absentNames: response.GetAbsentNames(),
			}
			if age := time.Duration(response.GetLogAgeNs()); response.LogAgeNs != nil {
				status.writeTime = timeInterval{earliest: requestTime.Add(-age), latest: time.Now().Add(-age)}
			}
			answers <- status
		}()
	}
	var statuses []memberStatus
	for range peers {
		if status := <-answers; status != nil {
			if statuses = append(statuses, *status); status.hasLeader {
				break
			}
		}
	}
	return statuses
}

// copyState stages the state of choice.source, verifies it and installs it.
func (m *Manager) copyState(ctx context.Context, own memberStatus, choice decision, peers []peer) error {
	stagedPath, err := m.directory.createStaging()
	if err != nil {
		return err
	}
	state, err := importState(stagedPath, func(send sendFunc) error {
		if choice.source.name == m.options.Name {
			return m.exportState(ctx, false, send)
		}
		return receiveExport(ctx, findPeer(peers, choice.source.name).client, choice.action == actionCopyAfterBarrier, send)
	})
	m.progress.recordStep()
	identity, identityErr := m.findIdentity(state)
	if err = cmp.Or(err, identityErr); err != nil {
		return err
	}
	last := state.getLastPosition()
	switch {
	case own.last.isRestored() && choice.action == actionCopyAfterBarrier && (state.restoreID < own.restoreID || last.getLineage() < own.last.getLineage()):
		return m.directory.rejectRestore()
	case last.getLineage() < own.last.getLineage():
		return errors.New("it predates the backup that was restored here; restart the other global controllers")
	case last.compare(choice.source.last) < 0 || last.index < state.commitIndex:
		return fmt.Errorf("its copy ends at %+v, before its position %+v or commit index %d", last, choice.source.last, state.commitIndex)
	}
	state.currentTerm = max(state.currentTerm, last.term, choice.term)
	if err := m.directory.completeStaging(identity, state); err != nil {
		return err
	}
	if last.isRestored() {
		if err := m.directory.setStagedLogWriteTime(choice.source.writeTime.latest); err != nil {
			return err
		}
	}
	if own.last.isRestored() && state.restoreID != own.restoreID {
		m.environment.Logger.Warn("a later restore supersedes the one on this global controller; to use its backup, restore that again", "source", choice.source.name)
	}
	m.environment.Logger.Info("store state copied", "source", choice.source.name, "after_barrier", choice.action == actionCopyAfterBarrier,
		"previous_index", own.last.index, "index", last.index, "term", state.currentTerm)
	return m.replaceDirectory(m.directory.installStaging)
}

func (m *Manager) replaceDirectory(replace func() error) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.stoppedLog.releaseLog()
	m.progress.recordStep()
	defer m.progress.recordStep()
	return replace()
}

// receiveExport passes the messages of a peer's export to send. Its error wraps errExportFailed or checkpoint.ErrCorrupt unless it is that of send.
func receiveExport(ctx context.Context, client clusterpb.StoreRecoveryClient, afterBarrier bool, send sendFunc) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	idleTimer := time.AfterFunc(transferIdleTimeout, cancel)
	defer idleTimer.Stop()
	progress := getStartProgress(ctx)
	endWait := progress.beginWait()
	stream, err := client.ExportState(ctx, &clusterpb.ExportStateRequest{AfterBarrier: afterBarrier})
	endWait()
	for err == nil {
		var message *clusterpb.ExportStateResponse
		endWait = progress.beginWait()
		message, err = stream.Recv()
		if endWait(); errors.Is(err, io.EOF) {
			return nil
		} else if err == nil {
			idleTimer.Stop()
			if err := send(message); err != nil {
				return err
			}
			idleTimer.Reset(transferIdleTimeout)
		}
	}
	if status.Code(err) == codes.DataLoss {
		return fmt.Errorf("%w: %w", checkpoint.ErrCorrupt, err)
	}
	return fmt.Errorf("%w: %w", errExportFailed, err)
}
