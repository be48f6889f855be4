package roster

import (
	"cmp"
	"slices"

	"github.com/galewood-learning/galemeet/api/signaling"
)

// Lesson is one instance of a meeting ID. It starts with its first member. The settings,
// admissions, permissions and bans are its own; those made between lessons are the next one's.
type Lesson struct {
	// ID is the start in Unix milliseconds. It is zero between lessons.
	ID int64
	// IsTeacherAbsent is set from the departure of the last teacher until a teacher joins.
	IsTeacherAbsent bool
	// HasOnlyPreviousTeachers is set if the lesson's first teachers are those of the previous one, until another teacher joins.
	HasOnlyPreviousTeachers bool
	// LastEviction and LastEvictedID are set from the removal or ban of the only student or viewer until one joins.
	LastEviction  EndReason
	LastEvictedID string
	// ScheduleStartUnixMs and ScheduleDigest identify the last schedule whose policy was applied.
	// ScheduleStartUnixMs stays until the next lesson starts, if the lesson was bound to it.
	ScheduleStartUnixMs int64
	ScheduleDigest      uint64
	// ScheduleAddedUnixMs is when the schedule with which the lesson began was first stored, or zero.
	ScheduleAddedUnixMs int64
	// HasReachedStart is set if the schedule was edited or moved after its start.
	HasReachedStart bool
	// IsScheduleBound is set once that schedule was matched with the running lesson, however early the lesson began.
	IsScheduleBound bool
	// PreviousStartUnixMs and NextStartUnixMs are the starts of the adjacent schedules when the lesson began, or zero.
	// They announce other lessons, also after its own schedule is deleted. NextStartUnixMs stays like ScheduleStartUnixMs.
	PreviousStartUnixMs, NextStartUnixMs int64
	// NeedsTeacher is set if an applied policy was not open without a teacher.
	NeedsTeacher bool
	// ActionDigests has the concatenated digests of the last policy's actions, so that an edit applies only new ones.
	ActionDigests string
}

// lessonInput is what the caller has reported for the next commits.
type lessonInput struct {
	// schedule is the nearest one, or nil if the meeting has none. schedules has it and its neighbors, by ascending start.
	schedule  *schedule
	schedules []*schedule
	// previousStartUnixMs is the start of the schedule before the nearest, or zero. A leader of an earlier release sends no neighbors.
	previousStartUnixMs int64
	// unixMs is the wall time of the last BeginCommit.
	unixMs int64
	// isEndRequested holds for one commit.
	isEndRequested bool
	// hasLastWaitEnded is set while the meeting has a LobbyEntry, but neither a member nor a waiting join.
	hasLastWaitEnded bool
}

func (input *lessonInput) setWallTime(unixMs int64) {
	input.unixMs = unixMs
	for _, s := range input.schedules {
		s.seenUnixMs = min(cmp.Or(s.seenUnixMs, unixMs), unixMs)
	}
}

// GetLesson returns the committed lesson, whose ID is zero between lessons.
func (r *Roster) GetLesson() Lesson { return r.head.Lesson }

// HasLessonState reports whether a member could tell this roster from that of a new meeting.
func (r *Roster) HasLessonState() bool { return r.head.IsEnded || r.hasDecisions() }

// hasDecisions reports whether the roster has a setting, mute, permission, ban or chat.
func (r *Roster) hasDecisions() bool {
	if r.head.Settings != (signaling.Settings{}) || len(r.chat.batches) > 0 || r.banCount > 0 {
		return true
	}
	for _, element := range r.records {
		if element.Value.(*Participant).hasUnlistedDecision() {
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
	match := r.matchSchedules(*lesson, input.unixMs)
	return input.isEndRequested || match.isNextDue(lesson, r.memberCount, input.unixMs) || match.own.isUnapplied(lesson) ||
		input.isPeriodSkipped(&r.head, input.unixMs)
}

func (d *draft) matchSchedules() scheduleMatch {
	return d.roster.matchSchedules(d.head.Lesson, d.unixMs)
}

func (d *draft) applyLessonInput() {
	input, lesson := &d.roster.lessonInput, &d.head.Lesson
	isEndRequested := input.isEndRequested
	input.isEndRequested = false
	switch match := d.matchSchedules(); {
	case input.isPeriodSkipped(&d.head, d.unixMs):
		d.liftBansOfSkippedPeriod()
	case lesson.ID == 0:
	case isEndRequested && d.memberCount == 0:
		// The end of the lobby must not admit those who wait in it.
		d.head.IsEnded = d.head.Settings.Lobby
		d.endLesson()
	case match.isNextDue(lesson, d.memberCount, d.unixMs):
		d.startNextLesson(match.next)
	case match.own.isUnapplied(lesson):
		lesson.IsScheduleBound = true
		if start := match.own.startUnixMs; start == lesson.PreviousStartUnixMs || start == lesson.NextStartUnixMs {
			d.bindSchedule(match.own)
		} else {
			lesson.HasReachedStart = !lesson.isBeforeStart(d.unixMs)
			d.applyPolicy(match.own)
		}
	}
}

// startNextLesson replaces the running lesson. The teachers keep their sessions, and get a new row
// of attendance. Everybody else needs a valid token and the new lesson's admission. Without a teacher, the next join starts it.
func (d *draft) startNextLesson(next *schedule) {
	var teacherIDs []string
	teacherBytes := 0
	for _, member := range d.listMembers() {
		// Teachers beyond one commit, who are many hundreds, join again like the others.
		if byteCount := member.estimateRecordBytes() + 2*member.estimateEventBytes(); member.isTeacher() && teacherBytes+byteCount <= maxDraftBytes {
			teacherIDs, teacherBytes = append(teacherIDs, member.ID), teacherBytes+byteCount
		} else if d.isFull() {
			return // The next commit finds the same schedule due.
		} else {
			d.endSession(d.editRecord(member.ID), ReasonNextLesson)
		}
	}
	if d.byteCount+teacherBytes > maxDraftBytes {
		d.byteCount = maxDraftBytes
		return
	}
	for _, teacherID := range teacherIDs {
		d.logSessionEvent(EventLeft, d.findRecord(teacherID), ReasonMeetingEnded)
	}
	d.endLesson()
	if len(teacherIDs) == 0 {
		return
	}
	d.head.Lesson = Lesson{ID: max(d.unixMs, d.roster.head.Lesson.ID+1), HasOnlyPreviousTeachers: true}
	for _, teacherID := range teacherIDs {
		teacher := d.editRecord(teacherID)
		// Attendance tells the rows of one participant apart by their start.
		teacher.IsAdmitted, teacher.Session.JoinUnixMs = true, max(d.unixMs, teacher.Session.JoinUnixMs+1)
		d.logSessionEvent(EventJoined, teacher, "")
	}
	if d.roster.head.Lesson.LastEviction == ReasonBanned && !next.hasStarted(d.unixMs) {
		// An early start must not shorten the bans.
		d.editPreviousBans(func(previous Participant, edited *Participant) { edited.HasPreviousBan = previous.IsBanned })
	}
	d.bindSchedule(next)
}

func (d *draft) startLesson() {
	d.head.Lesson, d.head.IsEnded = Lesson{ID: max(d.unixMs, d.head.ClosedLessonID+1)}, false
	if schedule := d.roster.lessonInput.schedule; schedule != nil {
		// The policy is the initial state, so its mute_all precedes the permissions that were given for this lesson.
		speakers := d.editAbsentSpeakers()
		d.bindSchedule(schedule)
		for _, speaker := range speakers {
			speaker.Permission = signaling.PermissionSpeak
		}
	}
}

// editAbsentSpeakers returns the records with a valid signaling.PermissionSpeak for writing. It runs between lessons.
func (d *draft) editAbsentSpeakers() []*Participant {
	for element := d.roster.history.Front(); element != nil && !d.isFull(); element = element.Next() {
		if participant := element.Value.(*Participant); participant.Permission == signaling.PermissionSpeak {
			d.editRecord(participant.ID)
		}
	}
	return slices.DeleteFunc(slices.Clone(d.edited), func(p *Participant) bool { return p.Permission != signaling.PermissionSpeak })
}

// bindSchedule gives a new lesson its schedule.
func (d *draft) bindSchedule(own *schedule) {
	lesson := &d.head.Lesson
	lesson.PreviousStartUnixMs, lesson.NextStartUnixMs, lesson.ScheduleAddedUnixMs = 0, 0, own.addedUnixMs
	for _, s := range d.roster.lessonInput.schedules {
		if s.startUnixMs < own.startUnixMs {
			lesson.PreviousStartUnixMs = s.startUnixMs
		} else if s != own {
			lesson.NextStartUnixMs = cmp.Or(lesson.NextStartUnixMs, s.startUnixMs)
		}
	}
	d.applyPolicy(own)
}

// closeLesson ends the lesson for all, including those who would replace an expired session.
func (d *draft) closeLesson() {
	d.head.ClosedLessonID = max(d.head.ClosedLessonID, d.head.Lesson.ID)
	lesson := &d.head.Lesson
	isUnused := lesson.isProvisional(d.unixMs) && d.countStudents() == 0
	keepsBans := isUnused || lesson.ID == 0
	var policyBannedIDs []string // The next start applies those that the policy still has.
	if own := d.matchSchedules().own; own != nil {
		policyBannedIDs = own.policy.BannedIDs
	}
	if isUnused {
		// Its schedule announces a later lesson again.
		lesson.ScheduleStartUnixMs, lesson.NextStartUnixMs = lesson.PreviousStartUnixMs, lesson.ScheduleStartUnixMs
	}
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
	previousLessonID := d.head.PreviousLessonID
	d.endLesson()
	if keepsBans {
		d.head.PreviousLessonID = previousLessonID
		d.editPreviousBans(func(previous Participant, edited *Participant) {
			edited.HasPreviousBan = previous.HasPreviousBan
			if !previous.IsBannedByPolicy || !slices.Contains(policyBannedIDs, previous.ID) {
				edited.IsBanned, edited.IsBannedAsTeacher = previous.IsBanned, previous.IsBannedAsTeacher
			}
		})
	}
}

// endLesson writes no record of a former member: the higher LessonNumber makes its decisions void.
func (d *draft) endLesson() {
	d.recordPreviousLesson()
	d.head.Lesson = Lesson{ScheduleStartUnixMs: d.head.Lesson.getBoundStart(), NextStartUnixMs: d.head.Lesson.NextStartUnixMs}
	d.head.Settings = signaling.Settings{}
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
