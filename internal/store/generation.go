package store

import (
	"context"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// Generation identifies the content that a bootstrap or a restore has given a group.
type Generation struct {
	// Number exceeds that of every earlier generation that the bootstrap or restore could find.
	Number uint64
	// ID is random, so it differs even if Number repeats. It is empty for a generation that format 2 or 3 has started.
	ID string
}

// ReadGeneration returns the cluster generation, linearizably. It retries until
// ctx ends.
func (c *Client) ReadGeneration(ctx context.Context) (uint64, error) {
	generation, err := c.IdentifyGeneration(ctx)
	return generation.Number, err
}

// IdentifyGeneration is ReadGeneration with the generation's ID.
func (c *Client) IdentifyGeneration(ctx context.Context) (generation Generation, err error) {
	err = c.Retry(ctx, func(ctx context.Context, member *clientv3.Client) (err error) {
		generation, _, err = readGeneration(ctx, member)
		return err
	})
	return generation, err
}

// readGeneration also returns the version of the read.
func readGeneration(ctx context.Context, member *clientv3.Client) (generation Generation, version uint64, _ error) {
	response, err := member.Get(ctx, GenerationKey, clientv3.WithRange(GenerationIDKey+"\x00"))
	if err != nil {
		return generation, 0, err
	}
	if len(response.Kvs) > 1 {
		generation.ID = string(response.Kvs[1].Value)
	}
	generation.Number, err = parseGeneration(response.Kvs)
	return generation, NewVersion(generation.Number, response.Header.GetRevision()), err
}
