package admin

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/gateway/eventlog"
	"github.com/galewood-learning/galemeet/internal/roster"
	"github.com/galewood-learning/galemeet/internal/roster/eventstore"
)

// Change is the subject of an audit record.
type Change struct {
	// MeetingID is eventstore.FleetID for a change of the cluster itself.
	MeetingID string
	// Action may be followed by a colon and its target.
	Action        string
	ParticipantID string
}

// RecordChanges stores an audit record of each change. It precedes the changes, so that none can lack its record.
func (c *Client) RecordChanges(ctx context.Context, caller *auth.Caller, changes ...Change) error {
	return c.applyAudited(ctx, caller, func() error { return nil }, changes...)
}

// applyAudited records changes and calls apply. It deletes the records if the error of apply is a final refusal.
func (c *Client) applyAudited(ctx context.Context, caller *auth.Caller, apply func() error, changes ...Change) error {
	events := make([]eventstore.Event, len(changes))
	for index, change := range changes {
		events[index] = eventstore.Event{MeetingID: change.MeetingID, TokenID: caller.TokenID, Event: roster.Event{
			Kind: eventstore.KindChanged, UnixMs: time.Now().UnixMilli(), ActorID: "api/" + caller.ID, Detail: change.Action, ParticipantID: change.ParticipantID,
		}}
	}
	var keys []string
	err := callStore(ctx, func(ctx context.Context) (err error) {
		keys, err = c.events.AddChanges(ctx, events)
		return err
	})
	if err != nil {
		return err
	}
	if err = apply(); isFinalRefusal(err) {
		// The caller must get the refusal even if its records remain.
		_ = callStore(context.WithoutCancel(ctx), func(ctx context.Context) error { return c.events.DeleteChanges(ctx, keys) })
	}
	return err
}

func isFinalRefusal(err error) bool {
	return hasErrorCode(err, signaling.CodeInvalidRequest) || hasErrorCode(err, CodeNotFound)
}

func hasErrorCode(err error, code signaling.ErrorCode) bool {
	refusal, isRefusal := errors.AsType[*signaling.Error](err)
	return isRefusal && refusal.Code == code
}

// ReadAudit returns a meeting's moderation actions and changes within the retention time, in commit order.
func (c *Client) ReadAudit(ctx context.Context, meetingID string) ([]eventlog.Event, error) {
	records, err := c.readRecords(ctx, meetingID)
	if err == nil && !records.isAssigned && len(records.events) == 0 {
		err = errUnknownMeeting
	}
	return eventlog.DescribeEvents(slices.DeleteFunc(records.events, func(event eventstore.Event) bool { return event.Kind == roster.EventLeft })), err
}

// ReadFleetAudit returns the changes within the retention time that concern no meeting, in commit order.
func (c *Client) ReadFleetAudit(ctx context.Context) ([]eventlog.Event, error) {
	var events []eventstore.Event
	err := callStore(ctx, func(ctx context.Context) (err error) {
		events, err = c.events.ReadLog(ctx, eventstore.FleetID, time.Now())
		return err
	})
	return eventlog.DescribeEvents(events), err
}

// callStore runs call within CallTimeout. Its error is a *signaling.Error.
func callStore(ctx context.Context, call func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	if err := call(ctx); err != nil {
		return &signaling.Error{Code: signaling.CodeUnavailable, Message: err.Error()}
	}
	return nil
}
