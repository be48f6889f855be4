package core

import (
	"slices"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/lesson"
)

// isRunning reports whether m, which may be nil, has members. An ended one stays assigned for up to 10 minutes.
func (m *meeting) isRunning() bool {
	return m != nil && m.committed != nil && !m.isEnding && m.placement.GetMemberCount() > 0
}

// ListMeetings returns the running meetings that request selects, in order of their key.
func (l *Leader) ListMeetings(request *clusterpb.ListMeetingsRequest) []*clusterpb.MeetingStatus {
	l.restoreAllMeetings()
	var keys []string
	for key, target := range l.meetings {
		if meetingID, _ := lesson.ParseKey(key); key > request.AfterMeetingId && auth.MatchesMeetingPrefix(meetingID, request.MeetingIdPrefix) && target.isRunning() {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	page := make([]*clusterpb.MeetingStatus, min(len(keys), int(request.Limit)))
	for index := range page {
		target := l.meetings[keys[index]]
		page[index] = &clusterpb.MeetingStatus{Assignment: target.committed, MemberCount: uint32(target.placement.GetMemberCount())}
	}
	return page
}
