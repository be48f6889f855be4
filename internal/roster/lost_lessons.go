package roster

import (
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
)

// A restore of the store loses the unscheduled lessons that began after its backup, and revives those that ran then.
// The automatic rejoins of a lost lesson continue together in a new one. A revived lesson continues only if a member returns.

// maxRevivedLessonAge is how long an empty lesson keeps its decisions. Beyond it, a former member's new join may be for the next class.
const maxRevivedLessonAge = 10 * time.Minute

// isFromLostLesson reports whether join names a lesson that began after every lesson that this roster knows.
func (d *draft) isFromLostLesson(join *Join) bool {
	return join.PredatesRestore && d.roster.schedule.lessonID == 0 && join.LessonID > max(d.head.Lesson.ID, d.head.ClosedLessonID)
}

// continuesLostLesson reports whether join may enter although it names another lesson.
func (d *draft) continuesLostLesson(join *Join) bool {
	running := &d.head.Lesson
	switch {
	case running.ID == 0:
		return d.isFromLostLesson(join)
	case running.LostID != 0:
		return join.LessonID == running.LostID
	}
	// A latecomer's join can precede the rejoins by as long as a member may take to reconnect.
	return join.PredatesRestore && d.roster.schedule.lessonID == 0 && !running.IsRevived && d.head.ClosedLessonID < join.LessonID && join.LessonID < running.ID &&
		d.unixMs-running.ID < d.roster.options.MemberTimeout.Milliseconds()
}

// CloseRevivedLesson reports whether join shows that the running lesson had ended before a restore. The next commit then
// ends it again, and the caller repeats the join. A client can forge a join, so a lesson in use since the restore stays.
func (r *Roster) CloseRevivedLesson(join *Join) bool {
	isOutdated := r.isRevived && (&draft{roster: r, head: r.head}).isFromLostLesson(join)
	r.isCloseRequested = r.isCloseRequested || isOutdated
	return isOutdated
}

// DeferRevivedJoin takes a join with its result of CheckJoin. It reports whether the lesson is revived and may be an earlier class's.
// The caller then repeats the join, until a member has returned, or all have expired and the lesson has ended.
// A join that the lesson's lock or ban excludes does not end it.
func (r *Roster) DeferRevivedJoin(wallTime time.Time, participantID string, join *Join, refusal *signaling.Error) bool {
	participant, isOnDemand := r.FindParticipant(participantID), r.schedule.status.IsOnDemand
	switch {
	case !r.isRevived || join.Member.Role == signaling.RoleRecorder || join.LessonID != 0:
		return false
	case refusal != nil && refusal.Code != signaling.CodeLocked && refusal.Code != signaling.CodeBanned:
		return false
	case !isOnDemand && (r.schedule.lessonID != 0 || join.TokenLessonID != 0):
		// Only a platform gives the next class the same lesson ID.
		return false
	case participant != nil && participant.IsAdmitted && computeElapsedTime(r.loadedUseUnixMs, wallTime) < maxRevivedLessonAge:
		return false
	}
	// Those who joined after the backup are not members, and need as long to return.
	r.isCloseRequested = r.isCloseRequested || refusal == nil && r.memberCount == 0 && r.isReturnOverdue
	return true
}

// IsUnscheduledRevived reports whether the next class's first join would end the running lesson, with all of its decisions.
func (r *Roster) IsUnscheduledRevived() bool { return r.isRevived && r.schedule.lessonID == 0 }

// closeRevivedLesson keeps the lobby of an unscheduled lesson for the next one. A platform must create another lesson, as after signaling.ActionEnd.
func (d *draft) closeRevivedLesson() {
	if !d.roster.schedule.status.IsOnDemand {
		if d.memberCount == 0 {
			d.retainLobby()
		}
		d.closeLesson()
		return
	}
	meetingActions[signaling.ActionEnd](d, nil)
	d.recordStops(&signaling.Moderate{Action: signaling.ActionEnd})
}

// RepeatEnd changes a backup's head to the state after the first commit of the signaling.ActionEnd with version, which the next owner completes.
// If hasLaterMember is set, a later lesson has begun, so its students do not wait for a teacher.
func (h *Head) RepeatEnd(version uint64, unixMs int64, hasLaterMember bool) {
	h.Continuation, h.ClosedLessonID, h.IsEnded = continueClosing, max(h.ClosedLessonID, h.Lesson.ID), !hasLaterMember
	h.Stops.Session, h.CloseUnixMs, h.AdmitAllVersion = version, unixMs, 0
}
