package roster

// A restore of the store loses the unscheduled lessons that began after its backup, and revives those that ran then.
// The automatic rejoins of a lost lesson continue together in a new one, which the first of them starts.

// isFromLostLesson reports whether join names a lesson that began after every lesson that this roster knows.
func (d *draft) isFromLostLesson(join *Join) bool {
	return join.PredatesRestore && d.roster.schedule.lessonID == 0 && join.LessonID > max(d.head.Lesson.ID, d.head.ClosedLessonID)
}

// continuesLostLesson reports whether join may enter although it names another lesson.
func (d *draft) continuesLostLesson(join *Join) bool {
	return join.LessonID == d.head.Lesson.LostID || d.head.Lesson.ID == 0 && d.isFromLostLesson(join)
}

// CloseRevivedLesson reports whether join shows that the running lesson had ended before a restore. The next commit then
// ends it again, and the caller repeats the join. A client can forge a join, so a lesson in use since the restore stays.
func (r *Roster) CloseRevivedLesson(join *Join) bool {
	isOutdated := r.isRevived && (&draft{roster: r, head: r.head}).isFromLostLesson(join)
	r.isCloseRequested = r.isCloseRequested || isOutdated
	return isOutdated
}
