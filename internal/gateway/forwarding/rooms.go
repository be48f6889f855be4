package forwarding

import (
	"maps"
	"slices"

	"github.com/galewood-learning/galemeet/api/signaling"
)

// roomState is clusterpb.SyncMeeting.Rooms and the recording's scope, which decide who hears whom. It follows the committed roster.
type roomState struct {
	byMemberIndex  map[uint32]uint32
	recordingScope signaling.RecordingScope
	// isShared means that a queued command has byMemberIndex, so a change copies it.
	isShared bool
	// isUnsent means that some forwarder has another state.
	isUnsent bool
}

func (r *roomState) setRoom(memberIndex uint32, room uint8) {
	if r.byMemberIndex[memberIndex] == uint32(room) {
		return
	}
	if r.isShared || r.byMemberIndex == nil {
		r.byMemberIndex, r.isShared = maps.Collect(maps.All(r.byMemberIndex)), false
	}
	if r.byMemberIndex[memberIndex], r.isUnsent = uint32(room), true; room == 0 {
		delete(r.byMemberIndex, memberIndex)
	}
}

func (r *roomState) shareRooms() map[uint32]uint32 {
	r.isShared = true
	return r.byMemberIndex
}

// forgetRoom keeps the entry of a removed member while a forwarder may have a transport of it that this owner does not know.
func (c *Coordinator) forgetRoom(memberIndex uint32) {
	if !slices.ContainsFunc(c.forwarders, func(f *forwarder) bool { return !f.hasReported }) {
		c.rooms.setRoom(memberIndex, 0)
	}
}

// SetRecordingScope takes the committed scope, which is empty without a recording.
func (c *Coordinator) SetRecordingScope(scope signaling.RecordingScope) {
	if scope != c.rooms.recordingScope {
		c.rooms.recordingScope, c.rooms.isUnsent = scope, true
	}
}
