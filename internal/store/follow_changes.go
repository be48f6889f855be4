package store

import (
	"context"
	"errors"
)

// FollowChanges is Follow from after version, which is of the generation with generationID, without a snapshot. It returns nil
// if the history that it needs was compacted or the store was restored.
func (c *Client) FollowChanges(ctx context.Context, prefix, generationID string, version uint64, handleUpdate func(Update) error) error {
	watch := prefixWatch{client: c, prefix: prefix, generation: Generation{GetGeneration(version), generationID}, version: version, handleUpdate: handleUpdate}
	if err := watch.run(ctx); !errors.Is(err, errHistoryUnavailable) {
		return err
	}
	return nil
}
