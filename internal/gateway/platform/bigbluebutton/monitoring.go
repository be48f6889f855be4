package bigbluebutton

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/gateway/admin"
)

// maxConcurrentDescriptionCount bounds the calls of owner gateways that one getMeetings has in flight.
const maxConcurrentDescriptionCount = 16

// meetingIdentity is the response to create, and a part of meetingInfo.
type meetingIdentity struct {
	MeetingID         string `xml:"meetingID"`
	InternalMeetingID string `xml:"internalMeetingID"`
	StudentPassword   string `xml:"attendeePW"`
	TeacherPassword   string `xml:"moderatorPW"`
	CreateTime        int64  `xml:"createTime"`
	CreateDate        string `xml:"createDate"`
	// Typed clients require the remaining elements, which are zero for every active lesson.
	DurationMinutes      int  `xml:"duration"`
	VoiceBridge          int  `xml:"voiceBridge"`
	HasBeenForciblyEnded bool `xml:"hasBeenForciblyEnded"`
}

type meetingInfo struct {
	meetingIdentity
	Name                  string     `xml:"meetingName"`
	IsRunning             bool       `xml:"running"`
	CanRecord             bool       `xml:"recording"`
	StartUnixMs           int64      `xml:"startTime"`
	EndUnixMs             int64      `xml:"endTime"`
	ParticipantCount      int        `xml:"participantCount"`
	ModeratorCount        int        `xml:"moderatorCount"`
	VoiceParticipantCount int        `xml:"voiceParticipantCount"`
	VideoCount            int        `xml:"videoCount"`
	Attendees             []attendee `xml:"attendees>attendee"`
}

type attendee struct {
	UserID         string `xml:"userID"`
	FullName       string `xml:"fullName"`
	Role           string `xml:"role"`
	HasJoinedVoice bool   `xml:"hasJoinedVoice"`
	HasVideo       bool   `xml:"hasVideo"`
}

func (r *apiRequest) identifyMeeting(schedule admin.Schedule) meetingIdentity {
	externalID, _ := r.unmapID(schedule.MeetingID)
	return meetingIdentity{
		MeetingID: externalID, InternalMeetingID: formatInternalID(schedule.MeetingID, schedule.LessonID),
		StudentPassword: schedule.OnDemand.GetStudentPassword(), TeacherPassword: schedule.OnDemand.GetTeacherPassword(),
		CreateTime: schedule.LessonID, CreateDate: schedule.StartTime.Format(time.UnixDate),
	}
}

func (h *handler) describeMeeting(ctx context.Context, request *apiRequest, schedule admin.ActiveLesson) (*meetingInfo, error) {
	info := &meetingInfo{
		meetingIdentity: request.identifyMeeting(schedule.Schedule), Name: schedule.Title, StartUnixMs: schedule.StartTime.UnixMilli(),
		CanRecord: !schedule.Policy.RecordingDisabled && h.GetCluster().Recording.IsEnabled(),
	}
	description, err := h.Client.DescribeActiveLesson(ctx, request.caller.ID, schedule)
	if admin.HasErrorCode(err, admin.CodeNotFound) {
		return info, nil
	} else if err != nil {
		return nil, err
	}
	for _, member := range description.Roster.Members {
		entry := attendee{member.ID, member.Name, viewerRole, member.Microphone, member.Camera}
		if userID, isMapped := request.unmapID(member.ID); isMapped {
			entry.UserID = userID
		}
		if member.Role == signaling.RoleTeacher {
			entry.Role = moderatorRole
			info.ModeratorCount++
		}
		if member.Microphone {
			info.VoiceParticipantCount++
		}
		if member.Camera {
			info.VideoCount++
		}
		info.Attendees = append(info.Attendees, entry)
	}
	info.ParticipantCount, info.IsRunning = len(info.Attendees), len(info.Attendees) > 0
	return info, nil
}

func (h *handler) describeRequestedMeeting(request *apiRequest) (*meetingInfo, error) {
	schedule, err := h.findLesson(request)
	if err != nil {
		return nil, err
	}
	return h.describeMeeting(request.Context(), request, schedule)
}

func (h *handler) getMeetingInfo(request *apiRequest) (any, error) {
	info, err := h.describeRequestedMeeting(request)
	return struct {
		status
		*meetingInfo
	}{success, info}, err
}

func (h *handler) checkMeetingRunning(request *apiRequest) (any, error) {
	info, err := h.describeRequestedMeeting(request)
	if admin.HasErrorCode(err, admin.CodeNotFound) {
		err = nil
	}
	return newValueResponse("running", info != nil && info.IsRunning), err
}

func (h *handler) listMeetings(request *apiRequest) (any, error) {
	page, err := h.Client.ListSchedules(request.Context(), admin.PageRequest{MeetingIDPrefix: request.school.GetIDPrefix()}, admin.ScheduleFilter{})
	if err != nil {
		return nil, err
	}
	schedules := slices.DeleteFunc(page.Items, func(schedule admin.Schedule) bool { return schedule.OnDemand == nil })
	meetings := make([]*meetingInfo, len(schedules))
	tasks, ctx := errgroup.WithContext(request.Context())
	tasks.SetLimit(maxConcurrentDescriptionCount)
	for index, schedule := range schedules {
		tasks.Go(func() error {
			active, err := h.Client.GetOnDemandLesson(ctx, schedule.MeetingID)
			if admin.HasErrorCode(err, admin.CodeNotFound) {
				return nil
			}
			if active.LessonID == schedule.LessonID {
				meetings[index], err = h.describeMeeting(ctx, request, active)
			}
			return err
		})
	}
	err = tasks.Wait()
	meetings = slices.DeleteFunc(meetings, func(info *meetingInfo) bool { return info == nil })
	return struct {
		status
		Meetings []*meetingInfo `xml:"meetings>meeting"`
	}{newListStatus(len(meetings), "noMeetings"), meetings}, err
}

func newListStatus(itemCount int, emptyMessageKey string) status {
	if itemCount == 0 {
		return status{success.ReturnCode, emptyMessageKey, "the list is empty"}
	}
	return success
}
