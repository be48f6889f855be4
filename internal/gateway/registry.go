package gateway

import (
	"maps"
	"slices"
	"sync"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/gateway/meeting"
	"github.com/galewood-learning/galemeet/internal/lesson"
	"github.com/galewood-learning/galemeet/internal/sharding"
)

// registry has the meetings that this gateway owns. It is safe for concurrent use.
type registry struct {
	services *meeting.Services

	mutex sync.Mutex
	// incarnation is zero while the gateway may own nothing.
	incarnation uint64
	// meetings is indexed by assignment key. byMeetingID has the same values, in slices that are never modified.
	meetings    map[string]*meeting.Meeting
	byMeetingID map[string][]*meeting.Meeting
	// maxRemovedEpochs has each partition's highest owner epoch that was removed from meetings. A delayed
	// assignment up to it may name a meeting that has run here, whatever its IsCreation says.
	maxRemovedEpochs [sharding.PartitionCount]uint64
}

func newRegistry(services *meeting.Services) *registry {
	return &registry{services: services, meetings: map[string]*meeting.Meeting{}, byMeetingID: map[string][]*meeting.Meeting{}}
}

// setIncarnation stops the meetings of the previous incarnation.
func (r *registry) setIncarnation(incarnation uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.incarnation = incarnation
	for _, owned := range r.meetings {
		owned.Stop()
	}
	clear(r.meetings)
	clear(r.byMeetingID)
}

func (r *registry) findMeeting(assignmentKey string) *meeting.Meeting {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.meetings[assignmentKey]
}

// listLessons returns the owned assignments of meetingID.
func (r *registry) listLessons(meetingID string) []*meeting.Meeting {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.byMeetingID[meetingID]
}

func (r *registry) listMeetings() []*meeting.Meeting {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Collect(maps.Values(r.meetings))
}

func (r *registry) getCount() int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return len(r.meetings)
}

// applyAssignment starts, updates or stops a meeting. It returns the meeting if assignment
// gives it to this gateway. An outdated assignment is harmless: a running meeting ignores
// it, and a new one stops when the store rejects its owner epoch.
func (r *registry) applyAssignment(assignment *clusterpb.Assignment) *meeting.Meeting {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	owned := r.meetings[assignment.MeetingId]
	if owned != nil {
		owned.SetAssignment(assignment)
		if assignment.OwnerEpoch <= owned.GetOwnerEpoch() {
			return owned
		}
		r.deleteMeeting(owned)
	}
	if r.incarnation == 0 || assignment.Owner.GetIncarnation() != r.incarnation {
		return nil
	}
	owned = meeting.Start(r.services, assignment, assignment.IsCreation && assignment.OwnerEpoch > r.maxRemovedEpochs[sharding.ComputePartition(assignment.MeetingId)], r.removeMeeting)
	r.meetings[assignment.MeetingId] = owned
	meetingID, _ := lesson.ParseKey(assignment.MeetingId)
	r.byMeetingID[meetingID] = append(slices.Clip(r.byMeetingID[meetingID]), owned)
	return owned
}

// verifyUnlisted checks the meetings that a snapshot of the assignments omits. Each was
// either taken away while the watch was down, or created after the snapshot.
func (r *registry) verifyUnlisted(snapshot []*clusterpb.Assignment) {
	listed := make(map[string]bool, len(snapshot))
	for _, assignment := range snapshot {
		listed[assignment.MeetingId] = true
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for meetingID, owned := range r.meetings {
		if !listed[meetingID] {
			owned.VerifyOwnership()
		}
	}
}

func (r *registry) removeMeeting(stopped *meeting.Meeting) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.meetings[stopped.GetID()] == stopped {
		r.deleteMeeting(stopped)
	}
}

// deleteMeeting requires r.mutex.
func (r *registry) deleteMeeting(owned *meeting.Meeting) {
	delete(r.meetings, owned.GetID())
	meetingID, _ := lesson.ParseKey(owned.GetID())
	r.byMeetingID[meetingID] = slices.DeleteFunc(slices.Clone(r.byMeetingID[meetingID]), func(other *meeting.Meeting) bool { return other == owned })
	if len(r.byMeetingID[meetingID]) == 0 {
		delete(r.byMeetingID, meetingID)
	}
	partition := sharding.ComputePartition(owned.GetID())
	r.maxRemovedEpochs[partition] = max(r.maxRemovedEpochs[partition], owned.GetOwnerEpoch())
}
