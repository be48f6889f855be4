package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/gateway/eventlog"
	"github.com/galewood-learning/galemeet/internal/lesson"
	"github.com/galewood-learning/galemeet/internal/roster/eventstore"
)

// pruneInterval separates the deletions of Prune, so that commits continue.
const pruneInterval = 10 * time.Millisecond

func (c *Client) recordFleetChange(ctx context.Context, caller *auth.Caller, action, target string) error {
	return c.RecordChanges(ctx, caller, newFleetChange(action, target))
}

func newFleetChange(action, target string) Change {
	return Change{MeetingID: eventstore.FleetID, Action: action + ":" + target}
}

// GetStatus returns the global leader's view of the fleet.
func (c *Client) GetStatus(ctx context.Context, includeMeetings bool) (*clusterpb.ClusterStatus, error) {
	status, err := callLeader(ctx, c.leader.GetStatus, &clusterpb.GetStatusRequest{IncludeMeetings: includeMeetings})
	for _, entry := range status.GetMeetings() {
		entry.Assignment.MeetingId, entry.LessonId = lesson.ParseKey(entry.Assignment.MeetingId)
	}
	return status, err
}

// SetDrain starts or ends the drain of target.
func (c *Client) SetDrain(ctx context.Context, caller *auth.Caller, target *clusterpb.DrainTarget, isDraining bool) error {
	name, action := cmp.Or(target.NodeName, target.Zone), "drain_node"
	if err := config.ValidateName(name); err != nil {
		return RejectInput(err)
	}
	if target.Zone != "" {
		action = "drain_zone"
	}
	if !isDraining {
		action = "un" + action
	}
	return c.applyAudited(ctx, caller, func() error {
		request := &clusterpb.SetDrainRequest{Target: target, Draining: isDraining}
		_, err := callLeaderWithTicket(ctx, c.leader, c.leader.SetDrain, request, &request.Ticket)
		return err
	}, newFleetChange(action, name))
}

// ListBacklog returns a page of the events that the webhook's receiver has not confirmed, and the number of all of them.
func (c *Client) ListBacklog(ctx context.Context, request PageRequest) (page Page[eventlog.Event], backlogCount uint64, err error) {
	sequenceNumber, err := strconv.ParseUint(cmp.Or(request.Token, "0"), 10, 64)
	if err != nil {
		return page, 0, errInvalidPageToken
	}
	var stored eventstore.QueuePage
	err = callStore(ctx, func(ctx context.Context) (err error) {
		// No gateway may be moving the outbox, and only the queue has sequence numbers.
		nextKey, err := c.events.QueueOutbox(ctx, "")
		for err == nil && nextKey != "" {
			nextKey, err = c.events.QueueOutbox(ctx, nextKey)
		}
		if err == nil {
			stored, err = c.events.ReadBacklog(ctx, sequenceNumber)
		}
		return err
	})
	page.Items = eventlog.DescribeEvents(stored.Events[:min(len(stored.Events), cmp.Or(request.Limit, MaxPageSize))])
	if len(page.Items) > 0 {
		page.NextToken = strconv.FormatUint(stored.SequenceNumber+uint64(len(page.Items)), 10)
	}
	return page, stored.BacklogCount, err
}

// ReplayEvents makes the webhook deliver the kept events from since onward again, and returns the size of the backlog.
func (c *Client) ReplayEvents(ctx context.Context, caller *auth.Caller, since time.Time) (backlogCount uint64, err error) {
	if since.IsZero() {
		return 0, RejectInput(errors.New("since is missing"))
	}
	if err := c.recordFleetChange(ctx, caller, "replay_webhook", since.UTC().Format(time.RFC3339)); err != nil {
		return 0, err
	}
	err = callStore(ctx, func(ctx context.Context) (err error) {
		backlogCount, err = c.events.Replay(ctx, since)
		return err
	})
	return backlogCount, err
}

// Prune deletes the events of the days that ended over retention ago, and the delivered webhook events of that age.
// It returns the number of deleted records.
func (c *Client) Prune(ctx context.Context, caller *auth.Caller, retention time.Duration) (recordCount int, err error) {
	var horizon time.Time
	err = callStore(ctx, func(ctx context.Context) error {
		now, err := c.events.ConfirmTime(ctx, time.Now())
		horizon = now.Add(-retention)
		return err
	})
	if err != nil {
		return 0, err
	}
	if err := c.recordFleetChange(ctx, caller, "prune", horizon.UTC().Format(time.RFC3339)); err != nil {
		return 0, err
	}
	// The log comes first, because its records can move to the archive meanwhile.
	for logKey, deletedCount := "", -1; deletedCount != 0; clock.Sleep(ctx, pruneInterval) {
		err = callStore(ctx, func(ctx context.Context) (err error) {
			logKey, deletedCount, err = c.events.DeleteLog(ctx, logKey, horizon)
			return err
		})
		recordCount += deletedCount
	}
	for previousCount := -1; recordCount > previousCount && err == nil; clock.Sleep(ctx, pruneInterval) {
		previousCount = recordCount
		err = callStore(ctx, func(ctx context.Context) error {
			deletedCount, archiveErr := c.events.DeleteArchive(ctx, horizon)
			isDeleted, _, queueErr := c.events.ExpireQueue(ctx, horizon, time.Time{})
			if recordCount += deletedCount; isDeleted {
				recordCount++
			}
			return errors.Join(archiveErr, queueErr)
		})
	}
	if err != nil {
		return recordCount, fmt.Errorf("after %d records: %w", recordCount, err)
	}
	return recordCount, nil
}
