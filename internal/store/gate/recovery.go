package gate

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/store"
)

const (
	// statusTimeout allows a peer to read its whole write-ahead log.
	statusTimeout = 5 * time.Second
	// transferIdleTimeout abandons a source that has stopped sending.
	transferIdleTimeout = 15 * time.Second
)

// prepareDirectory makes one attempt to bring the data directory up to date, and
// returns the mode in which the member must then start.
func (g *Gate) prepareDirectory(ctx context.Context, peers []peer) (store.StartMode, error) {
	own := g.readStoppedStatus()
	decide := func(others []memberStatus) (decision, error) {
		return decideStart(own, others, len(g.options.Peers), g.allowsBootstrap())
	}
	others := collectStatuses(ctx, peers, &clusterpb.GetLogStatusRequest{})
	choice, err := decide(others)
	if choice.action == actionCopyHighestLog && len(others) < len(peers) {
		// A member that does not answer may be a paused leader that still counts
		// this member's lost acknowledgements. The running members must leave its
		// term before their positions are final.
		request := &clusterpb.GetLogStatusRequest{MinTerm: choice.term, MemberId: g.identity.memberID}
		choice, err = decide(collectStatuses(ctx, peers, request))
	}
	switch {
	case err != nil:
		return 0, err
	case choice.action == actionBootstrap:
		return store.StartModeBootstrap, g.replaceDirectory(g.directory.renameMemberToReplaced)
	}
	if err := g.copyState(ctx, own, choice, peers); err != nil {
		return 0, errors.Join(fmt.Errorf("copy the store from %q: %w", choice.source.name, err), g.directory.removeStaging())
	}
	return store.StartModeRestart, nil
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
			response, err := peers[index].client.GetLogStatus(ctx, request)
			if err != nil {
				answers <- nil
				return
			}
			answers <- &memberStatus{
				name: peers[index].name, isRunning: response.GetRunning(), hasLeader: response.GetHasLeader(),
				last: position{term: response.GetLastTerm(), index: response.GetLastIndex()}, currentTerm: response.GetCurrentTerm(),
			}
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
	case last.term>>generationTermShift < own.last.term>>generationTermShift:
		return errors.New("it predates the backup that was restored here; restart the other global controllers")
	case last.compare(choice.source.last) < 0 || last.index < state.commitIndex:
		return fmt.Errorf("its copy ends at %+v, before its position %+v or commit index %d", last, choice.source.last, state.commitIndex)
	}
	state.currentTerm = max(state.currentTerm, last.term, choice.term)
	if err := g.directory.stageLog(g.identity, state); err != nil {
		return err
	}
	g.environment.Logger.Info("store state copied", "source", choice.source.name, "after_barrier", choice.action == actionCopyAfterBarrier,
		"previous_index", own.last.index, "index", last.index, "term", state.currentTerm)
	return g.replaceDirectory(g.directory.installStaging)
}

func (g *Gate) replaceDirectory(replace func() error) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return replace()
}

// receiveExport passes the messages of a peer's export to send.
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
			err = send(message)
		}
	}
	return err
}
