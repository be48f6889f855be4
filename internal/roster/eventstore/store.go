// Package eventstore keeps attendance and audit events in the store.
//
// A roster commit writes its events as one record of the log, and one of the outbox if there is a
// webhook. Those records are small and many. Background steps move them into few compressed records:
// the log into the archive, which is read by meeting, and the outbox into the queue, which is read in
// sequence. Each step is one guarded transaction of bounded size, so it is safe to repeat or to run
// twice at once, and it delays a commit by only a few milliseconds.
package eventstore

import (
	"cmp"
	"context"
	"errors"
	"strconv"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"google.golang.org/protobuf/proto"

	"github.com/galewood-learning/galemeet/internal/store"
)

const (
	// logPrefix is followed by the hour, the meeting ID and the commit's ID.
	logPrefix = "e/"
	// outboxPrefix is followed by the millisecond, the meeting ID and the commit's ID.
	outboxPrefix = "o/"
	// archivePrefix is followed by the day and the bucket, and for a full record by its number.
	archivePrefix = "a/"
	// queuePrefix is followed by the number of a QueueRecord.
	queuePrefix = "q/"

	// horizonKey holds the Unix millisecond before which events have expired. Every step of the archive writes it.
	horizonKey = "events/horizon"
	// These keys hold sequence numbers: of the queue's oldest event, of its first undelivered one, and of the next one to be added.
	queueStartKey  = "events/queue-start"
	queueCursorKey = "events/queue-cursor"
	queueEndKey    = "events/queue-end"
	// workerLeaseKey names the gateway that does the background steps. It changes with each renewal.
	workerLeaseKey = "events/worker"

	// maxStepRecordCount and maxStepEventCount bound the time for which one step occupies the store.
	maxStepRecordCount = 400
	maxStepEventCount  = 4000
)

var errReadEnded = errors.New("the read-only transaction has ended")

// Store is safe for concurrent use.
type Store struct {
	client *store.Client
	// hasArchived is set once a step of ArchiveLog has committed.
	hasArchived atomic.Bool
}

// New returns the Store of the cluster of client.
func New(client *store.Client) *Store { return &Store{client: client} }

func getLogHourPrefix(wallTime time.Time) string {
	return logPrefix + wallTime.UTC().Format("2006-01-02T15") + "/"
}

// ConfirmTime is store.Client.ConfirmTime. The horizon of every deletion must derive from it.
func (s *Store) ConfirmTime(ctx context.Context, wallTime time.Time) (time.Time, error) {
	return s.client.ConfirmTime(ctx, wallTime)
}

// transaction is an optimistic transaction. It commits only if no key that it has read has changed,
// and it always reads store.GenerationKey.
type transaction struct {
	concurrency.STM
	ctx    context.Context
	member *clientv3.Client
	// readErr is the last failure of readPage.
	readErr error
}

// runTransaction calls run until its transaction commits or ctx ends. It retries after an unknown
// outcome, so run must be idempotent. An error of run discards its writes, and is final unless it is that
// of readPage. The first round trip fetches prefetchedKeys.
func (s *Store) runTransaction(ctx context.Context, run func(*transaction) error, prefetchedKeys ...string) error {
	var finalErr error
	err := s.client.Retry(ctx, func(ctx context.Context, member *clientv3.Client) error {
		_, err := concurrency.NewSTM(member, func(stm concurrency.STM) error {
			t := &transaction{STM: stm, ctx: ctx, member: member}
			err := run(t)
			if t.readErr == nil {
				finalErr = err
			}
			return err
		}, concurrency.WithAbortContext(ctx), concurrency.WithIsolation(concurrency.Serializable), concurrency.WithPrefetch(append(prefetchedKeys, store.GenerationKey)...))
		if finalErr != nil {
			return nil //nolint:nilerr // finalErr is returned without a retry.
		}
		return err
	})
	return cmp.Or(err, finalErr)
}

// runSnapshot calls read, whose reads are all at one revision. Later writes do not make it fail.
func (s *Store) runSnapshot(ctx context.Context, read func(*transaction) error, prefetchedKeys ...string) error {
	// An error ends the transaction before it compares the keys that it has read.
	err := s.runTransaction(ctx, func(t *transaction) error { return cmp.Or(read(t), errReadEnded) }, prefetchedKeys...)
	if errors.Is(err, errReadEnded) {
		return nil
	}
	return err
}

// readPage returns the records of one step from startKey up to, and excluding, endKey.
func (t *transaction) readPage(startKey, endKey string, options ...clientv3.OpOption) (pairs []*mvccpb.KeyValue, _ error) {
	pairs, t.readErr = store.ReadPage(t.ctx, t.member, startKey, endKey, maxStepRecordCount, options...)
	return pairs, t.readErr
}

func (t *transaction) getGeneration() uint64 { return t.getNumber(store.GenerationKey) }

// getNumber returns zero for an absent key.
func (t *transaction) getNumber(key string) uint64 {
	number, _ := strconv.ParseUint(t.Get(key), 10, 64)
	return number
}

func (t *transaction) putNumber(key string, number uint64) {
	t.Put(key, strconv.FormatUint(number, 10))
}

// getRecord leaves record unchanged if key is absent.
func (t *transaction) getRecord(key string, record proto.Message) error {
	if value := t.Get(key); value != "" {
		return store.DecodeRecord([]byte(value), record)
	}
	return nil
}

func (t *transaction) putRecord(key string, record proto.Message) error {
	value, err := store.EncodeRecord(record)
	t.Put(key, value)
	return err
}
