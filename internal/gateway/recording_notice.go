package gateway

import (
	"cmp"
	"context"
	"errors"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/gateway/admin"
	"github.com/galewood-learning/galemeet/internal/gateway/meeting"
	"github.com/galewood-learning/galemeet/internal/lesson"
)

const (
	// noticeTimeout ends before the page gives up its request.
	noticeTimeout = 2 * time.Second
	// maxScheduleLookupCount bounds a gateway's concurrent load on the global leader.
	maxScheduleLookupCount = 16
	// scheduleLookupRange exceeds the longest lesson.
	scheduleLookupRange = 25 * time.Hour
)

// recordingNotices tells a page before its join whether the lesson is recorded. It is safe for concurrent use.
type recordingNotices struct {
	resolver        *resolver
	client          *admin.Client
	calls           singleflight.Group
	scheduleLookups *semaphore.Weighted
}

func newRecordingNotices(resolver *resolver, client *admin.Client) *recordingNotices {
	return &recordingNotices{resolver: resolver, client: client, scheduleLookups: semaphore.NewWeighted(maxScheduleLookupCount)}
}

// describeRecording returns the answer to a valid token with claims. Concurrent calls for one lesson share their requests.
func (n *recordingNotices) describeRecording(claims *auth.Claims) signaling.TokenCheck {
	result, err, _ := n.calls.Do(lesson.FormatKey(claims.MeetingID, claims.LessonID), func() (any, error) {
		ctx, cancel := context.WithTimeout(context.Background(), noticeTimeout)
		defer cancel()
		return n.findAnnouncement(ctx, claims.MeetingID, claims.LessonID)
	})
	if err != nil {
		return signaling.TokenCheck{CanRecord: true, Record: signaling.ScopeEveryone, RecordUnknown: true}
	}
	announcement := result.(*meeting.Announcement)
	return signaling.TokenCheck{CanRecord: true, Record: announcement.Scope, RecordPaused: announcement.IsPaused}
}

// findAnnouncement reads the roster of the lesson to which a token with lessonID leads, or the policy of a lesson without one.
func (n *recordingNotices) findAnnouncement(ctx context.Context, meetingID string, lessonID int64) (*meeting.Announcement, error) {
	if announcement, err := n.readRoster(ctx, meetingID, lessonID); announcement != nil || err != nil {
		return announcement, err
	}
	lessons, err := n.listLessons(ctx, meetingID)
	scheduled := lesson.Find(lessons, cmp.Or(lessonID, lesson.Resolve(lessons, time.Now().UnixMilli())))
	if scheduled == nil {
		return &meeting.Announcement{}, err
	}
	// For a lookup without a lesson ID, the global leader prefers any running lesson to an open one without members.
	if announcement, err := n.readRoster(ctx, meetingID, scheduled.ID); announcement != nil || err != nil {
		return announcement, err
	}
	if scheduled.Policy.RecordingDisabled {
		return &meeting.Announcement{}, nil
	}
	return &meeting.Announcement{Scope: scheduled.Policy.Record}, nil
}

// readRoster returns nil if the global leader names no roster of that lesson.
func (n *recordingNotices) readRoster(ctx context.Context, meetingID string, lessonID int64) (*meeting.Announcement, error) {
	var announcement *meeting.Announcement
	response, err := n.resolver.resolveMeeting(ctx, &clusterpb.ResolveMeetingRequest{MeetingId: meetingID, ResolveLesson: true, LessonId: lessonID, LookupOnly: true})
	if err == nil {
		announcement, err = n.client.ReadAnnouncement(ctx, response.GetAssignment(), meetingID, lessonID)
	}
	if errors.Is(err, errMeetingNotFound) || admin.HasErrorCode(err, admin.CodeNotFound) || err == nil && announcement.IsOtherLesson {
		return nil, nil
	}
	return announcement, err
}

func (n *recordingNotices) listLessons(ctx context.Context, meetingID string) (lessons []lesson.Lesson, err error) {
	if err := n.scheduleLookups.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer n.scheduleLookups.Release(1)
	filter := admin.ScheduleFilter{MeetingID: meetingID, From: time.Now().Add(-scheduleLookupRange).Format(time.RFC3339), To: time.Now().Add(scheduleLookupRange).Format(time.RFC3339)}
	page, err := n.client.ListSchedules(ctx, admin.PageRequest{Limit: admin.MaxPageSize}, filter)
	for _, schedule := range page.Items {
		lessons = append(lessons, lesson.Lesson{ID: schedule.LessonID, StartUnixMs: schedule.StartTime.UnixMilli(), EndUnixMs: max(schedule.EndTime.UnixMilli(), 0), Policy: schedule.Policy})
	}
	return lessons, err
}
