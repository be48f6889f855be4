package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/store/checkpoint"
)

// An export is a header, the content of a checkpoint, and the log entries after it. It is the only form in which
// data leaves a database: for a start, a Raft snapshot or a backup. importState verifies it.

// chunkBytes is the approximate size of one message.
const chunkBytes = 1 << 20

type sendFunc func(*clusterpb.ExportStateResponse) error

// exportFunc passes the messages of an export to send.
type exportFunc func(send sendFunc) error

// exportDatabase sends the last checkpoint that the database and log both have, and the rest of log.
func exportDatabase(viewSource viewFunc, log raftState, send sendFunc) error {
	return viewSource(func(view checkpoint.View) error {
		if err := log.advanceToCheckpoint(view); err != nil {
			return err
		}
		return sendState(view, log, send)
	})
}

// sendCurrentKeys exports the last revision of view, without a history. log has the position of view and the entries after it, or is empty.
func sendCurrentKeys(ctx context.Context, view checkpoint.View, log raftState, send sendFunc) (err error) {
	current := &clusterpb.StoreCheckpoint{CompactRevision: view.LastRevision, Revision: view.LastRevision}
	if current.Hash, err = view.ComputeHash(ctx, current.CompactRevision, current.Revision); err != nil {
		return err
	}
	log.checkpoint = current
	return sendState(view, log, send)
}

// sendState exports state, whose checkpoint is in view. The last message is empty.
func sendState(view checkpoint.View, state raftState, send sendFunc) error {
	header := &clusterpb.StateHeader{CurrentTerm: state.currentTerm, CommitIndex: state.commitIndex, ClusterId: state.clusterID, Base: state.encodeBase()}
	if err := send(&clusterpb.ExportStateResponse{Header: header}); err != nil {
		return err
	}
	scan := func(visit checkpoint.Visitor) error {
		// A message outlives the database's memory mapping, and only this goroutine recovers from a fault in it.
		return view.Scan(state.checkpoint.GetCompactRevision(), state.checkpoint.GetRevision(), func(revision, pair []byte) error {
			joined := slices.Concat(revision, pair)
			return visit(joined[:len(revision)], joined[len(revision):])
		})
	}
	err := scanInBatches(scan, chunkBytes, func(revisions, pairs [][]byte) error {
		return send(&clusterpb.ExportStateResponse{RevisionKeys: revisions, RevisionValues: pairs})
	})
	if err != nil {
		return err
	}
	for _, entry := range state.entries {
		encoded, err := proto.Marshal(entry)
		if err == nil {
			err = send(&clusterpb.ExportStateResponse{Entries: [][]byte{encoded}})
		}
		if err != nil {
			return err
		}
	}
	return send(&clusterpb.ExportStateResponse{})
}

// importState builds a database at path from the checkpoint of export, verifies its hash, and returns the exported state.
func importState(path string, export exportFunc) (state raftState, err error) {
	var exportErr error
	receive, stop := iter.Pull(func(yield func(*clusterpb.ExportStateResponse) bool) {
		exportErr = export(func(message *clusterpb.ExportStateResponse) error {
			if !yield(message) {
				return errors.New("import has ended")
			}
			return nil
		})
	})
	defer stop()
	first, _ := receive()
	header, base := first.GetHeader(), first.GetHeader().GetBase()
	state = raftState{
		clusterID: header.GetClusterId(), currentTerm: header.GetCurrentTerm(), commitIndex: header.GetCommitIndex(),
		checkpoint: base.GetCheckpoint(), base: position{base.GetTerm(), base.GetIndex()}, restoreID: base.GetRestoreId(),
	}
	err = buildDatabase(path, state.checkpoint.GetCompactRevision(), func(visit checkpoint.Visitor) error {
		for hasher := checkpoint.NewHasher(); ; {
			message, isReceived := receive()
			if !isReceived {
				return cmp.Or(exportErr, io.ErrUnexpectedEOF)
			}
			if isLastMessage(message) {
				return hasher.Verify(state.checkpoint)
			}
			if err := state.addMessage(message, hasher, visit); err != nil {
				return err
			}
		}
	})
	return state, err
}

func isLastMessage(message *clusterpb.ExportStateResponse) bool {
	return message.Header == nil && len(message.Entries) == 0 && len(message.RevisionKeys) == 0
}

func (s *raftState) addMessage(message *clusterpb.ExportStateResponse, hasher checkpoint.Hasher, visit checkpoint.Visitor) error {
	for index, revision := range message.RevisionKeys[:min(len(message.RevisionKeys), len(message.RevisionValues))] {
		hasher.AddRevision(revision, message.RevisionValues[index])
		if err := visit(revision, message.RevisionValues[index]); err != nil {
			return err
		}
	}
	for _, encoded := range message.Entries {
		entry := &raftpb.Entry{}
		if err := proto.Unmarshal(encoded, entry); err != nil {
			return fmt.Errorf("parse a log entry: %w", err)
		}
		s.entries = append(s.entries, entry)
	}
	return nil
}
