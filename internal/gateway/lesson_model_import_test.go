package gateway

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
)

// TestRepeatedImportsChangeNoLesson is TestLessonsMatchModelUnderFaults with imports, of which the model is not told.
func TestRepeatedImportsChangeNoLesson(t *testing.T) {
	// This one has failed before: journal/bugs/import-starts-unscheduled-lesson.md.
	seeds := []int{12750333}
	for offset := range *modelSeedCount / 4 {
		seeds = append(seeds, *modelFirstSeed+offset)
	}
	for _, seed := range seeds {
		t.Run(strconv.Itoa(seed), func(t *testing.T) {
			t.Parallel()
			runWithModel(t, uint64(seed), func(r *modelRun) {
				for startTime := time.Now(); time.Since(startTime) < modelRunDuration; {
					if r.runStep(); r.drawPercent(25) {
						r.runImportStep()
					}
				}
			})
		})
	}
}

// runImportStep may start a session between the deletion and the import.
// It does nothing while the model has a deleted lesson, whose removal an import can advance, or one that is about to expire.
func (r *modelRun) runImportStep() {
	scheduled := r.model.listScheduled()
	isUnsuitable := func(l *modelLesson) bool {
		return l.isDeleted && (!l.isRemoved || mayBeRemembered(l)) || slices.Contains(scheduled, l) && time.Since(l.schedule.start) > 110*time.Minute
	}
	if len(scheduled) == 0 || slices.ContainsFunc(r.model.lessons, isUnsuitable) {
		return
	}
	endTime := time.Now().Add(modelStepDuration)
	r.injectRandomFaults()
	r.logOperation("import")
	records := r.deleteAllSchedules()
	joinIndex := r.random.IntN(2 * len(records))
	for index, record := range records {
		time.Sleep(2 * time.Second / time.Duration(len(records)))
		participantID := drawElement(r, append([]string{"t1", "t2"}, modelStudentIDs...))
		if index == joinIndex && !slices.ContainsFunc(r.sessions, func(s *pairedSession) bool { return s.participantID == participantID }) {
			r.startSession(modelSession{participantID: participantID, isTeacher: participantID[0] == 't'}, nil, signaling.Join{})
		}
		time.Sleep(2 * time.Second / time.Duration(len(records)))
		r.importSchedule(record)
	}
	r.advanceAndCompare(time.Until(endTime))
}

func TestImportKeepsEmptyAdoptedLesson(t *testing.T) {
	runWithModel(t, 0, func(r *modelRun) {
		teacher := r.requireJoin("t1", "joined")
		adopted := r.addLessonAfter(0)
		r.advanceAndCompare(time.Second)
		r.sendAction(teacher, "end", "")
		student := r.startSession(modelSession{participantID: "s1", hasLessonClaim: true}, adopted, signaling.Join{})
		r.advanceAndCompare(4 * time.Second)
		r.repeatImport(10 * time.Second)
		r.advanceAndCompare(2 * time.Minute)
		r.requireJoin("t1", "joined")
		require.Equal(r.t, r.lessonIDs[adopted], student.client.lessonID)
	})
}

func TestEmptyAdoptedLessonIsUnscheduledAgainWithoutItsImport(t *testing.T) {
	runWithModel(t, 0, func(r *modelRun) {
		teacher := r.requireJoin("t1", "joined")
		adopted := r.addLessonAfter(0)
		r.advanceAndCompare(time.Second)
		r.sendAction(teacher, "end", "")
		named := r.startSession(modelSession{participantID: "s1", hasLessonClaim: true}, adopted, signaling.Join{})
		student := r.requireJoin("s2", "waiting")
		r.deleteAllSchedules()
		time.Sleep(time.Second)
		teacher = r.startSession(*teacher.modelSession, nil, signaling.Join{})
		r.requireStatusAfter(modelDeletionTimeout+4*time.Second, teacher, "joined")
		r.requireStatusAfter(0, student, "joined")
		r.requireStatusAfter(0, named, string(signaling.CodeMeetingEnded))
		r.cluster.update(func() {
			require.NotEqual(r.t, r.lessonIDs[adopted], teacher.client.lessonID)
			require.Equal(r.t, teacher.client.lessonID, student.client.lessonID)
		})
	})
}

func TestJoinDuringImportStartsNoUnscheduledLesson(t *testing.T) {
	runWithModel(t, 0, func(r *modelRun) {
		scheduled := r.storeSchedule(nil, modelSchedule{start: time.Now().Add(time.Minute), bannedIDs: []string{"s2"}})
		records := r.deleteAllSchedules()
		for _, participantID := range []string{"t1", "s1", "s2"} {
			r.startSession(modelSession{participantID: participantID, isTeacher: participantID == "t1"}, nil, signaling.Join{})
		}
		time.Sleep(10 * time.Second)
		r.importSchedule(records[0])
		r.advanceAndCompare(4 * time.Second)
		require.Equal(r.t, r.lessonIDs[scheduled], r.sessions[0].client.lessonID)
	})
}

func TestClosedLessonNeedsAdmissionDuringImport(t *testing.T) {
	runWithModel(t, 0, func(r *modelRun) {
		closed := r.addLessonAfter(-time.Hour)
		r.requireJoin("t1", "joined")
		r.addLessonAfter(time.Minute)
		r.advanceAndCompare(time.Second)
		records := r.deleteAllSchedules()
		time.Sleep(time.Second)
		student := r.startSession(modelSession{participantID: "s1"}, closed, signaling.Join{})
		for _, record := range records {
			r.requireStatusAfter(10*time.Second, student, "waiting")
			r.importSchedule(record)
		}
		r.advanceAndCompare(2 * time.Minute)
	})
}

func TestTeacherRestartsEndedLessonAfterItsImport(t *testing.T) {
	runWithModel(t, 0, func(r *modelRun) {
		ended := r.addLessonAfter(0)
		r.sendAction(r.requireJoin("t1", "joined"), "end", "")
		student := r.requireJoin("s1", "waiting")
		records := r.deleteAllSchedules()
		time.Sleep(time.Second)
		r.startSession(modelSession{participantID: "t1", isTeacher: true}, nil, signaling.Join{})
		time.Sleep(10 * time.Second)
		r.importSchedule(records[0])
		r.advanceAndCompare(4 * time.Second)
		require.Equal(r.t, r.lessonIDs[ended], student.client.lessonID)
	})
}

func TestLobbyOfUnscheduledLessonReconnectsThereDuringImport(t *testing.T) {
	runWithModel(t, 0, func(r *modelRun) {
		r.sendAction(r.requireJoin("t1", "joined"), "enable_lobby", "")
		student := r.requireJoin("s1", "waiting")
		r.storeSchedule(nil, modelSchedule{start: time.Now().Add(20 * time.Minute), isOpenWithoutTeacher: true})
		r.advanceAndCompare(19 * time.Minute)
		records := r.deleteAllSchedules()
		time.Sleep(time.Second)
		r.cluster.update(func() { student.client.reconnectAfter(virtualRetryInterval) })
		time.Sleep(10 * time.Second)
		r.importSchedule(records[0])
		r.advanceAndCompare(4 * time.Second)
	})
}
