package store

import (
	"cmp"
	"context"
	"errors"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/sharding"
)

var errAdditionDecided = errors.New("the addition is committed or canceled")

// ShardLayout is what the global group says about its shards at one revision.
type ShardLayout struct {
	// Records are the entries under ShardPrefix.
	Records []Entry
	// AdditionState is the value of ShardAdditionKey, or empty.
	AdditionState string
	// CanceledAddition is the entry of CanceledAdditionKey, or the zero Entry.
	CanceledAddition Entry
}

// GetCommittedCount returns the number of shards that no cancellation can remove.
func (l ShardLayout) GetCommittedCount() int {
	if l.AdditionState == AdditionCancelable {
		return len(l.Records) - 1
	}
	return len(l.Records)
}

// ReadShardLayout reads from the global group, which c must reach. It retries until ctx ends.
func (c *Client) ReadShardLayout(ctx context.Context) (layout ShardLayout, _ error) {
	var response *clientv3.TxnResponse
	err := c.Retry(ctx, func(ctx context.Context, member *clientv3.Client) (err error) {
		response, err = member.Txn(ctx).Then(append(slices.Clip(shardRecordReads), clientv3.OpGet(ShardAdditionKey), clientv3.OpGet(CanceledAdditionKey))...).Commit()
		return err
	})
	if err != nil {
		return layout, err
	}
	entries, err := parseEntries(response.Responses)
	for _, entry := range entries {
		switch entry.Key {
		case ShardAdditionKey:
			layout.AdditionState = string(entry.Value)
		case CanceledAdditionKey:
			layout.CanceledAddition = entry
		default:
			layout.Records = append(layout.Records, entry)
		}
	}
	return layout, err
}

// watchAddition drops the shard with shardNumber if its addition is canceled. It returns once that is decided, or after Close.
// The global group has a record before any other group, so one that it lacks now was deleted.
func (s *Shards) watchAddition(shardNumber int) {
	global := s.GetClient(sharding.GlobalGroup)
	checkAddition := func(Update) error {
		layout, err := global.ReadShardLayout(s.lifetime)
		switch {
		case err != nil:
			return err
		case len(layout.Records) < shardNumber:
			s.dropShard(shardNumber)
			// AddRecords has ignored the record of an addition that began between the read and the drop.
			_, err := s.ReadCount(s.lifetime)
			return cmp.Or(err, errAdditionDecided)
		case layout.GetCommittedCount() >= shardNumber:
			s.markCommitted(shardNumber)
			return errAdditionDecided
		}
		return nil
	}
	for !errors.Is(global.Follow(s.lifetime, ShardAdditionKey, checkAddition), errAdditionDecided) && clock.Sleep(s.lifetime, maxReconnectDelay) {
	}
}

func (s *Shards) markCommitted(shardNumber int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.committedCount.Store(max(s.committedCount.Load(), int64(shardNumber)))
}

// dropShard does nothing if a later shard is known, whose addition began after that of shardNumber was complete.
func (s *Shards) dropShard(shardNumber int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if known := s.current.Load(); known.count == shardNumber {
		s.replaceList(known.clients, shardNumber-1, known.generation)
	}
}
