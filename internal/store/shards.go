package store

import (
	"cmp"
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

// Shards has a client for each group that this process knows. Only a restore and a canceled addition lower the count. One that is
// too low is safe for writes with GuardShardCount, and the shard of a canceled addition never answers. It is safe for concurrent use.
type Shards struct {
	// options apply to each shard, except for Addresses.
	options ClientOptions
	// mutex serializes the changes of current.
	mutex   sync.Mutex
	current atomic.Pointer[shardList]
	// committedCount may exceed the count after a restore. mutex serializes its changes too.
	committedCount atomic.Int64
	// lifetime ends with Close, which waits for additionWatches.
	lifetime        context.Context
	cancel          context.CancelFunc
	additionWatches sync.WaitGroup
}

type shardList struct {
	// clients is indexed by shard number. It keeps those of shards that were dropped.
	clients []*Client
	count   int
	// generation is the cluster generation of count.
	generation uint64
	// replaced is closed when the list is outdated.
	replaced chan struct{}
}

// NewShards returns the shards of the group that global reaches. It knows none until a method reads or receives their records.
func NewShards(global *Client, options ClientOptions) *Shards {
	shards := &Shards{options: options}
	shards.lifetime, shards.cancel = context.WithCancel(context.Background())
	shards.current.Store(&shardList{clients: []*Client{global}, replaced: make(chan struct{})})
	return shards
}

// GetShards returns the shards of the global group that c reaches. Close closes them.
func (c *Client) GetShards() *Shards { return c.shards }

// Close closes the clients, except that of the global group.
func (s *Shards) Close() (err error) {
	s.mutex.Lock()
	s.cancel()
	s.mutex.Unlock()
	s.additionWatches.Wait()
	for _, client := range s.current.Load().clients[1:] {
		err = errors.Join(err, client.Close())
	}
	return err
}

// GetCount returns the known shard count.
func (s *Shards) GetCount() int { return s.current.Load().count }

// GetCommittedCount is GetCount without a last shard whose addition may still be canceled, as far as this process knows.
func (s *Shards) GetCommittedCount() int {
	// AddRecords lowers committedCount before it raises the count.
	count := s.GetCount()
	return min(count, int(s.committedCount.Load()))
}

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
	if shardNumber == sharding.GlobalGroup {
		s.applyRestore(snapshot.Version, len(snapshot.Entries))
	}
	return len(snapshot.Entries), errors.Join(err, s.AddRecords(snapshot.Entries))
}

// applyRestore drops the shards above shardCount, the global group's count at version, if that is of a later generation.
func (s *Shards) applyRestore(version uint64, shardCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if known := s.current.Load(); GetGeneration(version) > known.generation {
		s.replaceList(known.clients, min(known.count, shardCount), GetGeneration(version))
	}
}

// replaceList requires mutex.
func (s *Shards) replaceList(clients []*Client, count int, generation uint64) {
	close(s.current.Swap(&shardList{clients, count, generation, make(chan struct{})}).replaced)
}

// AddRecords connects to the unknown shards among entries, which are under ShardPrefix and sorted by key.
func (s *Shards) AddRecords(entries []Entry) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index, entry := range entries {
		known := s.current.Load()
		if entry.IsDeleted || entry.Key != GetShardKey(known.count+1) {
			continue
		}
		clients, generation := known.clients, GetGeneration(entry.Version)
		if generation < known.generation {
			return fmt.Errorf("store key %q has generation %d; expected %d, so its shard needs a restore", entry.Key, generation, known.generation)
		}
		if len(clients) == known.count+1 {
			client, err := s.connectShard(entry, len(clients))
			if err != nil {
				return err
			}
			clients = append(slices.Clip(clients), client)
		}
		// An addition begins only after the previous one is complete.
		s.committedCount.Store(int64(known.count))
		s.replaceList(clients, known.count+1, generation)
		if isLast := index+1 == len(entries) || entries[index+1].IsDeleted; isLast && s.lifetime.Err() == nil {
			s.additionWatches.Go(func() { s.watchAddition(known.count + 1) })
		}
	}
	return nil
}

func (s *Shards) connectShard(entry Entry, shardNumber int) (*Client, error) {
	var record clusterpb.ShardRecord
	if err := DecodeRecord(entry.Value, &record); err != nil {
		return nil, fmt.Errorf("store key %q: %w", entry.Key, err)
	}
	options := s.options
	options.Addresses, options.GroupName = record.ClientAddresses, FormatGroupName(shardNumber)
	client, err := NewClient(options)
	if err == nil {
		client.followShard(options, shardNumber)
	}
	return client, err
}

// WaitForCount returns once GetCount is at least shardCount, or with the error of ctx. It reads nothing itself.
func (s *Shards) WaitForCount(ctx context.Context, shardCount int) error {
	return s.waitUntil(ctx, func(count int) bool { return count >= shardCount })
}

func (s *Shards) waitUntil(ctx context.Context, isExpected func(count int) bool) error {
	for known := s.current.Load(); !isExpected(known.count); known = s.current.Load() {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-known.replaced:
		}
	}
	return nil
}

// RunForEach follows the global group, and calls run on its own goroutine for each present and future shard
// from number 1 on. It cancels the call of a shard that is dropped. It returns after all calls, once ctx has ended or one has failed.
func (s *Shards) RunForEach(ctx context.Context, run func(ctx context.Context, shardNumber int) error) error {
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error {
		return s.GetClient(sharding.GlobalGroup).Follow(ctx, ShardPrefix, func(update Update) error {
			if update.IsSnapshot {
				s.applyRestore(update.Version, len(update.Entries))
			}
			return s.AddRecords(update.Entries)
		})
	})
	for number := 1; s.WaitForCount(ctx, number) == nil; number++ {
		tasks.Go(func() error { return s.runWhilePresent(ctx, number, run) })
	}
	return tasks.Wait()
}

// runWhilePresent calls run again whenever shardNumber was dropped and has been added again.
func (s *Shards) runWhilePresent(ctx context.Context, shardNumber int, run func(ctx context.Context, shardNumber int) error) error {
	for s.WaitForCount(ctx, shardNumber) == nil {
		runContext, cancel := context.WithCancel(ctx)
		go func() {
			defer cancel()
			_ = s.waitUntil(runContext, func(count int) bool { return count < shardNumber }) // An error means that run has ended.
		}()
		err := run(runContext, shardNumber)
		isDropped := runContext.Err() != nil && ctx.Err() == nil
		if cancel(); !isDropped {
			return err
		}
	}
	return nil
}

// ReadMeeting returns the entries of all lessons of meetingID under prefix, such as AssignmentPrefix, linearizably.
// It needs only the meeting's shard, and retries until ctx ends.
func (s *Shards) ReadMeeting(ctx context.Context, prefix, meetingID string) ([]Entry, error) {
	for {
		shardCount := s.GetCount()
		var response *clientv3.TxnResponse
		err := s.GetClient(sharding.SelectShard(meetingID, shardCount)).Retry(ctx, func(ctx context.Context, member *clientv3.Client) (err error) {
			response, err = member.Txn(ctx).If(GuardShardCount(shardCount)...).
				Then(clientv3.OpGet(GenerationKey), clientv3.OpGet(prefix+meetingID), clientv3.OpGet(prefix+meetingID+lesson.KeySeparator, clientv3.WithPrefix())).Else(shardRecordReads...).Commit()
			return err
		})
		if err != nil {
			return nil, err
		}
		if response.Succeeded {
			return parseEntries(response.Responses)
		}
		records, err := parseEntries(response.Responses)
		if err = cmp.Or(err, s.AddRecords(records)); err != nil {
			return nil, err
		}
	}
}

var shardRecordReads = []clientv3.Op{clientv3.OpGet(GenerationKey), clientv3.OpGet(ShardPrefix, clientv3.WithPrefix())}

// parseEntries returns the entries in the responses to reads, of which the first is one of GenerationKey.
func parseEntries(reads []*etcdserverpb.ResponseOp) (entries []Entry, _ error) {
	generation, err := parseGeneration(reads[0].GetResponseRange().Kvs)
	if err != nil {
		return nil, err
	}
	for _, read := range reads[1:] {
		for _, pair := range read.GetResponseRange().Kvs {
			entries = append(entries, newEntry(generation, pair))
		}
	}
	return entries, nil
}
