package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
)

// The seed decides whether the read of the assignment fails.
func TestAcknowledgedBanHoldsAtOwnerThatCannotReadItsAssignment(t *testing.T) {
	for seed := range uint64(16) {
		runWithModel(t, seed, func(r *modelRun) {
			scheduled := r.addLessonAfter(0)
			r.requireJoin("t1", "joined")
			r.delayNotifications()
			r.storeSchedule(scheduled, modelSchedule{start: scheduled.schedule.start, bannedIDs: []string{"s1"}})
			r.cluster.update(func() { r.cluster.storeFaultEndTime = time.Now().Add(500 * time.Millisecond) })
			student := r.startSession(modelSession{participantID: "s1"}, nil, signaling.Join{})
			time.Sleep(4 * time.Second)
			var lessonID int64
			r.cluster.update(func() { lessonID = student.client.lessonID })
			require.Zero(r.t, lessonID, "the banned student has entered with seed %d", seed)
			r.advanceAndCompare(10 * time.Second)
		})
	}
}
