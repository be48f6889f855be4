package store

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync/atomic"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
)

var errWatchComplete = errors.New("the watch has reached the last page's version")

// readBesideWatch is Read for a prefix that takes longer than the store keeps a revision. Each page is read at the newest
// revision, while a watch collects all changes from before the first page until after the last one. A key that it lacks is unchanged.
func (c *Client) readBesideWatch(ctx context.Context, prefix string, pageKeyCount int64) (Snapshot, error) {
	generation, err := c.IdentifyGeneration(ctx)
	if err != nil {
		return Snapshot{}, err
	}
	start, err := c.ReadAtVersion(ctx, GenerationIDKey, 0, 1)
	if err != nil {
		return Snapshot{}, err
	}
	entries, changes := map[string]Entry{}, map[string]Entry{}
	var lastPageVersion atomic.Uint64
	watch := prefixWatch{client: c, prefix: prefix, generation: generation, version: start.Version, reportsProgress: true, handleUpdate: func(update Update) error {
		for _, entry := range update.Entries {
			changes[entry.Key] = entry
		}
		if version := lastPageVersion.Load(); version != 0 && update.Version >= version {
			return errWatchComplete
		}
		return nil
	}}
	tasks, taskContext := errgroup.WithContext(ctx)
	tasks.Go(func() error { return watch.run(taskContext) })
	tasks.Go(func() error {
		version, err := c.readNewestPages(taskContext, prefix, pageKeyCount, generation, entries)
		lastPageVersion.Store(version)
		return err
	})
	if err := tasks.Wait(); !errors.Is(err, errWatchComplete) {
		return Snapshot{}, err
	}
	if current, err := c.IdentifyGeneration(ctx); err != nil || current != generation {
		return Snapshot{}, cmp.Or(err, errHistoryUnavailable)
	}
	maps.Copy(entries, changes)
	maps.DeleteFunc(entries, func(_ string, entry Entry) bool { return entry.IsDeleted })
	return Snapshot{slices.SortedFunc(maps.Values(entries), func(a, b Entry) int { return cmp.Compare(a.Key, b.Key) }), watch.version}, nil
}

// readNewestPages adds the keys that start with prefix to entries, and returns the version of the last page.
func (c *Client) readNewestPages(ctx context.Context, prefix string, pageKeyCount int64, generation Generation, entries map[string]Entry) (uint64, error) {
	for startKey := max(prefix, "\x00"); ; {
		var page *clientv3.GetResponse
		err := c.Retry(ctx, func(ctx context.Context, member *clientv3.Client) (err error) {
			page, err = member.Get(ctx, startKey, clientv3.WithRange(clientv3.GetPrefixRangeEnd(prefix)), clientv3.WithLimit(pageKeyCount))
			return err
		})
		if err != nil {
			return 0, err
		}
		for _, pair := range page.Kvs {
			entries[string(pair.Key)], startKey = newEntry(generation.Number, pair), string(pair.Key)+"\x00"
		}
		if !page.More {
			return NewVersion(generation.Number, page.Header.Revision), nil
		}
	}
}
