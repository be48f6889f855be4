package gateway

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/knownbug"
)

// requireJoin joins with a link that names no lesson. Teachers' IDs start with "t".
func (r *modelRun) requireJoin(participantID, expectedStatus string) *pairedSession {
	s := r.startSession(modelSession{participantID: participantID, isTeacher: participantID[0] == 't'}, nil, signaling.Join{})
	r.advanceAndCompare(4 * time.Second)
	require.Equal(r.t, expectedStatus, s.client.status, participantID)
	return s
}

func (r *modelRun) addLessonAfter(delay time.Duration) *modelLesson {
	return r.storeSchedule(nil, modelSchedule{start: time.Now().Add(delay)})
}

func TestShortPeriodInheritsNoBanAfterEarlyEnd(t *testing.T) {
	// The first period ends in minute 58, and nobody holds that of minute 60.
	for thirdStartDelay, teacherDelay := range map[time.Duration]time.Duration{12 * time.Minute: 11 * time.Minute, 7 * time.Minute: 8 * time.Minute} {
		runWithModel(t, 0, func(r *modelRun) {
			r.addLessonAfter(-58 * time.Minute)
			teacher := r.requireJoin("t1", "joined")
			r.addLessonAfter(2 * time.Minute)
			r.sendAction(teacher, "ban", "s1")
			r.sendAction(teacher, "end", "")
			third := r.addLessonAfter(thirdStartDelay)
			r.advanceAndCompare(teacherDelay)
			r.requireJoin("t2", "joined")
			require.Equal(r.t, r.lessonIDs[third], r.requireJoin("s1", "joined").client.lessonID)
			r.advanceAndCompare(6 * time.Minute)
			r.requireJoin("s1", "joined")
		})
	}
}

func TestLongLessonKeepsItsBansForTenEmptyMinutesThroughTakeovers(t *testing.T) {
	runWithModel(t, 0, func(r *modelRun) {
		r.addLessonAfter(-115 * time.Minute)
		teacher := r.requireJoin("t1", "joined")
		r.sendAction(teacher, "ban", "s1")
		r.advanceAndCompare(10 * time.Minute)
		r.leaveLesson(teacher)
		r.advanceAndCompare(5 * time.Minute)
		for index := range r.cluster.gateways {
			r.cluster.update(func() { r.cluster.restartGateway(index) })
			r.advanceAndCompare(4 * time.Second)
		}
		r.requireJoin("s1", "banned")
		r.advanceAndCompare(6 * time.Minute)
		r.requireJoin("s1", "joined")
	})
}

func TestLessonWithoutEndStaysOpenForTwoHours(t *testing.T) {
	runWithModel(t, 0, func(r *modelRun) {
		first, second := r.addLessonAfter(-119*time.Minute), r.addLessonAfter(time.Hour)
		require.Equal(r.t, r.lessonIDs[first], r.requireJoin("t1", "joined").client.lessonID)
		r.advanceAndCompare(2 * time.Minute)
		require.Equal(r.t, r.lessonIDs[second], r.requireJoin("t2", "joined").client.lessonID)
	})
}

func TestLobbyOfDeletedLessonWaitsForTeacher(t *testing.T) {
	runWithModel(t, 0, func(r *modelRun) {
		deleted := r.addLessonAfter(time.Minute)
		student := r.requireJoin("s1", "waiting")
		r.deleteSchedule(deleted)
		r.advanceAndCompare(20 * time.Minute)
		require.Equal(r.t, "waiting", student.client.status)
		teacher := r.requireJoin("t1", "joined")
		require.Equal(r.t, teacher.client.lessonID, student.client.lessonID)
	})
}

func TestDeletionLiftsNeitherBansOfEmptyLessonNorWaitAfterEnd(t *testing.T) {
	for isEnded, expectedStatus := range map[bool]string{false: "banned", true: "waiting"} {
		runWithModel(t, 0, func(r *modelRun) {
			deleted := r.addLessonAfter(0)
			teacher := r.requireJoin("t1", "joined")
			if r.sendAction(teacher, "ban", "s1"); isEnded {
				r.sendAction(teacher, "end", "")
			} else {
				r.leaveLesson(teacher)
			}
			r.deleteSchedule(deleted)
			r.advanceAndCompare(5 * time.Minute)
			r.requireJoin("s1", expectedStatus)
			replacement := r.addLessonAfter(time.Hour)
			r.advanceAndCompare(10 * virtualStoreLatency)
			require.Equal(r.t, r.lessonIDs[replacement], r.requireJoin("t1", "joined").client.lessonID)
		})
	}
}

func TestScheduleAddedAfterTeacherEnteredLaterLessonKeepsClassTogether(t *testing.T) {
	runWithModel(t, 0, func(r *modelRun) {
		r.addLessonAfter(24 * time.Hour)
		teacher := r.requireJoin("t1", "joined")
		added := r.addLessonAfter(0)
		r.advanceAndCompare(time.Second)
		student := r.requireJoin("s1", "waiting")
		require.Equal(r.t, added.label, r.getActualView(teacher).EarlierOpenLesson)
		// These are the requests of the teacher's page, which added_lesson.test.js runs.
		r.leaveLesson(teacher)
		r.startSession(*teacher.modelSession, added, signaling.Join{})
		r.advanceAndCompare(4 * time.Second)
		require.Contains(r.t, student.client.replica.Members, "t1")
	})
}

func TestScheduleAddedAfterClassBeganInLaterLessonKeepsClassTogether(t *testing.T) {
	knownbug.ExpectFailure(t, "added-lesson-splits-class", "the late student is not with the class", func(t *testing.T) {
		runWithModel(t, 0, func(r *modelRun) {
			r.addLessonAfter(24 * time.Hour)
			teacher := r.requireJoin("t1", "joined")
			r.requireJoin("s1", "joined")
			added := r.addLessonAfter(0)
			r.advanceAndCompare(time.Second)
			require.Equal(r.t, added.label, r.getActualView(teacher).EarlierOpenLesson)
			r.startSession(modelSession{participantID: "s2"}, nil, signaling.Join{})
			r.advanceAndCompare(4 * time.Second)
			require.Contains(r.t, teacher.client.replica.Members, "s2", "the late student is not with the class")
		})
	})
}

func TestDeletedLessonNeverRestarts(t *testing.T) {
	for _, hasLaterLesson := range []bool{false, true} {
		runWithModel(t, 0, func(r *modelRun) {
			deleted := r.addLessonAfter(0)
			if hasLaterLesson {
				r.addLessonAfter(24 * time.Hour)
			}
			r.sendAction(r.requireJoin("t1", "joined"), "end", "")
			r.deleteSchedule(deleted)
			r.advanceAndCompare(4 * time.Second)
			student := r.requireJoin("s1", "waiting")
			named := r.startSession(modelSession{participantID: "t1", isTeacher: true, hasLessonClaim: true}, deleted, signaling.Join{})
			r.advanceAndCompare(4 * time.Second)
			require.EqualValues(r.t, signaling.CodeMeetingEnded, named.client.status)
			teacher := r.requireJoin("t2", "joined")
			require.NotEqual(r.t, r.lessonIDs[deleted], teacher.client.lessonID)
			require.Equal(r.t, teacher.client.lessonID, student.client.lessonID)
		})
	}
}

func TestScheduleAdoptsNoEmptyLesson(t *testing.T) {
	runWithModel(t, 0, func(r *modelRun) {
		teacher := r.requireJoin("t1", "joined")
		r.sendAction(teacher, "lock", "")
		r.leaveLesson(teacher)
		added := r.addLessonAfter(10 * time.Minute)
		require.NotEqual(r.t, teacher.client.lessonID, r.lessonIDs[added])
		r.advanceAndCompare(time.Second)
		r.requireJoin("t2", "joined")
		r.requireJoin("s1", "joined")
	})
}

func TestEarlierPeriodNeitherAdoptsNorSplitsRunningClass(t *testing.T) {
	runWithModel(t, 0, func(r *modelRun) {
		lessonID := r.requireJoin("t1", "joined").client.lessonID
		earlier := r.storeSchedule(nil, modelSchedule{start: time.Now().Add(-50 * time.Minute), end: time.Now().Add(-5 * time.Minute)})
		require.NotEqual(r.t, lessonID, r.lessonIDs[earlier])
		r.advanceAndCompare(time.Second)
		require.Equal(r.t, lessonID, r.requireJoin("s1", "joined").client.lessonID)
		require.Equal(r.t, lessonID, r.lessonIDs[r.addLessonAfter(0)])
	})
}

func TestLobbyOfDeletedLessonFollowsTeacherIntoAdoptedOne(t *testing.T) {
	runWithModel(t, 0, func(r *modelRun) {
		r.requireJoin("t1", "joined")
		adopted := r.addLessonAfter(-time.Hour)
		later := r.addLessonAfter(time.Minute)
		r.advanceAndCompare(time.Second)
		r.sendAction(r.requireJoin("t2", "joined"), "end", "")
		student := r.requireJoin("s1", "waiting")
		r.deleteSchedule(adopted)
		r.deleteSchedule(later)
		r.advanceAndCompare(4 * time.Second)
		require.Equal(r.t, r.requireJoin("t2", "joined").client.lessonID, student.client.lessonID)
	})
}

func TestOwnersAgreeThatUnscheduledLessonIsNoLongerOpen(t *testing.T) {
	runWithModel(t, 0, func(r *modelRun) {
		r.requireJoin("t1", "joined")
		r.storeSchedule(nil, modelSchedule{start: time.Now().Add(20 * time.Minute), end: time.Now().Add(25 * time.Minute)})
		open, last := r.addLessonAfter(80*time.Minute), r.addLessonAfter(2*time.Hour)
		r.advanceAndCompare(55 * time.Minute)
		teacher := r.startSession(modelSession{participantID: "t2", isTeacher: true}, last, signaling.Join{})
		r.advanceAndCompare(4 * time.Second)
		require.Equal(r.t, open.label, r.getActualView(teacher).EarlierOpenLesson)
	})
}

// deleteAllSchedules returns the deleted records. The model is not told.
func (r *modelRun) deleteAllSchedules() (records []*clusterpb.Schedule) {
	r.cluster.update(func() {
		records = slices.Collect(r.cluster.leader.SnapshotSchedules().ScanListed(&clusterpb.ListSchedulesRequest{MeetingId: virtualMeetingID}))
	})
	r.sendScheduleRequest(&clusterpb.SetScheduleRequest{Schedule: &clusterpb.Schedule{}, Remove: true})
	return records
}

// importSchedule stores the deleted record again, and requires that it gets the same lesson ID.
func (r *modelRun) importSchedule(record *clusterpb.Schedule) {
	imported := proto.CloneOf(record)
	imported.LessonId = 0
	require.Equal(r.t, record.LessonId, r.sendScheduleRequest(&clusterpb.SetScheduleRequest{Schedule: imported})[0].LessonId)
}

// repeatImport deletes all schedules, and stores them again one by one. That must change nothing, so the model is not told.
func (r *modelRun) repeatImport(requestInterval time.Duration) {
	for _, record := range r.deleteAllSchedules() {
		time.Sleep(requestInterval)
		r.importSchedule(record)
	}
}

func TestRepeatedImportMovesNoLobbyIntoPreviousClass(t *testing.T) {
	runWithModel(t, 0, func(r *modelRun) {
		r.addLessonAfter(-time.Hour)
		r.requireJoin("t1", "joined")
		next := r.addLessonAfter(time.Minute)
		r.advanceAndCompare(time.Second)
		student := r.requireJoin("s1", "waiting")
		r.repeatImport(10 * time.Second)
		r.advanceAndCompare(2 * time.Minute)
		r.requireJoin("t2", "joined")
		require.Equal(r.t, r.lessonIDs[next], student.client.lessonID)
	})
}

func TestLobbyMovesAfterDeletionOfAllWithoutItsImport(t *testing.T) {
	for startDelay, expectedDelay := range map[time.Duration]time.Duration{0: 4 * time.Second, time.Minute: modelDeletionTimeout} {
		runWithModel(t, 0, func(r *modelRun) {
			deleted := r.addLessonAfter(0)
			student := r.requireJoin("s1", "waiting")
			r.sendScheduleRequest(&clusterpb.SetScheduleRequest{Schedule: &clusterpb.Schedule{}, Remove: true})
			other := &clusterpb.Schedule{
				Title: "Another class", StartUnixMs: deleted.schedule.start.Add(startDelay).UnixMilli(), DeclaredSize: 5, OriginZone: virtualZone,
				Policy: &clusterpb.LessonPolicy{OpenWithoutTeacher: true},
			}
			otherID := r.sendScheduleRequest(&clusterpb.SetScheduleRequest{Schedule: other})[0].LessonId
			time.Sleep(expectedDelay + 4*time.Second)
			r.cluster.update(func() { require.Equal(r.t, otherID, student.client.lessonID) })
		})
	}
}

// requireStatusAfter checks s without the model, which knows no deletion of all schedules.
func (r *modelRun) requireStatusAfter(delay time.Duration, s *pairedSession, expectedStatus string) (timetable signaling.Timetable) {
	time.Sleep(delay)
	var status string
	r.cluster.update(func() { status, timetable = s.client.status, s.client.timetable })
	require.Equal(r.t, expectedStatus, status)
	return timetable
}

func TestNewcomerDuringImportEntersNoPreviousClass(t *testing.T) {
	for name, isPreviousScheduled := range map[string]bool{"scheduled": true, "unscheduled": false} {
		t.Run(name, func(t *testing.T) {
			runWithModel(t, 0, func(r *modelRun) {
				if isPreviousScheduled {
					r.addLessonAfter(-time.Hour)
				}
				r.requireJoin("t1", "joined")
				next := r.addLessonAfter(20 * time.Minute)
				r.advanceAndCompare(19 * time.Minute)
				records := r.deleteAllSchedules()
				time.Sleep(time.Second)
				student := r.startSession(modelSession{participantID: "s1"}, nil, signaling.Join{})
				teacher := r.startSession(modelSession{participantID: "t2", isTeacher: true}, nil, signaling.Join{})
				for _, record := range records {
					r.requireStatusAfter(10*time.Second, student, "joining")
					r.requireStatusAfter(0, teacher, "joining")
					r.importSchedule(record)
				}
				require.Equal(r.t, r.lessonIDs[next], r.requireStatusAfter(4*time.Second, student, "joined").Lesson.ID)
				require.Equal(r.t, r.lessonIDs[next], r.requireStatusAfter(0, teacher, "joined").Lesson.ID)
			})
		})
	}
}

func TestNewcomerWaitsOnlyForImportOfOpenLesson(t *testing.T) {
	for nextStartDelay, expectedDelay := range map[time.Duration]time.Duration{time.Minute: modelDeletionTimeout, 3 * time.Hour: 0} {
		runWithModel(t, 0, func(r *modelRun) {
			running := r.addLessonAfter(-time.Hour)
			r.requireJoin("t1", "joined")
			r.addLessonAfter(nextStartDelay)
			r.advanceAndCompare(time.Second)
			r.deleteAllSchedules()
			time.Sleep(time.Second)
			student := r.startSession(modelSession{participantID: "s1"}, nil, signaling.Join{})
			require.Equal(r.t, r.lessonIDs[running], r.requireStatusAfter(expectedDelay+4*time.Second, student, "joined").Lesson.ID)
		})
	}
}
