package admin

import (
	"bytes"
	"cmp"
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/events"
	"github.com/galewood-learning/galemeet/internal/events/eventdb"
	"github.com/galewood-learning/galemeet/internal/events/ingest"
	"github.com/galewood-learning/galemeet/internal/pki"
)

const (
	// historyTimeout outlasts the replacement of the gateway that writes the database.
	historyTimeout = events.TakeoverDelay + CallTimeout
	// commandHistoryTimeout replaces it for the statements of a command, which may read a whole table.
	commandHistoryTimeout = 5 * time.Minute
)

var errServerChanged = errors.New("the history database has restarted or failed over during the request; repeat it")

// Close releases the connections to the history database.
func (c *Client) Close() {
	if opened, err := c.openDatabase(); err == nil {
		opened.Close()
	}
}

// callDatabase runs call within a timeout and the limits of runQuery. Its error is a *signaling.Error.
func (c *Client) callDatabase(ctx context.Context, call func(context.Context, *eventdb.Tables) error) error {
	return c.callWithTables(ctx, func(ctx context.Context, tables *eventdb.Tables) error { return c.runQuery(ctx, tables, call) })
}

func (c *Client) callWithTables(ctx context.Context, call func(context.Context, *eventdb.Tables) error) error {
	timeout := historyTimeout
	if c.environment.Role == pki.RoleOperator {
		timeout = commandHistoryTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	tables, err := c.openTables()
	if err == nil {
		err = call(ctx, tables)
	}
	if _, isRefusal := errors.AsType[*signaling.Error](err); err == nil || isRefusal {
		return err
	}
	return &signaling.Error{Code: signaling.CodeUnavailable, Message: err.Error()}
}

// callHistory is callDatabase once the database has the events of every acknowledged change.
func (c *Client) callHistory(ctx context.Context, call func(context.Context, *eventdb.Tables) error) error {
	return c.callMeetingHistory(ctx, "", call)
}

// callMeetingHistory is callHistory for a call that reads only the events of meetingID, unless that is empty. It needs only the global group and its shard.
func (c *Client) callMeetingHistory(ctx context.Context, meetingID string, call func(context.Context, *eventdb.Tables) error) error {
	return c.callWithTables(ctx, func(ctx context.Context, tables *eventdb.Tables) error {
		serverID, err := tables.ReadServerID(ctx)
		if err == nil {
			err = c.waitForEvents(ctx, tables, meetingID)
		}
		if err != nil {
			return err
		}
		return c.runQuery(ctx, tables, func(ctx context.Context, tables *eventdb.Tables) error {
			callErr := call(ctx, tables)
			// A standby that has taken over since waitForEvents may lack its events, which can also cause a refusal.
			if laterID, err := tables.ReadServerID(ctx); err != nil || laterID != serverID {
				return cmp.Or(err, errServerChanged)
			}
			return callErr
		})
	})
}

func (c *Client) waitForEvents(ctx context.Context, tables *eventdb.Tables, meetingID string) error {
	var worker sync.WaitGroup
	defer worker.Wait()
	ctx, cancel := context.WithTimeout(ctx, historyTimeout)
	defer cancel()
	ingester := ingest.New(c.store, tables, c.environment.Logger, nil)
	if c.environment.Role == pki.RoleOperator {
		// A command also works while no gateway runs.
		worker.Go(func() { ingester.Run(ctx) })
	}
	if meetingID != "" {
		return ingester.WaitUntilCurrent(ctx, meetingID)
	}
	return ingester.WaitUntilCurrent(ctx)
}

// readHistoryPage serves request from listRows, which returns up to limit rows after a position. It runs in a call of runQuery.
func readHistoryPage[Position, Row, Item any](ctx context.Context, request PageRequest, listRows func(after *Position, limit int) ([]Row, error), describeRow func(*Row) (Item, Position)) (page Page[Item], _ error) {
	var after *Position
	if request.Token != "" {
		// No position has a NUL, which PostgreSQL would refuse like an outage.
		if encoded, err := base64.RawURLEncoding.DecodeString(request.Token); err != nil || bytes.Contains(encoded, []byte(`\u0000`)) || json.Unmarshal(encoded, &after) != nil || after == nil {
			return page, errInvalidPageToken
		}
	}
	limit := cmp.Or(request.Limit, MaxUnpagedCount)
	isRestricted := limit > MaxPageSize && lacksListSlot(ctx)
	if isRestricted {
		limit = MaxPageSize
	}
	rows, err := listRows(after, limit+1)
	if len(rows) > limit && isRestricted {
		return page, errListSlotRequired
	}
	if len(rows) > limit && request.Limit == 0 {
		return page, RejectInput(fmt.Errorf("the list has over %d items; pass limit and page_token, or select fewer", MaxUnpagedCount))
	}
	page.Items = make([]Item, min(len(rows), limit))
	var lastPosition Position
	for index := range page.Items {
		page.Items[index], lastPosition = describeRow(&rows[index])
	}
	if len(rows) > limit {
		encoded, _ := json.Marshal(lastPosition) // A position has only strings and integers.
		page.NextToken = base64.RawURLEncoding.EncodeToString(encoded)
	}
	return page, err
}
