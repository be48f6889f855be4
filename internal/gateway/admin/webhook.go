package admin

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/events/eventdb"
)

// maxBacklogPageSize is the default and the limit of a page of the backlog.
const maxBacklogPageSize = 500

var errNotRejected = &signaling.Error{Code: CodeNotFound, Message: "no rejected event has this ID"}

// ListBacklog returns a page of the events that the webhook's receiver has not confirmed. Only an empty page has no NextToken.
func (c *Client) ListBacklog(ctx context.Context, request PageRequest) (page Page[json.RawMessage], err error) {
	afterNumber := int64(math.MinInt64)
	if request.Token != "" {
		// The token is the two's complement, since a replay can reach imported events with negative numbers.
		tokenNumber, err := strconv.ParseUint(request.Token, 10, 64)
		if err != nil {
			return page, errInvalidPageToken
		}
		afterNumber = int64(tokenNumber)
	}
	page.Items = []json.RawMessage{}
	err = c.callQueue(ctx, func(ctx context.Context, tables *eventdb.Tables) error {
		backlog, err := tables.ListBacklog(ctx, afterNumber, min(cmp.Or(request.Limit, maxBacklogPageSize), maxBacklogPageSize))
		for _, event := range backlog {
			page.Items, page.NextToken = append(page.Items, json.RawMessage(event.JSON)), strconv.FormatUint(uint64(event.SequenceNumber), 10)
		}
		return err
	})
	return page, err
}

// CountBacklog returns the number of all events of ListBacklog.
func (c *Client) CountBacklog(ctx context.Context) (backlogCount uint64, err error) {
	err = c.callQueue(ctx, func(ctx context.Context, tables *eventdb.Tables) (err error) {
		backlogCount, err = tables.CountBacklog(ctx)
		return err
	})
	return backlogCount, err
}

// callWebhookTables is callHistory once the erasures and commands have also reached the webhook's tables.
func (c *Client) callWebhookTables(ctx context.Context, call func(context.Context, *eventdb.Tables) error) error {
	return c.callHistory(ctx, func(ctx context.Context, tables *eventdb.Tables) error {
		_, commandErr := tables.ContinuePendingCommands(ctx)
		if err := cmp.Or(commandErr, tables.CompleteErasures(ctx)); err != nil {
			return err
		}
		return call(ctx, tables)
	})
}

// callQueue is callWebhookTables, and skips call unless this cluster file or that of a gateway has a webhook.
func (c *Client) callQueue(ctx context.Context, call func(context.Context, *eventdb.Tables) error) error {
	return c.callWebhookTables(ctx, func(ctx context.Context, tables *eventdb.Tables) error {
		state, err := tables.ReadQueueState(ctx)
		if err != nil || c.environment.Config.Gateway.WebhookURL == "" && !state.HasSender(time.Now()) {
			return err
		}
		return call(ctx, tables)
	})
}

// ReplayEvents makes the webhook deliver the events from since onward again, and returns the size of the backlog.
func (c *Client) ReplayEvents(ctx context.Context, caller *auth.Caller, since time.Time) (backlogCount uint64, err error) {
	if since.IsZero() {
		return 0, RejectInput(errors.New("since is missing"))
	}
	if _, err := since.UTC().MarshalText(); err != nil {
		return 0, RejectInput(fmt.Errorf("since is invalid in UTC: %w", err))
	}
	err = c.callHistory(ctx, func(ctx context.Context, tables *eventdb.Tables) error {
		if err := checkReplay(ctx, tables, since); err != nil {
			return err
		}
		command := eventdb.NewReplayCommand(since)
		return c.applyAudited(ctx, caller, func() error {
			eventCount, _, err := tables.ContinueCommand(ctx, command)
			backlogCount = uint64(eventCount)
			// An event may have expired since the first check.
			return cmp.Or(err, checkReplay(ctx, tables, since))
		}, describeCommand(command))
	})
	return backlogCount, err
}

func checkReplay(ctx context.Context, tables *eventdb.Tables, since time.Time) error {
	err := tables.CheckReplay(ctx, since)
	if errors.As(err, new(*eventdb.ReplayRangeError)) {
		return RejectInput(err)
	}
	return err
}

// RejectedEvent is an event that the webhook has set aside.
type RejectedEvent struct {
	Event        json.RawMessage `json:"event"`
	StatusCode   int             `json:"status_code"`
	AttemptCount int             `json:"attempt_count"`
}

// ListRejected returns the events that the webhook has set aside, in order of their IDs.
func (c *Client) ListRejected(ctx context.Context, request PageRequest) (page Page[RejectedEvent], err error) {
	err = c.callWebhookTables(ctx, func(ctx context.Context, tables *eventdb.Tables) (err error) {
		page, err = readHistoryPage(ctx, request, func(afterID *string, limit int) ([]eventdb.RejectedEvent, error) {
			return tables.ListRejected(ctx, *cmp.Or(afterID, new(string)), limit)
		}, func(row *eventdb.RejectedEvent) (RejectedEvent, string) {
			return RejectedEvent{json.RawMessage(row.JSON), row.StatusCode, row.AttemptCount}, row.ID
		})
		return err
	})
	return page, err
}

// ResendRejected makes the webhook try the rejected event with eventID at once, or all if eventID is empty. It returns their number.
func (c *Client) ResendRejected(ctx context.Context, caller *auth.Caller, eventID string) (int64, error) {
	return c.changeRejected(ctx, caller, eventID, eventdb.NewResendCommand(eventID))
}

// DiscardRejected ends the attempts to deliver a rejected event.
func (c *Client) DiscardRejected(ctx context.Context, caller *auth.Caller, eventID string) (int64, error) {
	return c.changeRejected(ctx, caller, eventID, eventdb.NewDiscardCommand(eventID))
}

func (c *Client) changeRejected(ctx context.Context, caller *auth.Caller, eventID string, command eventdb.Command) (eventCount int64, err error) {
	if eventID != "" && !strings.Contains(eventID, "/") || len(command.Action) > eventdb.MaxCommandBytes {
		return 0, errNotRejected
	}
	err = c.callHistory(ctx, func(ctx context.Context, tables *eventdb.Tables) error {
		// The record of a discard also applies to an event of the backlog.
		if eventID != "" {
			if isRejected, err := tables.IsRejected(ctx, eventID); !isRejected {
				return cmp.Or[error](err, errNotRejected)
			}
		}
		return c.applyAudited(ctx, caller, func() (err error) {
			if eventCount, _, err = tables.ContinueCommand(ctx, command); err == nil && eventCount == 0 && eventID != "" {
				return errNotRejected
			}
			return err
		}, describeCommand(command))
	})
	return eventCount, err
}
