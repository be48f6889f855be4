package core

import (
	"slices"
	"strings"

	"github.com/galewood-learning/galemeet/api/clusterpb"
)

// isRunning reports whether the meeting has members. An ended one stays assigned for up to 10 minutes.
func (m *meeting) isRunning() bool {
	return m.committed != nil && !m.isEnding && m.placement.GetMemberCount() > 0
}

// ListMeetings returns the running meetings that request selects, in order of their ID.
func (l *Leader) ListMeetings(request *clusterpb.ListMeetingsRequest) []*clusterpb.MeetingStatus {
	var meetingIDs []string
	for meetingID, target := range l.meetings {
		if meetingID > request.AfterMeetingId && strings.HasPrefix(meetingID, request.MeetingIdPrefix) && target.isRunning() {
			meetingIDs = append(meetingIDs, meetingID)
		}
	}
	slices.Sort(meetingIDs)
	page := make([]*clusterpb.MeetingStatus, min(len(meetingIDs), int(request.Limit)))
	for index := range page {
		target := l.meetings[meetingIDs[index]]
		page[index] = &clusterpb.MeetingStatus{Assignment: target.committed, MemberCount: uint32(target.placement.GetMemberCount())}
	}
	return page
}
