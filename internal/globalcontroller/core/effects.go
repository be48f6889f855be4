package core

import (
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/placement"
	"github.com/galewood-learning/galemeet/internal/provision"
)

// Effects is what the caller must do.
type Effects struct {
	// Writes are independent of each other and may commit in any order, except that
	// DrainChanges of one target and ScheduleChanges of one lesson must keep theirs.
	Writes []Write
	// Notifications must reach each gateway in order.
	Notifications []Notification
	// AreGatewaysChanged says that ListGateways has a new result.
	AreGatewaysChanged bool
	// ZoneActions are calls of the provisioner. See CompleteZoneAction.
	ZoneActions []provision.Action
	// CanceledZoneActions are running ZoneActions to interrupt. Each still ends with CompleteZoneAction.
	CanceledZoneActions []provision.Action
	// Moves are the planned moves that started, for logs and metrics.
	Moves []Move
}

// Move describes the start of a planned move.
type Move struct {
	MeetingID string
	Reason    placement.MoveReason
	// LeavingNames are the forwarders that the meeting leaves.
	LeavingNames []string
}

// Notification tells a gateway of a committed assignment that it owns, or no longer owns.
type Notification struct {
	GatewayIncarnation uint64
	// Assignment is shared and must not be modified.
	Assignment *clusterpb.Assignment
}

// Write is one transaction, to be guarded by the leader epoch.
type Write struct {
	// Change is an AssignmentChange, MeetingDeletion, NodeDeletion, DrainChange,
	// ScheduleChange or provision.Transition.
	Change any
	// ShardNumber selects the group.
	ShardNumber    int
	sequenceNumber uint64
	handleCommit   func(now time.Duration, version uint64)
}

// AssignmentChange stores an assignment. The write's version becomes its epoch.
type AssignmentChange struct {
	// Assignment has no Epoch or OwnerEpoch yet, and must not be modified.
	Assignment *clusterpb.Assignment
	// IsOwnerChanged also writes the owner key. The write's version becomes the owner epoch.
	IsOwnerChanged bool
}

// MeetingDeletion deletes a meeting's assignment, owner key and roster.
type MeetingDeletion struct {
	MeetingID string
}

// NodeDeletion deletes the registration and fence of an expired incarnation.
type NodeDeletion struct {
	Incarnation uint64
}

// DrainChange stores or deletes an operator's drain.
type DrainChange struct {
	Target     DrainTarget
	IsDraining bool
}

// ScheduleChange stores or deletes a lesson's schedule.
type ScheduleChange struct {
	Schedule  *clusterpb.Schedule
	IsRemoved bool
}

// TakeEffects returns the effects of all calls since the last TakeEffects.
func (l *Leader) TakeEffects() Effects {
	effects := l.effects
	l.effects = Effects{}
	return effects
}

// TakeWork returns the placement work of all calls since the last TakeWork.
func (l *Leader) TakeWork() placement.Work { return l.fleet.TakeWork() }

// CompleteWrite reports that write was committed at version.
func (l *Leader) CompleteWrite(now time.Duration, write Write, version uint64) {
	delete(l.shards[write.ShardNumber].pendingWrites, write.sequenceNumber)
	write.handleCommit(now, version)
	l.advanceBacklog(now)
}

func (l *Leader) requestWrite(shardNumber int, change any, handleCommit func(now time.Duration, version uint64)) {
	l.lastWriteNumber++
	write := Write{change, shardNumber, l.lastWriteNumber, handleCommit}
	if l.shards[shardNumber].pendingWrites[write.sequenceNumber] = write; l.shards[shardNumber].isAvailable {
		l.effects.Writes = append(l.effects.Writes, write)
	}
}
