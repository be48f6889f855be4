package roster

import (
	"cmp"
	"slices"

	"github.com/galewood-learning/galemeet/api/signaling"
)

// Lesson is the running lesson of a roster. It starts with its first member. The settings, admissions,
// permissions and restrictions are its own; those made while none runs apply from the next start.
type Lesson struct {
	// ID is that of the scheduled lesson, or else the start in Unix milliseconds. It is zero while no lesson runs.
	ID int64
	// IsTeacherAbsent is set from the departure of the last teacher until a teacher joins.
	IsTeacherAbsent bool
	// NeedsTeacher is set if an applied policy was not open without a teacher.
	NeedsTeacher bool
	// IsRecordingDisabled is set if an applied policy had RecordingDisabled.
	IsRecordingDisabled bool
	// ActionDigests is DigestPolicy of the last applied policy, so that an edit applies only its new actions.
	ActionDigests string
}

// GetLesson returns the committed lesson, whose ID is zero while none runs.
func (r *Roster) GetLesson() Lesson { return r.head.Lesson }

// HasLessonState reports whether a member could tell this roster from that of a new meeting.
func (r *Roster) HasLessonState() bool {
	// A lesson with a policy either has its restrictions, or a teacher has lifted them. A recording keeps no lesson open.
	if r.head.IsEnded || r.head.Lesson.ActionDigests != "" || r.head.Settings != (signaling.Settings{Recording: r.head.Settings.Recording}) || len(r.chat.batches) > 0 ||
		len(r.polls.polls) > 0 || r.head.Rooms.Count > 0 {
		return true
	}
	for participant := range r.listRecords() {
		if participant.Permission != "" || participant.Captioner || participant.hasRestriction() {
			return true
		}
	}
	return false
}

// EndEmptyLesson makes the next commit end the lesson if it has no member. The caller repeats
// the call while the lesson continues.
func (r *Roster) EndEmptyLesson() { r.isEndRequested = true }

func (r *Roster) hasLessonChange() bool {
	return r.isEndRequested || r.schedule.isUnapplied(&r.head.Lesson)
}

func (d *draft) applyLessonChange() {
	isEndRequested := d.roster.isEndRequested
	d.roster.isEndRequested = false
	switch {
	case d.head.Lesson.ID != 0 && isEndRequested && d.memberCount == 0:
		// The end of these settings must not admit those who wait.
		d.head.IsEnded = (d.head.Settings.Lobby || d.head.Settings.Locked) && d.roster.GetWaitingCount() > 0
		d.endLesson()
	case d.roster.schedule.isUnapplied(&d.head.Lesson):
		d.applyPolicy()
	}
}

// getLessonID returns zero only between two unscheduled lessons.
func (d *draft) getLessonID() int64 { return cmp.Or(d.head.Lesson.ID, d.roster.schedule.lessonID) }

func (d *draft) startLesson() {
	d.head.Lesson, d.head.IsEnded = Lesson{ID: cmp.Or(d.roster.schedule.lessonID, max(d.unixMs, d.head.ClosedLessonID+1))}, false
	if !d.roster.schedule.isUnapplied(&d.head.Lesson) {
		return
	}
	// The policy is the initial state, so its mute_all precedes the permissions that were given for this lesson.
	speakers := d.editAbsentSpeakers()
	d.applyPolicy()
	for _, speaker := range speakers {
		speaker.Permission = signaling.PermissionSpeak
	}
}

// editAbsentSpeakers returns the records with a valid signaling.PermissionSpeak for writing. It runs before the first member joins.
func (d *draft) editAbsentSpeakers() []*Participant {
	for participant := range d.roster.listRecords() {
		if participant.Permission == signaling.PermissionSpeak && !d.isFull() {
			d.editRecord(participant.ID)
		}
	}
	return slices.DeleteFunc(slices.Clone(d.edited), func(p *Participant) bool { return p.Permission != signaling.PermissionSpeak })
}

// closeLesson ends the lesson for all, including those who would replace an expired session.
func (d *draft) closeLesson() {
	d.head.ClosedLessonID = max(d.head.ClosedLessonID, d.head.Lesson.ID)
	// The teachers are last, so that their connections are open for the acknowledgement.
	for _, endsTeachers := range []bool{false, true} {
		for _, participant := range d.listMembers() {
			if d.continueIfFull(continueClosing) {
				return
			}
			if endsTeachers || !participant.isTeacher() {
				d.endSession(d.editRecord(participant.ID), ReasonMeetingEnded)
			}
		}
	}
	d.endLesson()
}

// endLesson writes no record of a former member: the higher LessonNumber makes its decisions void.
func (d *draft) endLesson() {
	d.closePoll(nil)
	d.head.Lesson, d.head.Settings = Lesson{}, signaling.Settings{}
	d.head.Rooms = signaling.Rooms{}
	d.head.LessonNumber++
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
