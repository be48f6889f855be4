package roster

import (
	"github.com/galewood-learning/galemeet/api/signaling"
)

// Lesson is one instance of a meeting ID. It starts with its first member. The settings,
// admissions, permissions and bans are its own; those made between lessons are the next one's.
type Lesson struct {
	// ID is the start in Unix milliseconds. It is zero between lessons.
	ID int64
	// IsTeacherAbsent is set from the departure of the last teacher until a teacher joins.
	IsTeacherAbsent bool
	// ScheduleStartUnixMs and ScheduleDigest identify the last schedule whose policy was applied.
	// ScheduleStartUnixMs stays until the next lesson starts.
	ScheduleStartUnixMs int64
	ScheduleDigest      uint64
}

// lessonInput is what the caller has reported for the next commits.
type lessonInput struct {
	// schedule is nil if the meeting has none.
	schedule *schedule
	// unixMs is the wall time of the last BeginCommit.
	unixMs int64
	// isEndRequested holds for one commit.
	isEndRequested bool
}

// GetLesson returns the committed lesson, whose ID is zero between lessons.
func (r *Roster) GetLesson() Lesson { return r.head.Lesson }

// HasLessonState reports whether a member could tell this roster from that of a new meeting.
func (r *Roster) HasLessonState() bool {
	if r.head.IsEnded || r.head.Settings != (signaling.Settings{}) || len(r.chat.batches) > 0 || r.banCount > 0 {
		return true
	}
	for _, element := range r.records {
		if participant := element.Value.(*Participant); participant.Permission != "" || r.restrictsRejoin(participant) {
			return true
		}
	}
	return false
}

// EndEmptyLesson makes the next commit end the lesson if it has no member. The caller repeats
// the call while the lesson continues.
func (r *Roster) EndEmptyLesson() { r.lessonInput.isEndRequested = true }

func (r *Roster) hasLessonChange() bool {
	input, lesson := &r.lessonInput, &r.head.Lesson
	return input.isEndRequested || lesson.ID != 0 && input.schedule.isDue(lesson, r.memberCount-r.teacherCount, input.unixMs)
}

func (d *draft) applyLessonInput() {
	input, lesson := &d.roster.lessonInput, &d.head.Lesson
	isEndRequested := input.isEndRequested
	input.isEndRequested = false
	switch {
	case lesson.ID == 0:
	case isEndRequested && d.memberCount == 0:
		// The end of the lobby must not admit those who wait in it.
		d.head.IsEnded = d.head.Settings.Lobby
		d.endLesson()
	case !input.schedule.isDue(lesson, d.memberCount-d.teacherCount, d.unixMs):
	case d.teacherCount == 0 && (input.schedule.startUnixMs != lesson.ScheduleStartUnixMs || input.schedule.isAfter(lesson)):
		d.closeLesson()
	case input.schedule.isAfter(lesson):
		d.startNextLesson()
	default:
		d.applyPolicy(input.schedule)
	}
}

// startNextLesson replaces the running lesson. The teachers keep their sessions, and get a new row
// of attendance. Everybody else needs a valid token and the new lesson's admission.
func (d *draft) startNextLesson() {
	var teacherIDs []string
	for _, member := range d.listMembers() {
		if member.isTeacher() {
			d.logSessionEvent(EventLeft, member, ReasonMeetingEnded)
			teacherIDs = append(teacherIDs, member.ID)
		} else {
			d.endSession(d.editRecord(member.ID), ReasonNextLesson)
		}
	}
	d.endLesson()
	d.head.Lesson = Lesson{ID: max(d.unixMs, d.roster.head.Lesson.ID+1)}
	for _, teacherID := range teacherIDs {
		teacher := d.editRecord(teacherID)
		// Attendance tells the rows of one participant apart by their start.
		teacher.IsAdmitted, teacher.Session.JoinUnixMs = true, max(d.unixMs, teacher.Session.JoinUnixMs+1)
		d.logSessionEvent(EventJoined, teacher, "")
	}
	d.applyPolicy(d.roster.lessonInput.schedule)
}

func (d *draft) startLesson() {
	d.head.Lesson, d.head.IsEnded = Lesson{ID: max(d.unixMs, d.head.ClosedLessonID+1)}, false
	if schedule := d.roster.lessonInput.schedule; schedule != nil {
		d.applyPolicy(schedule)
	}
}

// closeLesson ends the lesson for all, including those who would replace an expired session.
func (d *draft) closeLesson() {
	d.head.ClosedLessonID = max(d.head.ClosedLessonID, d.head.Lesson.ID)
	for _, participant := range d.listMembers() {
		d.endSession(d.editRecord(participant.ID), ReasonMeetingEnded)
	}
	d.endLesson()
}

// endLesson writes no record of a former member: the higher LessonNumber makes its decisions void.
func (d *draft) endLesson() {
	d.head.Lesson, d.head.Settings = Lesson{ScheduleStartUnixMs: d.head.Lesson.ScheduleStartUnixMs}, signaling.Settings{}
	d.head.LessonNumber, d.head.LegacyRevision = d.head.LessonNumber+1, 0
}

// clearVoidDecisions removes the decisions of earlier lessons from the records in memory.
func (r *Roster) clearVoidDecisions() {
	for _, element := range r.records {
		if participant := element.Value.(*Participant); participant.LessonNumber < r.head.LessonNumber {
			cleared := *participant
			cleared.moveToLesson(r.head.LessonNumber)
			r.countRecord(participant, -1)
			r.countRecord(&cleared, 1)
			element.Value = &cleared
		}
	}
}
