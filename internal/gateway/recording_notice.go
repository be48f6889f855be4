package gateway

import (
	"context"
	"sync"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/gateway/admin"
	"github.com/galewood-learning/galemeet/internal/lesson"
)

const (
	// scheduleCacheDuration lets a class share one call of the global leader.
	scheduleCacheDuration = 30 * time.Second
	scheduleLookupTimeout = time.Second
	// scheduleLookupRange exceeds the longest lesson.
	scheduleLookupRange = 25 * time.Hour
)

// recordingNotices tells a page before its join whether the lesson is recorded. It is safe for concurrent use.
type recordingNotices struct {
	findRunningScope func(meetingID string) signaling.RecordingScope
	client           *admin.Client

	mutex              sync.Mutex
	lookupsByMeetingID map[string]func() []lesson.Lesson
	cacheExpiryTime    time.Time
}

// findScope returns the scope of the meeting's running recording, or else that of the policy of the lesson to which claims lead.
func (n *recordingNotices) findScope(claims *auth.Claims) signaling.RecordingScope {
	if scope := n.findRunningScope(claims.MeetingID); scope != "" {
		return scope
	}
	lessons, lessonID := n.getLookup(claims.MeetingID)(), claims.LessonID
	if lessonID == 0 {
		lessonID = lesson.Resolve(lessons, time.Now().UnixMilli())
	}
	if scheduled := lesson.Find(lessons, lessonID); scheduled != nil {
		return scheduled.Policy.Record
	}
	return ""
}

func (n *recordingNotices) getLookup(meetingID string) func() []lesson.Lesson {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if now := time.Now(); now.After(n.cacheExpiryTime) {
		n.lookupsByMeetingID, n.cacheExpiryTime = map[string]func() []lesson.Lesson{}, now.Add(scheduleCacheDuration)
	}
	if n.lookupsByMeetingID[meetingID] == nil {
		n.lookupsByMeetingID[meetingID] = sync.OnceValue(func() []lesson.Lesson { return n.listLessons(meetingID) })
	}
	return n.lookupsByMeetingID[meetingID]
}

func (n *recordingNotices) listLessons(meetingID string) (lessons []lesson.Lesson) {
	ctx, cancel := context.WithTimeout(context.Background(), scheduleLookupTimeout)
	defer cancel()
	filter := admin.ScheduleFilter{MeetingID: meetingID, From: time.Now().Add(-scheduleLookupRange).Format(time.RFC3339), To: time.Now().Add(scheduleLookupRange).Format(time.RFC3339)}
	page, err := n.client.ListSchedules(ctx, admin.PageRequest{Limit: admin.MaxPageSize}, filter)
	if err != nil {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		delete(n.lookupsByMeetingID, meetingID)
	}
	for _, schedule := range page.Items {
		lessons = append(lessons, lesson.Lesson{ID: schedule.LessonID, StartUnixMs: schedule.StartTime.UnixMilli(), EndUnixMs: max(schedule.EndTime.UnixMilli(), 0), Policy: schedule.Policy})
	}
	return lessons
}
