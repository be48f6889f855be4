package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/lesson"
	"github.com/galewood-learning/galemeet/internal/sharding"
)

// Shards has a client for each group that this process knows. The count only grows, and an outdated
// one is safe for writes with GuardShardCount. It is safe for concurrent use.
type Shards struct {
	// options apply to each shard, except for Addresses.
	options ClientOptions
	// mutex serializes the changes of current.
	mutex   sync.Mutex
	current atomic.Pointer[shardList]
}

type shardList struct {
	// clients is indexed by shard number.
	clients []*Client
	// replaced is closed when a shard is added.
	replaced chan struct{}
}

// NewShards returns the shards of the group that global reaches. It knows none until a method reads or receives their records.
func NewShards(global *Client, options ClientOptions) *Shards {
	shards := &Shards{options: options}
	shards.current.Store(&shardList{[]*Client{global}, make(chan struct{})})
	return shards
}

// GetShards returns the shards of the global group that c reaches. Close closes them.
func (c *Client) GetShards() *Shards { return c.shards }

// Close closes the clients, except that of the global group.
func (s *Shards) Close() (err error) {
	for _, client := range s.current.Load().clients[1:] {
		err = errors.Join(err, client.Close())
	}
	return err
}

// GetCount returns the known shard count.
func (s *Shards) GetCount() int { return len(s.current.Load().clients) - 1 }

// GetClient returns the client of shardNumber, which is from sharding.GlobalGroup to GetCount.
func (s *Shards) GetClient(shardNumber int) *Client { return s.current.Load().clients[shardNumber] }

// ReadCount is GetCount after a linearizable read of the global group.
func (s *Shards) ReadCount(ctx context.Context) (int, error) {
	_, err := s.ReadGroupCount(ctx, sharding.GlobalGroup)
	return s.GetCount(), err
}

// ReadGroupCount returns the shard count that the group with shardNumber enforces, and adds the shards that it knows.
func (s *Shards) ReadGroupCount(ctx context.Context, shardNumber int) (int, error) {
	snapshot, err := s.GetClient(shardNumber).Read(ctx, ShardPrefix)
	return len(snapshot.Entries), errors.Join(err, s.AddRecords(snapshot.Entries))
}

// AddRecords connects to the unknown shards among entries, which are under ShardPrefix and sorted by key.
func (s *Shards) AddRecords(entries []Entry) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, entry := range entries {
		known := s.current.Load()
		if entry.Key != GetShardKey(len(known.clients)) {
			continue
		}
		var record clusterpb.ShardRecord
		if err := DecodeRecord(entry.Value, &record); err != nil {
			return fmt.Errorf("store key %q: %w", entry.Key, err)
		}
		options := s.options
		options.Addresses = record.ClientAddresses
		client, err := NewClient(options)
		if err != nil {
			return err
		}
		client.followShard(options, len(known.clients))
		s.current.Store(&shardList{append(slices.Clip(known.clients), client), make(chan struct{})})
		close(known.replaced)
	}
	return nil
}

// WaitForCount returns once GetCount is at least shardCount, or with the error of ctx. It reads nothing itself.
func (s *Shards) WaitForCount(ctx context.Context, shardCount int) error {
	for known := s.current.Load(); len(known.clients) <= shardCount; known = s.current.Load() {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-known.replaced:
		}
	}
	return nil
}

// RunForEach follows the global group, and calls run on its own goroutine for each present and future shard
// from number 1 on. It returns after all calls, once ctx has ended or one has failed.
func (s *Shards) RunForEach(ctx context.Context, run func(ctx context.Context, shardNumber int) error) error {
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error {
		return s.GetClient(sharding.GlobalGroup).Follow(ctx, ShardPrefix, func(update Update) error { return s.AddRecords(update.Entries) })
	})
	for number := 1; s.WaitForCount(ctx, number) == nil; number++ {
		tasks.Go(func() error { return run(ctx, number) })
	}
	return tasks.Wait()
}

// ReadMeeting returns the entries of all lessons of meetingID under prefix, such as AssignmentPrefix, linearizably.
// It needs only the meeting's shard, and retries until ctx ends. The entries have no version.
func (s *Shards) ReadMeeting(ctx context.Context, prefix, meetingID string) ([]Entry, error) {
	for {
		shardCount := s.GetCount()
		var response *clientv3.TxnResponse
		err := s.GetClient(sharding.SelectShard(meetingID, shardCount)).Retry(ctx, func(ctx context.Context, member *clientv3.Client) (err error) {
			response, err = member.Txn(ctx).If(GuardShardCount(shardCount)...).
				Then(clientv3.OpGet(prefix+meetingID), clientv3.OpGet(prefix+meetingID+lesson.KeySeparator, clientv3.WithPrefix())).Else(shardRecordsRead).Commit()
			return err
		})
		if err != nil {
			return nil, err
		}
		if response.Succeeded {
			return collectEntries(response.Responses), nil
		}
		if err := s.AddRecords(collectEntries(response.Responses)); err != nil {
			return nil, err
		}
	}
}

var shardRecordsRead = clientv3.OpGet(ShardPrefix, clientv3.WithPrefix())

// collectEntries returns the keys and values in the responses to reads.
func collectEntries(responses []*etcdserverpb.ResponseOp) (entries []Entry) {
	for _, response := range responses {
		for _, pair := range response.GetResponseRange().Kvs {
			entries = append(entries, Entry{Key: string(pair.Key), Value: pair.Value})
		}
	}
	return entries
}
