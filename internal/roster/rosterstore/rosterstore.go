// Package rosterstore keeps rosters in the store, and writes their events (package events) with them.
//
// A roster is a head record, one record per participant, one per commit with chat or recent captions, its polls and its recording log.
// Every commit also writes the meeting's member count key, whose store version is therefore the roster version.
//
// A commit is guarded by the owner epoch and the roster version. The store omits both
// comparisons while no write has raised its barrier. Three kinds of write can falsify them:
//
//   - A change of the owner, with which the global leader raises the barrier.
//   - A commit of the same owner epoch. The next one starts only after the outcome of the
//     last is known, except for a retry and after a Load, and both raise the barrier.
//   - The meeting's deletion. Its owner requests that when no commit can still apply, and
//     then makes only read-only commits, whose guards are always evaluated. It does not load
//     the roster again before one of them has failed.
package rosterstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"github.com/galewood-learning/galemeet/internal/events"
	"github.com/galewood-learning/galemeet/internal/roster"
	"github.com/galewood-learning/galemeet/internal/store"
	"github.com/galewood-learning/galemeet/internal/store/commitqueue"
)

// Suffixes of the keys below store.GetRosterPrefix.
const (
	headSuffix        = store.RosterHeadSuffix
	participantPrefix = "p/"
	chatPrefix        = "c/"
)

const (
	// maxConcurrentReadCount and readPageRecordCount bound the bytes in flight during a takeover. A page
	// has under 1 MB with the longest names and full chat, so all take a quarter of a second at 1 Gbit/s.
	maxConcurrentReadCount = 32
	readPageRecordCount    = 700
	// readTimeout includes the wait for other reads. It is below the time for which the store keeps a version.
	readTimeout = 30 * time.Second
)

// ErrOwnerChanged means that the caller's owner epoch is no longer the meeting's.
var ErrOwnerChanged = errors.New("the meeting has another owner epoch")

// Store reads and writes rosters. It is safe for concurrent use.
type Store struct {
	committer *store.Committer
	readSlots *semaphore.Weighted
}

// New returns a Store whose transactions share the groups of committer.
func New(committer *store.Committer) *Store {
	return &Store{committer: committer, readSlots: semaphore.NewWeighted(maxConcurrentReadCount)}
}

// Load reads a roster if ownerEpoch is current. No earlier owner's write can apply
// afterwards. handleResult is called exactly once and must not block.
func (s *Store) Load(meetingID string, ownerEpoch uint64, handleResult func(roster.State, error)) {
	// The reads of a write run in the store's one apply loop, so the records are read afterwards, at its version.
	s.submit(store.Transaction{
		ConflictKey:   meetingID,
		Guards:        store.GuardOwner(meetingID, ownerEpoch),
		RaisesBarrier: true,
		Operations:    []clientv3.Op{clientv3.OpGet(store.GetMemberCountKey(meetingID))},
	}, func(result store.Result, err error) {
		switch {
		case err != nil:
			handleResult(roster.State{}, err)
		case !result.IsApplied:
			handleResult(roster.State{}, ErrOwnerChanged)
		default:
			go func() { handleResult(s.readRecords(context.Background(), meetingID, result)) }()
		}
	})
}

// readRecords returns the roster at the version of result, whose first response has the member count key.
func (s *Store) readRecords(ctx context.Context, meetingID string, result store.Result) (roster.State, error) {
	generation := store.GetGeneration(result.Version)
	state := roster.State{Version: getKeyVersion(generation, result.Responses[0].GetResponseRange().Kvs)}
	if state.Version == 0 {
		return state, nil
	}
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	if err := s.readSlots.Acquire(ctx, 1); err != nil {
		return roster.State{}, err
	}
	defer s.readSlots.Release(1)
	snapshot, err := result.Client.ReadAtVersion(ctx, store.GetRosterPrefix(meetingID), result.Version, readPageRecordCount)
	if err != nil {
		return roster.State{}, err
	}
	for _, entry := range snapshot.Entries {
		_, suffix, _ := store.ParseRosterKey(entry.Key)
		version := entry.Version
		var err error
		if participantID, isParticipant := strings.CutPrefix(suffix, participantPrefix); isParticipant {
			var participant *roster.Participant
			participant, err = decodeParticipant(participantID, entry.Value, version)
			state.Participants = append(state.Participants, participant)
		} else if encodedID, isChat := strings.CutPrefix(suffix, chatPrefix); isChat {
			var batch *roster.ChatBatch
			batch, err = decodeChat(encodedID, entry.Value, version)
			state.Chat = append(state.Chat, batch)
		} else if strings.HasPrefix(suffix, votingPrefix) {
			err = decodeVotingRecord(&state, suffix, entry.Value, version)
		} else if strings.HasPrefix(suffix, captionsPrefix) {
			state.Captions, err = appendDecodedCaptions(state.Captions, entry.Value)
		} else if strings.HasPrefix(suffix, recordingLogPrefix) {
			err = decodeRecordingLogRecord(&state.RecordingLog, entry.Value)
		} else if suffix == headSuffix {
			var headGeneration uint64
			state.Head, headGeneration, err = decodeHead(entry.Value, version)
			state.MayLackChat = headGeneration != generation
		}
		if err != nil {
			return roster.State{}, fmt.Errorf("roster record of version %d: %w", version, err)
		}
	}
	return state, nil
}

// DecodeEntry returns the participant record in an entry below store.RosterPrefix, for
// readers that follow the store. participant is nil for a deletion or another kind of key.
func DecodeEntry(entry store.Entry) (meetingID string, participant *roster.Participant, err error) {
	meetingID, suffix, _ := store.ParseRosterKey(entry.Key)
	if participantID, isParticipant := strings.CutPrefix(suffix, participantPrefix); isParticipant && !entry.IsDeleted {
		participant, err = decodeParticipant(participantID, entry.Value, entry.Version)
	}
	return meetingID, participant, err
}

// DecodeChatEntry is DecodeEntry for a chat record.
func DecodeChatEntry(entry store.Entry) (meetingID string, batch *roster.ChatBatch, err error) {
	meetingID, suffix, _ := store.ParseRosterKey(entry.Key)
	if encodedID, isChat := strings.CutPrefix(suffix, chatPrefix); isChat && !entry.IsDeleted {
		batch, err = decodeChat(encodedID, entry.Value, entry.Version)
	}
	return meetingID, batch, err
}

// Commit makes one attempt of commit. handleResult gets the arguments of
// roster.Roster.FinishCommit. It is called exactly once and must not block.
func (s *Store) Commit(meetingID string, ownerEpoch uint64, commit *roster.Commit, handleResult func(roster.CommitStatus, uint64)) {
	operations, err := s.buildOperations(meetingID, ownerEpoch, commit)
	if err != nil {
		handleResult(roster.StatusNotSubmitted, 0)
		return
	}
	versionKey := store.GetMemberCountKey(meetingID)
	s.submit(store.Transaction{
		ConflictKey: meetingID,
		Priority:    commit.Priority,
		// The owner guards already compare the generation.
		Guards:            append(store.GuardOwner(meetingID, ownerEpoch), store.GuardVersion(versionKey, commit.ExpectedVersion)[0]),
		Operations:        operations,
		FailureOperations: []clientv3.Op{clientv3.OpGet(store.GetOwnerKey(meetingID)), clientv3.OpGet(versionKey)},
		VerifiedVersion:   getVerifiedVersion(ownerEpoch, commit),
		RaisesBarrier:     commit.IsRetry && !commit.IsReadOnly(),
	}, func(result store.Result, err error) {
		handleResult(interpretResult(ownerEpoch, commit, result, err))
	})
}

// RaisePriority gives the meeting's commit at least priority, if it is still queued.
func (s *Store) RaisePriority(meetingID string, priority commitqueue.Priority) {
	s.committer.RaisePriority(meetingID, priority)
}

// getVerifiedVersion returns a version at which the guards of commit held, or zero if the store must evaluate them.
// The version of a Load would be wrong, because a delayed attempt with its own guards can apply after it.
func getVerifiedVersion(ownerEpoch uint64, commit *roster.Commit) uint64 {
	if commit.IsRetry || commit.IsReadOnly() {
		return 0
	}
	return max(ownerEpoch, commit.ExpectedVersion)
}

func interpretResult(ownerEpoch uint64, commit *roster.Commit, result store.Result, err error) (roster.CommitStatus, uint64) {
	switch {
	case errors.Is(err, store.ErrNotSubmitted):
		return roster.StatusNotSubmitted, 0
	case err != nil:
		return roster.StatusUnknown, 0
	case result.IsApplied:
		return roster.StatusApplied, result.Version
	}
	generation := store.GetGeneration(result.Version)
	if commit.IsRetry && getKeyVersion(generation, result.Responses[0].GetResponseRange().Kvs) == ownerEpoch {
		// An owner epoch has one writer, and that writer has one unresolved commit.
		return roster.StatusApplied, getKeyVersion(generation, result.Responses[1].GetResponseRange().Kvs)
	}
	return roster.StatusOwnerChanged, 0
}

// getKeyVersion returns the version in the result of a get, or zero if the key is absent.
func getKeyVersion(generation uint64, pairs []*mvccpb.KeyValue) uint64 {
	if len(pairs) == 0 {
		return 0
	}
	return store.NewVersion(generation, pairs[0].ModRevision)
}

func (s *Store) buildOperations(meetingID string, ownerEpoch uint64, commit *roster.Commit) ([]clientv3.Op, error) {
	if commit.IsReadOnly() {
		return nil, nil
	}
	prefix := store.GetRosterPrefix(meetingID)
	batch := putBatch{operations: []clientv3.Op{store.NewMemberCountPut(meetingID, commit.MemberCount)}}
	if commit.Head != nil {
		batch.addRecord(prefix+headSuffix, convertHead(commit.Head, store.GetGeneration(ownerEpoch)))
	}
	if commit.Chat != nil {
		batch.addRecord(prefix+formatChatSuffix(commit.Chat.ID), convertChat(commit.Chat))
	}
	if commit.FirstChatID != 0 {
		batch.operations = append(batch.operations, clientv3.OpDelete(prefix+chatPrefix, clientv3.WithRange(prefix+formatChatSuffix(commit.FirstChatID))))
	}
	batch.addPolls(prefix, commit)
	batch.addCaptions(prefix, commit)
	batch.addRecordingLog(prefix, commit)
	for _, participant := range commit.Participants {
		batch.addRecord(prefix+participantPrefix+participant.ID, convertParticipant(participant))
	}
	for _, participantID := range commit.DeletedIDs {
		batch.operations = append(batch.operations, clientv3.OpDelete(prefix+participantPrefix+participantID))
	}
	// The first commit of a meeting has no previous version, but a new owner epoch.
	events.AddRecord(meetingID, cmp.Or(commit.ExpectedVersion, ownerEpoch), commit.Events, batch.addRecord)
	return batch.operations, batch.err
}

// formatChatSuffix keeps the keys in the order of their batches.
func formatChatSuffix(batchID uint64) string { return fmt.Sprintf("%s%016x", chatPrefix, batchID) }

// putBatch collects operations and the errors of their encoding.
type putBatch struct {
	operations []clientv3.Op
	err        error
}

func (b *putBatch) addRecord(key string, record proto.Message) {
	value, err := store.EncodeRecord(record)
	b.operations, b.err = append(b.operations, clientv3.OpPut(key, value)), errors.Join(b.err, err)
}

func (s *Store) submit(transaction store.Transaction, handleResult func(store.Result, error)) {
	transaction.LessonKey = transaction.ConflictKey
	if err := s.committer.Submit(transaction, handleResult); err != nil {
		handleResult(store.Result{}, err)
	}
}
