package store

import (
	"context"
	"errors"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/galewood-learning/galemeet/internal/clock"
)

// readVerified is Read for a copy that is kept. It repeats the read while a key differs from the member's index.
// Keys have no checksum, and a member with a corrupt one in its database stops only at its next checkpoint.
func (c *Client) readVerified(ctx context.Context, prefix string) (Snapshot, error) {
	for {
		snapshot, err := c.Read(ctx, prefix)
		if err != nil {
			return Snapshot{}, err
		}
		if isIntact, err := c.compareWithIndex(ctx, prefix, snapshot); err != nil || isIntact {
			return snapshot, err
		}
		if !clock.Sleep(ctx, retryInterval) {
			return Snapshot{}, ctx.Err()
		}
	}
}

// compareWithIndex reports whether snapshot has the keys and revisions of prefix. etcd serves a read without values from its
// index in memory. A snapshot whose revision the store no longer has counts as intact, because its repetition would take as long.
func (c *Client) compareWithIndex(ctx context.Context, prefix string, snapshot Snapshot) (isIntact bool, _ error) {
	startKey := max(prefix, "\x00")
	for offset := 0; offset < len(snapshot.Entries); offset += readPageKeyCount {
		endOffset, endKey := len(snapshot.Entries), clientv3.GetPrefixRangeEnd(prefix)
		// With a limit in place of endKey, etcd would count all further keys.
		if offset+readPageKeyCount < endOffset {
			endOffset = offset + readPageKeyCount
			endKey = snapshot.Entries[endOffset].Key
		}
		err := c.Retry(ctx, func(ctx context.Context, member *clientv3.Client) error {
			page, err := member.Get(ctx, startKey, clientv3.WithRange(endKey), clientv3.WithRev(GetRevision(snapshot.Version)), clientv3.WithKeysOnly())
			if errors.Is(err, rpctypes.ErrCompacted) || errors.Is(err, rpctypes.ErrFutureRev) {
				isIntact, err = true, nil
			} else if err == nil {
				isIntact = slices.EqualFunc(snapshot.Entries[offset:endOffset], page.Kvs, func(entry Entry, pair *mvccpb.KeyValue) bool {
					return entry.Key == string(pair.Key) && GetRevision(entry.Version) == pair.ModRevision
				})
			}
			return err
		})
		if err != nil || !isIntact {
			return false, err
		}
		startKey = endKey
	}
	return true, nil
}
