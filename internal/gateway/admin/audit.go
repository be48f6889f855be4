package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/events"
	"github.com/galewood-learning/galemeet/internal/events/eventdb"
	"github.com/galewood-learning/galemeet/internal/roster"
)

// Change is the subject of an audit record.
type Change struct {
	// MeetingID is events.FleetID for a change of the cluster itself.
	MeetingID string
	// Action may be followed by a colon and its target.
	Action        string
	ParticipantID string
	// UnixMs replaces the local time unless it is zero.
	UnixMs  int64
	Erasure *events.ErasureScope
}

// RecordChanges stores an audit record of each change. It precedes the changes, so that none can lack its record.
func (c *Client) RecordChanges(ctx context.Context, caller *auth.Caller, changes ...Change) error {
	return c.applyAudited(ctx, caller, func() error { return nil }, changes...)
}

// applyAudited records changes and calls apply. It retracts the records if the error of apply is a final refusal.
func (c *Client) applyAudited(ctx context.Context, caller *auth.Caller, apply func() error, changes ...Change) error {
	records := make([]events.StoredEvent, len(changes))
	for index, change := range changes {
		records[index] = events.StoredEvent{RosterKey: change.MeetingID, TokenID: caller.TokenID, Erasure: change.Erasure, Event: roster.Event{
			Kind: events.KindChanged, UnixMs: cmp.Or(change.UnixMs, time.Now().UnixMilli()), ActorID: "api/" + caller.ID, Detail: change.Action, ParticipantID: change.ParticipantID,
		}}
		// An index of the database would refuse a long ID, and with it every later event.
		if max(len(change.MeetingID), len(change.ParticipantID)) > auth.MaxIDBytes {
			return RejectInput(fmt.Errorf("an ID has over %d bytes", auth.MaxIDBytes))
		}
	}
	err := callStore(ctx, func(ctx context.Context) error { return c.outbox.AddChanges(ctx, records) })
	if err != nil {
		return err
	}
	if err = apply(); isFinalRefusal(err) {
		// The caller must get the refusal even if its records remain.
		_ = callStore(context.WithoutCancel(ctx), func(ctx context.Context) error { return c.outbox.RetractChanges(ctx, records) })
	}
	return err
}

func isFinalRefusal(err error) bool {
	return HasErrorCode(err, signaling.CodeInvalidRequest) || HasErrorCode(err, CodeNotFound)
}

// HasErrorCode reports whether err is a *signaling.Error with code.
func HasErrorCode(err error, code signaling.ErrorCode) bool {
	refusal, isRefusal := errors.AsType[*signaling.Error](err)
	return isRefusal && refusal.Code == code
}

// ReadAudit returns a meeting's moderation actions and changes within the retention time, in commit order.
func (c *Client) ReadAudit(ctx context.Context, meetingID string, request PageRequest) (page Page[events.Event], err error) {
	if err := auth.ValidateID("meeting ID", meetingID); err != nil {
		return page, RejectInput(err)
	}
	if page, err = c.readAuditPage(ctx, meetingID, request); err == nil && len(page.Items) == 0 && request.Token == "" {
		// This fails for an unknown meeting.
		_, err = c.ReadAttendance(ctx, meetingID, 0, PageRequest{Limit: 1})
	}
	return page, err
}

// ReadFleetAudit returns the changes within the retention time that concern no meeting, in commit order.
func (c *Client) ReadFleetAudit(ctx context.Context, request PageRequest) (Page[events.Event], error) {
	return c.readAuditPage(ctx, events.FleetID, request)
}

func (c *Client) readAuditPage(ctx context.Context, meetingID string, request PageRequest) (page Page[events.Event], err error) {
	err = c.callMeetingHistory(ctx, meetingID, func(ctx context.Context, tables *eventdb.Tables) (err error) {
		page, err = readHistoryPage(ctx, request, func(after *eventdb.AuditPosition, limit int) ([]eventdb.AuditEntry, error) {
			return tables.ListAudit(ctx, meetingID, after, limit)
		}, func(entry *eventdb.AuditEntry) (events.Event, eventdb.AuditPosition) {
			return events.DescribeEvent(&entry.StoredEvent), entry.GetPosition()
		})
		return err
	})
	return page, err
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
