package bigbluebutton

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/gateway/admin"
	"github.com/galewood-learning/galemeet/internal/gateway/platform"
	"github.com/galewood-learning/galemeet/internal/lesson"
)

const (
	// defaultDeclaredSize is one class. Only Moodle sends the size of a course.
	defaultDeclaredSize = 30
	// maxPasswordBytes keeps schedules small, which every global controller holds in memory.
	maxPasswordBytes = 128
)

// mapMeetingID is reversible, because a recording keeps only the result.
func (r *apiRequest) mapMeetingID(externalID string) (string, error) {
	if externalID = strings.TrimSpace(externalID); externalID == "" {
		return "", rejectRequest("missingParamMeetingID", "meetingID is missing")
	}
	meetingID := r.school.GetIDPrefix() + platform.EscapeID(externalID)
	if len(meetingID) > auth.MaxIDBytes {
		return "", rejectRequest("validationError", "meetingID has %d bytes with the school's name and escapes; the limit is %d", len(meetingID), auth.MaxIDBytes)
	}
	return meetingID, nil
}

// unmapID returns the platform's form of a meeting ID or participant ID, or false if it has none.
func (r *apiRequest) unmapID(id string) (string, bool) {
	return platform.UnescapeID(strings.TrimPrefix(id, r.school.GetIDPrefix()))
}

// formatInternalID returns a lesson's internalMeetingID, which Moodle also uses as its recordID.
func formatInternalID(meetingID string, lessonID int64) string {
	digest := sha256.Sum256([]byte(meetingID))
	return fmt.Sprintf("%.20x-%d", digest[:], lessonID)
}

func (h *handler) findLesson(request *apiRequest) (admin.ActiveLesson, error) {
	meetingID, err := request.mapMeetingID(request.parameters.Get("meetingID"))
	if err != nil {
		return admin.ActiveLesson{}, err
	}
	return h.Client.GetOnDemandLesson(request.Context(), meetingID)
}

func (h *handler) createMeeting(request *apiRequest) (any, error) {
	parameters := request.parameters
	meetingID, idErr := request.mapMeetingID(parameters.Get("meetingID"))
	policy, err := parsePolicy(parameters)
	if err = cmp.Or(idErr, checkSupport(parameters, h.GetCluster().Transcription.URL != ""), err); err != nil {
		return nil, err
	}
	if strings.Contains(parameters.Get("meetingID"), ",") {
		return nil, rejectRequest("validationError", "meetingID has a comma, which separates the IDs of getRecordings")
	}
	var metadata map[string]string
	if !policy.RecordingDisabled && h.GetCluster().Recording.IsEnabled() {
		metadata = request.parseMetadata()
		metadata["title"] = cmp.Or(metadata["title"], parameters.Get("name"))
	}
	// An invalid hint is zero.
	sizeHint, _ := strconv.ParseUint(parameters.Get("meta_bbb-meeting-size-hint"), 10, 32)
	studentPassword, teacherPassword := parameters.Get("attendeePW"), parameters.Get("moderatorPW")
	if studentPassword != "" && studentPassword == teacherPassword {
		return nil, rejectRequest("validationError", "attendeePW equals moderatorPW")
	} else if max(len(studentPassword), len(teacherPassword)) > maxPasswordBytes {
		return nil, rejectRequest("validationError", "attendeePW or moderatorPW has over %d bytes", maxPasswordBytes)
	}
	stored, err := h.Client.EnsureOnDemandLesson(request.Context(), request.caller, admin.Schedule{
		MeetingID: meetingID, Title: platform.NormalizeText(parameters.Get("name"), lesson.MaxTitleBytes), StartTime: time.Now(),
		DeclaredSize: uint32(min(cmp.Or(sizeHint, defaultDeclaredSize), signaling.MaxMeetingSize)), Zone: request.school.Zone, Policy: policy,
		OnDemand: &clusterpb.OnDemandLesson{StudentPassword: cmp.Or(studentPassword, rand.Text()), TeacherPassword: cmp.Or(teacherPassword, rand.Text())},
	}, metadata)
	if err != nil {
		return nil, err
	}
	if studentPassword != "" && studentPassword != stored.OnDemand.StudentPassword || teacherPassword != "" && teacherPassword != stored.OnDemand.TeacherPassword {
		return nil, rejectRequest("idNotUnique", "a meeting with this meetingID and other passwords exists")
	}
	if !parameters.Has("record") {
		// The default would stop a running recording.
		policy.RecordingDisabled = stored.Policy.RecordingDisabled
	}
	if fields := listAddedRestrictions(stored.Policy, policy); len(fields) > 0 {
		stored.Policy = policy
		if stored, err = h.Client.UpdateSchedule(request.Context(), request.caller, stored, fields); err != nil {
			return nil, err
		}
	}
	return struct {
		status
		meetingIdentity
	}{success, request.identifyMeeting(stored)}, nil
}

// listAddedRestrictions returns the fields of a schedule that a repeated create must change. Canvas repeats it with the current settings.
func listAddedRestrictions(stored, requested signaling.LessonPolicy) (fields []string) {
	for field, isAdded := range map[string]bool{
		"policy.lobby":                requested.Lobby && !stored.Lobby,
		"policy.open_without_teacher": !requested.OpenWithoutTeacher && stored.OpenWithoutTeacher,
		"policy.locked":               requested.Locked && !stored.Locked,
		"policy.mute_all":             requested.MuteAll && !stored.MuteAll,
		"policy.chat_disabled":        requested.ChatDisabled && !stored.ChatDisabled,
		"policy.cameras_disabled":     requested.CamerasDisabled && !stored.CamerasDisabled,
		"policy.screens_disabled":     requested.ScreensDisabled && !stored.ScreensDisabled,
		"policy.teacher_absence":      requested.TeacherAbsence != "" && requested.TeacherAbsence != stored.TeacherAbsence,
		"policy.recording_disabled":   requested.RecordingDisabled && !stored.RecordingDisabled,
		"policy.record":               requested.RecordingDisabled && stored.Record != "",
	} {
		if isAdded {
			fields = append(fields, field)
		}
	}
	return fields
}

// endMeeting deletes the schedule last, so that a retry still finds the lesson.
func (h *handler) endMeeting(request *apiRequest) (any, error) {
	schedule, err := h.findLesson(request)
	if err != nil {
		return nil, err
	}
	if password := request.parameters.Get("password"); password != "" && password != schedule.OnDemand.TeacherPassword {
		return nil, rejectRequest("invalidPassword", "password is not the meeting's moderatorPW")
	}
	_, err = h.Client.Moderate(request.Context(), request.caller.ID, schedule.MeetingID, schedule.LessonID, &signaling.Moderate{Action: signaling.ActionEnd})
	if err == nil || admin.HasErrorCode(err, admin.CodeNotFound) {
		err = h.Client.DeleteSchedules(request.Context(), request.caller, schedule.Schedule)
	}
	return status{success.ReturnCode, "sentEndMeetingRequest", "the meeting has ended"}, err
}
