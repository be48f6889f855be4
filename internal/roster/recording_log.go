package roster

import (
	"maps"
	"slices"
)

// RecordingLog is the part of a lesson's state that selects the captions for the recording and is too large for the head.
type RecordingLog struct {
	// TeacherPeriods and StudentPeriods have the periods that the head no longer has, oldest first.
	TeacherPeriods, StudentPeriods []RecordedPeriod
	// NoticeIDs has, by member index, a confirmed signaling.RecordingNotice that covers the same periods as the member's latest one.
	// The map is immutable.
	NoticeIDs map[uint32]uint64
}

func (l *RecordingLog) isEmpty() bool {
	return len(l.TeacherPeriods) == 0 && len(l.StudentPeriods) == 0 && l.NoticeIDs == nil
}

// ApplyRecordingLog returns a roster's stored RecordingLog after the commit. It may append to the slices of log.
func (c *Commit) ApplyRecordingLog(log RecordingLog) RecordingLog {
	if c.DeletesRecordingLog {
		return RecordingLog{}
	}
	log.TeacherPeriods = append(log.TeacherPeriods, c.RecordingLog.TeacherPeriods...)
	log.StudentPeriods = append(log.StudentPeriods, c.RecordingLog.StudentPeriods...)
	if c.RecordingLog.NoticeIDs != nil {
		log.NoticeIDs = c.RecordingLog.NoticeIDs
	}
	return log
}

// Clone returns a log to which ApplyRecordingLog can append without an effect on l.
func (l *RecordingLog) Clone() RecordingLog {
	return RecordingLog{slices.Clone(l.TeacherPeriods), slices.Clone(l.StudentPeriods), l.NoticeIDs}
}

// ConfirmNotice makes the next commit store that member has confirmed noticeID, unless a later owner would learn nothing from it.
func (r *Roster) ConfirmNotice(member *Participant, noticeID uint64) {
	if max(getRevision(member.Session.JoinVersion), getRevision(r.recordingLog.NoticeIDs[member.Index])) >= getRevision(r.head.getRecordedPeriods(member.Role)[0].StartVersion) {
		return
	}
	if r.unstoredNoticeIDs == nil {
		r.unstoredNoticeIDs = map[uint32]uint64{}
	}
	r.unstoredNoticeIDs[member.Index] = noticeID
}

// addRecordingLogWrites sets Commit.RecordingLog and Commit.DeletesRecordingLog.
func (d *draft) addRecordingLogWrites(commit *Commit) {
	r := d.roster
	if d.head.LessonNumber != r.head.LessonNumber {
		commit.DeletesRecordingLog = !r.recordingLog.isEmpty()
		return
	}
	commit.RecordingLog = d.recordingLog
	if len(r.unstoredNoticeIDs) == 0 {
		return
	}
	commit.RecordingLog.NoticeIDs = maps.Clone(r.unstoredNoticeIDs)
	for member := range r.ListMembers() {
		if noticeID := r.recordingLog.NoticeIDs[member.Index]; noticeID > r.unstoredNoticeIDs[member.Index] {
			commit.RecordingLog.NoticeIDs[member.Index] = noticeID
		}
	}
}

// applyRecordingLog keeps the confirmations that have arrived since commit was built.
func (r *Roster) applyRecordingLog(commit *Commit) {
	r.recordingLog = commit.ApplyRecordingLog(r.recordingLog)
	maps.DeleteFunc(r.unstoredNoticeIDs, func(memberIndex uint32, noticeID uint64) bool {
		return r.head.Lesson.ID == 0 || noticeID <= r.recordingLog.NoticeIDs[memberIndex]
	})
}
