package store

import (
	"context"
	"errors"
	"fmt"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/metadata"

	"github.com/galewood-learning/galemeet/internal/clock"
)

const (
	// readPageKeyCount keeps each page of a large read well within the request timeout.
	readPageKeyCount = 10_000
	// watchCheckInterval is how often an idle watch verifies that its member responds.
	watchCheckInterval = 500 * time.Millisecond
	// watchProgressInterval is how often a member tells an idle watch its revision. For a watch that resumes
	// from an old one, etcd reads every later write of the whole store, and applies nothing meanwhile.
	watchProgressInterval = time.Second
	// freshnessHeader gives a watch of FollowWithFreshness its own gRPC stream.
	freshnessHeader = "galemeet-fresh-prefix"
)

// Entry is the value of a key at one version, or the key's deletion.
type Entry struct {
	Key   string
	Value []byte
	// Version is the version of the transaction that wrote or deleted the key.
	Version   uint64
	IsDeleted bool
}

// Snapshot is the content of a key range at one version.
type Snapshot struct {
	// Entries are sorted by key.
	Entries []Entry
	Version uint64
}

// Read returns all keys that start with prefix, linearizably. It retries until
// ctx ends.
func (c *Client) Read(ctx context.Context, prefix string) (Snapshot, error) {
	return c.readInPages(ctx, prefix, readPageKeyCount)
}

func (c *Client) readInPages(ctx context.Context, prefix string, pageKeyCount int64) (Snapshot, error) {
	snapshot, err := c.ReadAtVersion(ctx, prefix, 0, pageKeyCount)
	// A repetition at one version would outlast the next compaction too.
	for errors.Is(err, errHistoryUnavailable) {
		snapshot, err = c.readBesideWatch(ctx, prefix, pageKeyCount)
	}
	return snapshot, err
}

// ReadAtVersion is Read with pageKeyCount keys per request. Version zero selects the newest.
// It fails if that version was compacted, or if the store was restored since.
func (c *Client) ReadAtVersion(ctx context.Context, prefix string, version uint64, pageKeyCount int64) (Snapshot, error) {
	snapshot := Snapshot{Version: version}
	startKey, endKey := max(prefix, "\x00"), clientv3.GetPrefixRangeEnd(prefix)
	for {
		revision := GetRevision(snapshot.Version)
		var response *clientv3.TxnResponse
		var compactionError error
		err := c.Retry(ctx, func(ctx context.Context, member *clientv3.Client) (err error) {
			response, err = member.Txn(ctx).Then(
				clientv3.OpGet(GenerationKey),
				clientv3.OpGet(startKey, clientv3.WithRange(endKey), clientv3.WithRev(revision), clientv3.WithLimit(pageKeyCount)),
			).Commit()
			if errors.Is(err, rpctypes.ErrCompacted) || errors.Is(err, rpctypes.ErrFutureRev) {
				compactionError = errHistoryUnavailable
				return nil
			}
			if err == nil {
				_, err = parseGeneration(response.Responses[0].GetResponseRange().Kvs)
			}
			return err
		})
		if err = errors.Join(err, compactionError); err != nil {
			return Snapshot{}, fmt.Errorf("read prefix %q: %w", prefix, err)
		}
		generation, _ := parseGeneration(response.Responses[0].GetResponseRange().Kvs) // Validated by the attempt.
		if snapshot.Version == 0 {
			snapshot.Version = NewVersion(generation, response.Header.Revision)
		} else if generation != GetGeneration(snapshot.Version) {
			return Snapshot{}, errHistoryUnavailable
		}
		page := response.Responses[1].GetResponseRange()
		for _, pair := range page.Kvs {
			snapshot.Entries = append(snapshot.Entries, newEntry(generation, pair))
		}
		if !page.More {
			return snapshot, nil
		}
		startKey = snapshot.Entries[len(snapshot.Entries)-1].Key + "\x00"
	}
}

func newEntry(generation uint64, pair *mvccpb.KeyValue) Entry {
	return Entry{Key: string(pair.Key), Value: pair.Value, Version: NewVersion(generation, pair.ModRevision)}
}

// Update is one step of Follow.
type Update struct {
	// IsSnapshot is true if Entries replaces all earlier content. Otherwise Entries
	// holds the changes of one or more whole transactions, in commit order.
	IsSnapshot bool
	Entries    []Entry
	// Version is the version that the receiver has reached after applying Entries.
	Version uint64
}

// Follow delivers a snapshot of the keys that start with prefix, then every
// change to them, until ctx ends or handleUpdate returns an error. It resumes on
// another member without a gap. It delivers a new snapshot only if the history
// that it needs was compacted or the store was restored.
func (c *Client) Follow(ctx context.Context, prefix string, handleUpdate func(Update) error) error {
	return c.FollowWithFreshness(ctx, prefix, nil, handleUpdate)
}

// FollowWithFreshness is Follow that keeps freshness current, unless that is nil.
func (c *Client) FollowWithFreshness(ctx context.Context, prefix string, freshness *Freshness, handleUpdate func(Update) error) error {
	for {
		// If a restore separates the two reads, the watch finds another generation and ends.
		generation, err := c.IdentifyGeneration(ctx)
		if err != nil {
			return err
		}
		startTime := clock.ReadBootTime()
		snapshot, err := c.Read(ctx, prefix)
		if err != nil {
			return err
		}
		if err := handleUpdate(Update{IsSnapshot: true, Entries: snapshot.Entries, Version: snapshot.Version}); err != nil {
			return err
		}
		freshness.recordSnapshot(timedRead{startTime, snapshot.Version})
		watch := prefixWatch{client: c, prefix: prefix, generation: generation, version: snapshot.Version, handleUpdate: handleUpdate, freshness: freshness}
		if err := watch.run(ctx); !errors.Is(err, errHistoryUnavailable) {
			return err
		}
	}
}

var errHistoryUnavailable = errors.New("store history is unavailable")

type prefixWatch struct {
	client *Client
	prefix string
	// generation is the only one whose revisions continue version.
	generation Generation
	// version is the last version up to which all changes were delivered.
	version      uint64
	handleUpdate func(Update) error
	// reportsProgress also delivers updates without entries.
	reportsProgress bool
	// freshness may be nil.
	freshness *Freshness
}

func (w *prefixWatch) run(ctx context.Context) error {
	for {
		index, member := w.client.getCurrentMember()
		if err := w.watchMember(ctx, index, member); err != nil {
			return err
		}
		w.client.abandonMember(index)
		if !clock.Sleep(ctx, retryInterval) {
			return ctx.Err()
		}
		generation, err := w.client.IdentifyGeneration(ctx)
		if err != nil {
			return err
		}
		if generation != w.generation {
			return errHistoryUnavailable
		}
	}
}

// watchMember delivers changes from one member. It returns nil if that member
// fails, has no leader or stops responding.
func (w *prefixWatch) watchMember(ctx context.Context, index int32, member *clientv3.Client) error {
	streamContext := clientv3.WithRequireLeader(ctx)
	if w.freshness != nil {
		// Watches with equal metadata share a stream. RequestProgress is ignored while one of them catches up, and its
		// answer goes to all of them, also to one that was created meanwhile and has not reached that revision.
		streamContext = metadata.AppendToOutgoingContext(streamContext, freshnessHeader, w.prefix)
	}
	watchContext, cancel := context.WithCancel(streamContext)
	monitorDone := make(chan struct{})
	defer func() { cancel(); <-monitorDone }()
	go func() {
		defer close(monitorDone)
		defer cancel()
		w.monitorMember(watchContext, index, member)
	}()
	return w.deliverChanges(ctx, member.Watch(watchContext, w.prefix, clientv3.WithPrefix(), clientv3.WithRev(GetRevision(w.version)+1), clientv3.WithProgressNotify()))
}

// monitorMember returns once member stops answering or serves another generation.
// The etcd client would otherwise wait for that one member indefinitely. The read is
// linearizable, because a member with a stalled disk still answers serializable ones.
// It waits for an overloaded leader, because leaving it would take the client's commits along.
func (w *prefixWatch) monitorMember(ctx context.Context, index int32, member *clientv3.Client) {
	// A copy has aged while the watch had no member, so its confirmation does not wait for the first interval.
	for isActive := w.freshness != nil || clock.Sleep(ctx, watchCheckInterval); isActive; isActive = clock.Sleep(ctx, watchCheckInterval) {
		var generation Generation
		read := timedRead{startTime: clock.ReadBootTime()}
		err := w.client.attemptOnMember(ctx, index, member, func(ctx context.Context, member *clientv3.Client) (err error) {
			generation, read.version, err = readGeneration(ctx, member)
			return err
		})
		if err != nil || generation != w.generation {
			return
		}
		if w.freshness.recordRead(read) {
			_ = member.RequestProgress(ctx) // The periodic notification replaces a lost one.
		}
	}
}

func (w *prefixWatch) deliverChanges(ctx context.Context, responses clientv3.WatchChan) error {
	generation := GetGeneration(w.version)
	for response := range responses {
		if response.CompactRevision != 0 {
			return errHistoryUnavailable
		}
		if response.IsProgressNotify() {
			w.version = max(w.version, NewVersion(generation, response.Header.Revision))
		}
		entries := make([]Entry, len(response.Events))
		for index, event := range response.Events {
			entries[index] = newEntry(generation, event.Kv)
			entries[index].IsDeleted = event.Type == clientv3.EventTypeDelete
			w.version = entries[index].Version
		}
		if len(entries) > 0 || w.reportsProgress {
			if err := w.handleUpdate(Update{Entries: entries, Version: w.version}); err != nil {
				return err
			}
		}
		w.freshness.recordDelivery(w.version)
	}
	return ctx.Err()
}
