package store

import (
	"context"
	"errors"
	"time"

	"github.com/galewood-learning/galemeet/internal/clock"
)

// rereadInterval paces the snapshots while a member serves a corrupt record, which it does until the next checkpoint stops it.
const rereadInterval = 2 * time.Second

// ErrUndecodable is the result of a handler of FollowWithRereads that has applied an update, except for a corrupt record.
var ErrUndecodable = errors.New("a record is undecodable")

// FollowWithRereads is Follow that delivers a new snapshot after each ErrUndecodable. The repair of a member causes no watch event.
func (c *Client) FollowWithRereads(ctx context.Context, prefix string, handleUpdate func(Update) error) error {
	for {
		if err := c.Follow(ctx, prefix, handleUpdate); !errors.Is(err, ErrUndecodable) {
			return err
		}
		if !clock.Sleep(ctx, rereadInterval) {
			return ctx.Err()
		}
	}
}
