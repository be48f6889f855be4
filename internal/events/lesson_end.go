package events

// RunningLesson is a lesson that runs in a backup.
type RunningLesson struct {
	RosterKey string
	LessonID  int64
	// HeadVersion is the version of the last commit that changed the roster's head.
	HeadVersion uint64
}

// LessonEnd is the last signaling.ActionEnd of a RunningLesson after its HeadVersion.
type LessonEnd struct {
	RosterKey     string
	RosterVersion uint64
	UnixMs        int64
	// HasLaterMember is set if the meeting has an open session that began afterwards.
	HasLaterMember bool
}
