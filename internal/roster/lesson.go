package roster

import (
	"cmp"
	"slices"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/lesson"
)

// Lesson is the running lesson of a roster. It starts with its first member. The settings, admissions,
// permissions and restrictions are its own; those made while none runs apply from the next start.
type Lesson struct {
	// ID is that of the scheduled lesson, or else the start in Unix milliseconds. It is zero while no lesson runs.
	ID int64
	// LostID is the lesson that this one continues after a restore of the store, or zero.
	LostID int64
	// IsRevived is set from a restore of the store until a member connects.
	IsRevived bool
	// IsTeacherAbsent is set from the departure of the last teacher until a teacher joins.
	IsTeacherAbsent bool
	// NeedsTeacher is set if an applied policy was not open without a teacher.
	NeedsTeacher bool
	// IsRecordingDisabled is set if an applied policy had RecordingDisabled.
	IsRecordingDisabled bool
	// ActionDigests is DigestPolicy of the last applied policy, so that an edit applies only its new actions.
	// While no lesson runs, it has the actions that the API has overridden.
	ActionDigests string
}

// GetLesson returns the committed lesson, whose ID is zero while none runs.
func (r *Roster) GetLesson() Lesson { return r.head.Lesson }

// IsOver is lesson.Status.IsOver for the committed state.
func (r *Roster) IsOver() bool {
	return (&draft{roster: r, head: r.head, memberCount: r.memberCount}).isOver()
}

func (d *draft) isOver() bool {
	return d.roster.schedule.status.IsOver(lesson.ComputePhase(d.head.Lesson.ID, d.memberCount > 0, d.head.LessonNumber, d.head.Stops.Session))
}

// HasLessonState reports whether a member could tell this roster from that of a new meeting.
func (r *Roster) HasLessonState() bool { return r.head.IsEnded || r.HasDecisions() }

// HasDecisions is HasLessonState without the wait for a teacher that follows an end.
func (r *Roster) HasDecisions() bool {
	if r.head.Lesson.ID == 0 && r.head.Settings.Recording.Status != "" {
		return true
	}
	// A lesson with a policy either has its restrictions, or a teacher has lifted them. A recording keeps no lesson open.
	if r.head.Lesson.ActionDigests != "" || r.head.Settings != (signaling.Settings{Recording: r.head.Settings.Recording}) || len(r.chat.batches) > 0 ||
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
	return r.isEndRequested || r.isCloseRequested || r.schedule.isUnapplied(&r.head.Lesson) || r.schedule.hasObsoleteOverride(&r.head.Lesson) ||
		r.isCancellationUnrecorded() || r.isRevived != r.head.Lesson.IsRevived
}

func (d *draft) applyLessonChange() {
	isEndRequested, isCloseRequested := d.roster.isEndRequested, d.roster.isCloseRequested
	d.roster.isEndRequested, d.roster.isCloseRequested = false, false
	switch {
	case isCloseRequested && d.roster.isRevived:
		d.closeRevivedLesson()
	case d.head.Lesson.ID != 0 && isEndRequested && d.memberCount == 0:
		d.retainLobby()
		d.endLesson()
	case d.roster.schedule.isUnapplied(&d.head.Lesson):
		d.applyPolicy()
	case d.roster.schedule.hasObsoleteOverride(&d.head.Lesson):
		d.head.Lesson.ActionDigests = d.roster.schedule.selectCurrentOverrides(&d.head.Lesson)
	}
}

// retainLobby precedes the end of an empty lesson. The end of its settings must not admit those who wait.
func (d *draft) retainLobby() {
	d.head.IsEnded = (d.head.Settings.Lobby || d.head.Settings.Locked) && d.roster.GetWaitingCount() > 0
}

// getLessonID returns zero only between two unscheduled lessons.
func (d *draft) getLessonID() int64 { return cmp.Or(d.head.Lesson.ID, d.roster.schedule.lessonID) }

func (d *draft) startLesson() {
	d.head.Lesson.ID, d.head.IsEnded = cmp.Or(d.roster.schedule.lessonID, max(d.unixMs, d.head.ClosedLessonID+1)), false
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
