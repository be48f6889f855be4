package core

import (
	"strings"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/lesson"
)

// isRunning reports whether m, which may be nil, has members. An ended one stays assigned for up to 10 minutes.
func (m *meeting) isRunning() bool {
	return m != nil && m.committed != nil && !m.isEnding && m.placement.GetMemberCount() > 0
}

// updateOccupancy follows each change of the member count of target.
func (l *Leader) updateOccupancy(target *meeting) {
	if target.placement.GetMemberCount() > 0 {
		l.occupiedMeetings.Set(target.id, target)
	} else {
		l.occupiedMeetings.Delete(target.id)
	}
}

// ListMeetings returns the running meetings that request selects, in order of their key. Its time is proportional to the result's length.
func (l *Leader) ListMeetings(request *clusterpb.ListMeetingsRequest) (page []*clusterpb.MeetingStatus) {
	l.restoreAllMeetings()
	l.occupiedMeetings.Ascend(max(request.AfterMeetingId+"\x00", request.MeetingIdPrefix), func(key string, target *meeting) bool {
		if len(page) == int(request.Limit) || !strings.HasPrefix(key, request.MeetingIdPrefix) {
			return false
		}
		meetingID, _ := lesson.ParseKey(key)
		if auth.MatchesMeetingPrefix(meetingID, request.MeetingIdPrefix) && !auth.IsSchoolMeeting(meetingID, request.ExcludedSchoolNames) && target.isRunning() {
			page = append(page, &clusterpb.MeetingStatus{Assignment: target.committed, MemberCount: uint32(target.placement.GetMemberCount())})
		}
		return true
	})
	return page
}
