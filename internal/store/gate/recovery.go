package gate

import (
	"bytes"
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
)

const (
	// statusTimeout allows a peer to read its whole write-ahead log.
	statusTimeout = 5 * time.Second
	// transferIdleTimeout abandons a source that has stopped sending.
	transferIdleTimeout = 15 * time.Second
	// absentMemberTimeout is how long stopped members that could start wait for the last one, which may hold a restore.
	absentMemberTimeout = 5 * time.Second
	// maxBatchFailureCount is the number of failed comparisons of one batch after which a copy is discarded.
	maxBatchFailureCount = 3

	damagedCopyMessage = "copy of the store is damaged; restart its source"
)

var errExportFailed = errors.New("export failed")

// prepareDirectory makes one attempt to bring the data directory up to date, and
// returns the mode in which the member must then start.
func (g *Gate) prepareDirectory(ctx context.Context, peers []peer) (store.StartMode, error) {
	damagedName := g.damagedSourceName
	g.damagedSourceName = ""
	var own memberStatus
	var others []memberStatus
	decide := func(request *clusterpb.GetLogStatusRequest) (decision, error) {
		// A member with a stalled disk keeps its status. To omit it is as safe as to lose its response.
		candidates := slices.DeleteFunc(slices.Clone(peers), func(other peer) bool { return slices.Contains(g.failedSourceNames, other.name) })
		others = collectSourceStatuses(ctx, candidates, request, damagedName)
		// Only a member without a leader may start on its own database, so only then is that verified.
		own = g.readStoppedStatus(!slices.ContainsFunc(others, func(status memberStatus) bool { return status.hasLeader }))
		if own.name == damagedName {
			own = newUnusableStatus(own.name)
		}
		hasSameOrLaterRestore := func(status memberStatus) bool {
			return status.restoreID > own.restoreID && !status.isUnusable || status.hasLeader && status.restoreID == own.restoreID && own.restoreID != 0
		}
		if g.directory.isRestoreRejected() && !slices.ContainsFunc(others, hasSameOrLaterRestore) {
			return decision{}, errRestoreOvertaken
		}
		return decideStart(own, others, len(g.options.Peers), g.allowsBootstrap())
	}
	choice, err := decide(&clusterpb.GetLogStatusRequest{})
	if err != nil && len(g.failedSourceNames) > 0 {
		g.failedSourceNames = nil
		choice, err = decide(&clusterpb.GetLogStatusRequest{})
	}
	if choice.action == actionCopyHighestLog && len(others) < len(peers) {
		g.absentMemberDeadline = cmp.Or(g.absentMemberDeadline, time.Now().Add(absentMemberTimeout))
		if time.Now().Before(g.absentMemberDeadline) && !slices.ContainsFunc(others, func(status memberStatus) bool { return status.isRunning }) {
			return 0, fmt.Errorf("one global controller does not answer, and the others wait %v for it", absentMemberTimeout)
		}
		// A member that does not answer may be a paused leader that still counts
		// this member's lost acknowledgements. The running members must leave its
		// term before their positions are final.
		choice, err = decide(&clusterpb.GetLogStatusRequest{MinTerm: choice.term, MemberId: g.identity.memberID})
	}
	switch {
	case errors.Is(err, errRestoreOvertaken):
		return 0, g.directory.rejectRestore()
	case err != nil:
		return 0, err
	case choice.action == actionBootstrap:
		return store.StartModeBootstrap, g.replaceDirectory(g.directory.renameMemberToReplaced)
	}
	if err := g.copyState(ctx, own, choice, peers); err != nil {
		if errors.Is(err, errDamaged) || status.Code(err) == codes.DataLoss {
			g.damagedSourceName = choice.source.name
			g.environment.Logger.Error(damagedCopyMessage, "source", choice.source.name, "error", err)
		} else if errors.Is(err, errExportFailed) && choice.source.isRunning { // A stopped source may hold the only copy of a restore.
			g.failedSourceNames = append(g.failedSourceNames, choice.source.name)
		}
		return 0, errors.Join(fmt.Errorf("copy the store from %q: %w", choice.source.name, err), g.directory.removeStaging())
	}
	if choice.action == actionCopyRestore {
		return 0, errRestoreLacksQuorum
	}
	return store.StartModeRestart, nil
}

// collectSourceStatuses is collectStatuses, except that the peer named damagedName counts as a lost disk,
// or as absent if it has a leader.
func collectSourceStatuses(ctx context.Context, peers []peer, request *clusterpb.GetLogStatusRequest, damagedName string) []memberStatus {
	index := slices.IndexFunc(peers, func(candidate peer) bool { return candidate.name == damagedName })
	if index < 0 {
		return collectStatuses(ctx, peers, request)
	}
	statuses := collectStatuses(ctx, slices.Concat(peers[:index], peers[index+1:]), request)
	if damaged := collectStatuses(ctx, peers[index:index+1], request); len(damaged) > 0 && !damaged[0].hasLeader {
		status := newUnusableStatus(damagedName)
		status.currentTerm = damaged[0].currentTerm
		statuses = append(statuses, status)
	}
	return statuses
}

// collectStatuses returns the statuses of the peers that answer. It returns early
// once one has a leader.
func collectStatuses(ctx context.Context, peers []peer, request *clusterpb.GetLogStatusRequest) []memberStatus {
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
				isUnusable: response.GetUnusable(), restoreID: response.GetRestoreId(),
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
func (g *Gate) copyState(ctx context.Context, own memberStatus, choice decision, peers []peer) error {
	export := g.exportStopped
	if index := slices.IndexFunc(peers, func(candidate peer) bool { return candidate.name == choice.source.name }); index >= 0 {
		export = func(send sendFunc) error {
			return receiveExport(ctx, peers[index].client, choice.action == actionCopyAfterBarrier, send)
		}
	}
	state, err := g.directory.stageDatabase(export)
	if err != nil {
		return err
	}
	last := state.getLastPosition()
	switch {
	case state.clusterID != g.identity.clusterID:
		return fmt.Errorf("it has cluster ID %x, and the cluster file gives %x; changing global_controllers needs galemeet backup and restore",
			state.clusterID, g.identity.clusterID)
	case own.last.isRestored() && choice.action == actionCopyAfterBarrier && (state.restoreID < own.restoreID || last.getGeneration() < own.last.getGeneration()):
		return g.directory.rejectRestore()
	case last.getGeneration() < own.last.getGeneration():
		return errors.New("it predates the backup that was restored here; restart the other global controllers")
	case last.compare(choice.source.last) < 0 || last.index < state.commitIndex:
		return fmt.Errorf("its copy ends at %+v, before its position %+v or commit index %d", last, choice.source.last, state.commitIndex)
	}
	stagedPath := g.directory.getDatabasePath(stagingDirectory)
	if err := verifyMembers(stagedPath, g.identity, state.base); err != nil {
		return err
	}
	// Restores by an earlier release have no ID, so two of them can differ in one generation.
	if !last.isRestored() || state.restoreID != 0 {
		if err := g.compareCopy(ctx, stagedPath, choice.source.name, peers); err != nil {
			return err
		}
	}
	state.currentTerm = max(state.currentTerm, last.term, choice.term)
	if err := g.directory.stageLog(g.identity, state); err != nil {
		return err
	}
	if err := verifyAppliedEntries(ctx, stagedPath, state.appliedEntries); err != nil {
		return err
	}
	if last.isRestored() {
		if err := g.directory.setStagedLogWriteTime(choice.source.writeTime.latest); err != nil {
			return err
		}
	}
	if own.last.isRestored() && state.restoreID != own.restoreID {
		g.environment.Logger.Warn("a later restore supersedes the one on this global controller; to use its backup, restore that again", "source", choice.source.name)
	}
	g.environment.Logger.Info("store state copied", "source", choice.source.name, "after_barrier", choice.action == actionCopyAfterBarrier,
		"previous_index", own.last.index, "index", last.index, "term", state.currentTerm)
	return g.replaceDirectory(g.directory.installStaging)
}

// compareCopy compares the copy of sourceName at path with the other members. The comparison omits a member
// after one failure. If no peer remains, the copy is accepted only if the omitted ones are really absent.
// Otherwise the comparison resumes at the batch in which the last peer has failed.
func (g *Gate) compareCopy(ctx context.Context, path, sourceName string, peers []peer) error {
	for start, failureCount := encodeRevision(0), 0; ; {
		readers := newChecksumReaders(peers, sourceName)
		peerCount := len(readers)
		if sourceName != g.options.Name {
			readers[g.options.Name] = g.readOwnChecksums
		}
		lastStarts, err := compareDatabaseFrom(ctx, path, start, readers)
		omitted := slices.DeleteFunc(slices.Clone(peers), func(other peer) bool { return other.name == sourceName || readers[other.name] != nil })
		if errors.Is(err, errDamaged) || len(omitted) == 0 || len(omitted) < peerCount {
			return err
		}
		statuses := collectStatuses(ctx, omitted, &clusterpb.GetLogStatusRequest{})
		if len(statuses) == 0 {
			if err == nil {
				g.environment.Logger.Warn("copy of the store is verified, but compared only with this member's previous data", "source", sourceName, "absent", omitted[0].name)
			}
			return cmp.Or(err, ctx.Err())
		}
		for _, other := range omitted {
			if bytes.Compare(lastStarts[other.name], start) > 0 {
				start, failureCount = lastStarts[other.name], 0
			}
		}
		if failureCount++; failureCount == maxBatchFailureCount {
			return fmt.Errorf("its comparison is incomplete, because %d requests to %q have failed", failureCount, statuses[0].name)
		}
	}
}

func (g *Gate) replaceDirectory(replace func() error) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.stoppedLog.releaseLog()
	return replace()
}

// receiveExport passes the messages of a peer's export to send. Its error wraps errExportFailed unless it is that of send.
func receiveExport(ctx context.Context, client clusterpb.StoreGateClient, afterBarrier bool, send sendFunc) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	idleTimer := time.AfterFunc(transferIdleTimeout, cancel)
	defer idleTimer.Stop()
	stream, err := client.ExportState(ctx, &clusterpb.ExportStateRequest{AfterBarrier: afterBarrier})
	for err == nil {
		var message *clusterpb.ExportStateResponse
		if message, err = stream.Recv(); errors.Is(err, io.EOF) {
			return nil
		} else if err == nil {
			idleTimer.Reset(transferIdleTimeout)
			if err := send(message); err != nil {
				return err
			}
		}
	}
	return fmt.Errorf("%w: %w", errExportFailed, err)
}
