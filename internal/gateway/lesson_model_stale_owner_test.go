package gateway

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/system"
)

func TestLinkWorksRightAfterItsImport(t *testing.T) {
	runWithModel(t, 0, func(r *modelRun) {
		scheduled := r.addLessonAfter(time.Minute)
		r.requireJoin("s1", "waiting")
		records := r.deleteAllSchedules()
		time.Sleep(time.Second)
		r.importSchedule(records[0])
		// This is the latency of the owner's notification.
		time.Sleep(2 * time.Millisecond)
		teacher := r.startSession(modelSession{participantID: "t1", isTeacher: true, hasLessonClaim: true}, scheduled, signaling.Join{})
		r.requireStatusAfter(4*time.Second, teacher, "joined")
	})
}

// delayNotifications cuts every owner off from the global leader's notifications for 5 s.
func (r *modelRun) delayNotifications() {
	r.cluster.update(func() { r.cluster.notificationTime = time.Now().Add(5 * time.Second) })
}

func TestAcknowledgedBanHoldsAtOwnerThatIsCutOffFromLeader(t *testing.T) {
	runWithModel(t, 0, func(r *modelRun) {
		scheduled := r.addLessonAfter(0)
		r.requireJoin("t1", "joined")
		r.delayNotifications()
		r.storeSchedule(scheduled, modelSchedule{start: scheduled.schedule.start, bannedIDs: []string{"s1"}})
		student := r.startSession(modelSession{participantID: "s1"}, nil, signaling.Join{})
		time.Sleep(2 * time.Second)
		var lessonID int64
		r.cluster.update(func() { lessonID = student.client.lessonID })
		require.Zero(r.t, lessonID, "the banned student has entered")
		r.advanceAndCompare(10 * time.Second)
	})
}

func TestAcknowledgedBanHoldsInLobbyOfOwnerThatIsCutOffFromLeader(t *testing.T) {
	runWithModel(t, 0, func(r *modelRun) {
		scheduled := r.addLessonAfter(0)
		teacher := r.requireJoin("t1", "joined")
		r.sendAction(teacher, "enable_lobby", "")
		r.advanceAndCompare(10 * time.Second)
		waiting := r.requireJoin("s2", "waiting")
		r.delayNotifications()
		r.storeSchedule(scheduled, modelSchedule{start: scheduled.schedule.start, bannedIDs: []string{"s2"}})
		r.sendRequest(teacher, signaling.ClientMessage{Moderate: &signaling.Moderate{Action: signaling.ActionAdmit, ParticipantID: "s2"}}, true)
		time.Sleep(2 * time.Second)
		var lessonID int64
		r.cluster.update(func() { lessonID = waiting.client.lessonID })
		require.Zero(r.t, lessonID, "the banned student has entered")
	})
}

func TestOwnerThatIsCutOffFromLeaderTakesNoNewcomerOfAddedLesson(t *testing.T) {
	runWithModel(t, 0, func(r *modelRun) {
		r.storeSchedule(nil, modelSchedule{start: time.Now().Add(-time.Hour), end: time.Now().Add(10 * time.Minute)})
		r.requireJoin("t1", "joined")
		r.delayNotifications()
		r.addLessonAfter(time.Minute)
		for index := range 6 {
			r.startSession(modelSession{participantID: fmt.Sprint("s", index)}, nil, signaling.Join{})
		}
		r.advanceAndCompare(10 * time.Second)
	})
}

// deposedLeader answers the next call with staleResponse, unless that is nil.
type deposedLeader struct {
	clusterpb.GlobalControllerClient
	staleResponse *atomic.Pointer[clusterpb.AssignmentResponse]
}

func (l deposedLeader) ResolveMeeting(ctx context.Context, request *clusterpb.ResolveMeetingRequest, options ...grpc.CallOption) (*clusterpb.AssignmentResponse, error) {
	if response := l.staleResponse.Swap(nil); response != nil {
		return response, nil
	}
	return l.GlobalControllerClient.ResolveMeeting(ctx, request, options...)
}

func TestRoutingThatPrecedesAddedLessonLeadsNobodyIntoPreviousOne(t *testing.T) {
	runWithModel(t, 0, func(r *modelRun) {
		r.storeSchedule(nil, modelSchedule{start: time.Now().Add(-time.Hour), end: time.Now().Add(10 * time.Minute)})
		r.requireJoin("t1", "joined")
		staleResponse := new(atomic.Pointer[clusterpb.AssignmentResponse])
		response, err := r.cluster.gateways[0].ResolveMeeting(r.t.Context(), &clusterpb.ResolveMeetingRequest{MeetingId: virtualMeetingID, ResolveLesson: true, LookupOnly: true})
		require.NoError(r.t, err)
		for _, g := range r.cluster.gateways {
			g.router.resolver.leader = deposedLeader{g, staleResponse}
		}
		added := r.addLessonAfter(time.Minute)
		time.Sleep(time.Second)
		usedCount := 0
		for index := range 6 {
			for _, g := range r.cluster.gateways {
				g.router.resolver.deleteRoutes(func(route) bool { return true })
			}
			staleResponse.Store(response)
			student := r.startSession(modelSession{participantID: fmt.Sprint("s", index)}, nil, signaling.Join{})
			require.Equal(r.t, r.lessonIDs[added], r.requireStatusAfter(4*time.Second, student, "waiting").Lesson.ID)
			if staleResponse.Swap(nil) == nil {
				usedCount++
			}
		}
		require.Greater(r.t, usedCount, 1)
	})
}

func TestImportedLinkWorksAtOwnerThatIsCutOffFromLeader(t *testing.T) {
	runWithModel(t, 0, func(r *modelRun) {
		scheduled := r.addLessonAfter(time.Minute)
		r.requireJoin("s1", "waiting")
		records := r.deleteAllSchedules()
		time.Sleep(time.Second)
		r.delayNotifications()
		r.importSchedule(records[0])
		teacher := r.startSession(modelSession{participantID: "t1", isTeacher: true, hasLessonClaim: true}, scheduled, signaling.Join{})
		r.requireStatusAfter(4*time.Second, teacher, "joined")
	})
}

// slowSystem has a wall clock that is 12 s behind.
type slowSystem struct{ system.Real }

func (slowSystem) ReadWallClock() time.Time { return time.Now().Add(-12 * time.Second) }

func TestOwnerWithSlowClockTakesNoNewcomerAfterBoundary(t *testing.T) {
	runWithModel(t, 0, func(r *modelRun) {
		for _, g := range r.cluster.gateways {
			g.router.registry.services.System = slowSystem{}
		}
		previous := r.storeSchedule(nil, modelSchedule{start: time.Now().Add(-time.Hour), end: time.Now().Add(10 * time.Minute)})
		r.addLessonAfter(6 * time.Minute)
		r.requireJoin("t1", "joined")
		time.Sleep(58 * time.Second)
		for index := range 6 {
			student := r.startSession(modelSession{participantID: fmt.Sprint("s", index)}, nil, signaling.Join{})
			time.Sleep(time.Second)
			var lessonID int64
			r.cluster.update(func() { lessonID = student.client.lessonID })
			require.NotEqual(r.t, r.lessonIDs[previous], lessonID, "the student is in the previous lesson")
		}
	})
}

// fastSystem has a wall clock that is 12 s ahead.
type fastSystem struct{ system.Real }

func (fastSystem) ReadWallClock() time.Time { return time.Now().Add(12 * time.Second) }

func TestOwnerWithFastClockTakesNoNewcomerBeforeBoundary(t *testing.T) {
	runWithModel(t, 0, func(r *modelRun) {
		for _, g := range r.cluster.gateways {
			g.router.registry.services.System = fastSystem{}
		}
		previous := r.storeSchedule(nil, modelSchedule{start: time.Now().Add(-time.Hour), end: time.Now().Add(10 * time.Minute)})
		next := r.addLessonAfter(6 * time.Minute)
		r.startSession(modelSession{participantID: "t2", isTeacher: true, hasLessonClaim: true}, next, signaling.Join{})
		time.Sleep(48 * time.Second)
		for index := range 6 {
			student := r.startSession(modelSession{participantID: fmt.Sprint("s", index)}, nil, signaling.Join{})
			require.Equal(r.t, r.lessonIDs[previous], r.requireStatusAfter(time.Second, student, "waiting").Lesson.ID)
		}
	})
}
