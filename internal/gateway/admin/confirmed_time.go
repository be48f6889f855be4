package admin

import (
	"context"
	"fmt"
	"time"

	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/store"
)

// ConfirmPastTime lets the global controllers report pastTime at once if their clocks have reached it, and waits for that.
// Only an operator can tell a downtime from a start with a fast clock.
func (c *Client) ConfirmPastTime(ctx context.Context, caller *auth.Caller, pastTime time.Time) error {
	if pastTime = pastTime.Truncate(time.Millisecond); pastTime.After(time.Now()) {
		return RejectInput(fmt.Errorf("the time is %s; expected at most this host's, %s", pastTime.UTC().Format(time.RFC3339), time.Now().UTC().Format(time.RFC3339)))
	}
	if err := c.recordFleetChange(ctx, caller, "confirm_time", pastTime.UTC().Format(time.RFC3339)); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, store.ClockReportInterval+CallTimeout)
	defer cancel()
	for isActive := true; isActive; isActive = clock.Sleep(ctx, store.ClockReportInterval/10) {
		if reportedTime, err := c.store.ReadReportedTime(ctx); err == nil && !reportedTime.Before(pastTime) {
			return nil
		}
		// A controller applies each write once, and none from before its start.
		if err := c.store.RecordTimeConfirmation(ctx, pastTime); err != nil && ctx.Err() == nil {
			return err
		}
	}
	return fmt.Errorf("fewer than two global controllers have reported the time; compare their clocks with this host's, and restart one whose clock has stepped forward: %w", ctx.Err())
}
