package bigbluebutton

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/gateway/admin"
	"github.com/galewood-learning/galemeet/internal/gateway/platform"
)

const (
	moderatorRole = "MODERATOR"
	viewerRole    = "VIEWER"
)

func isBrowserJoin(parameters url.Values) bool {
	return !strings.EqualFold(parameters.Get("redirect"), "false")
}

func selectRole(parameters url.Values, passwords *clusterpb.OnDemandLesson) (signaling.Role, error) {
	switch role, password := strings.ToUpper(parameters.Get("role")), parameters.Get("password"); {
	case role == moderatorRole || role == "" && password == passwords.TeacherPassword:
		return signaling.RoleTeacher, nil
	case role == viewerRole || role == "" && password == passwords.StudentPassword:
		return signaling.RoleStudent, nil
	case role != "":
		return "", rejectRequest("validationError", "role is %.40q; expected MODERATOR or VIEWER", role)
	}
	return "", rejectRequest("invalidPassword", "role is missing, and password is neither the meeting's moderatorPW nor its attendeePW")
}

func (h *handler) launchParticipant(request *apiRequest) (any, error) {
	schedule, err := h.findLesson(request)
	if err != nil {
		return nil, err
	}
	parameters, createTime := request.parameters, strconv.FormatInt(schedule.LessonID, 10)
	if requested := parameters.Get("createTime"); requested != "" && requested != createTime {
		return nil, rejectRequest("mismatchCreateTimeParam", "the link has expired, because its createTime belongs to an earlier lesson")
	}
	role, err := selectRole(parameters, schedule.OnDemand)
	if err != nil {
		return nil, err
	}
	if !isBrowserJoin(parameters) {
		parameters.Del("redirect")
		parameters.Set("createTime", createTime)
		query := parameters.Encode()
		return newValueResponse("url", platform.FormatURL(request.school, Pattern)+"api/join?"+query+"&checksum="+computeChecksum(sha256.New(), "join", query, request.secret)), nil
	}
	participant := admin.Participant{ID: platform.MapID(request.school.GetIDPrefix(), parameters.Get("userID")), Role: role, Name: parameters.Get("fullName")}
	options := admin.TokenOptions{LessonID: schedule.LessonID}
	if parameters.Get("userID") == "" {
		// Each request has a new ID, so only the lobby keeps out a removed participant.
		participant.ID += "guest:" + rand.Text()
	} else {
		options.SkipsLobby = schedule.Policy.Lobby && strings.EqualFold(parameters.Get("guest"), "false")
	}
	return nil, h.LaunchMeeting(request.Context(), request.writer, request.caller, schedule.MeetingID, options, participant)
}

// joinMeeting sends the browser to errorRedirectUrl if the join fails. Only a signed request can name that URL.
func (h *handler) joinMeeting(request *apiRequest) (any, error) {
	errorURL, parseErr := url.Parse(request.parameters.Get("errorRedirectUrl"))
	if parseErr != nil {
		return nil, rejectRequest("validationError", "errorRedirectUrl is no URL")
	}
	isRedirected := errorURL.String() != "" && isBrowserJoin(request.parameters)
	response, err := h.launchParticipant(request)
	if err == nil || !isRedirected {
		return response, err
	}
	failure, _ := describeFailure(err)
	// Strings can always be encoded.
	encoded, _ := json.Marshal([]map[string]string{{"key": failure.MessageKey, "message": failure.Message}})
	query := errorURL.Query()
	query.Set("errors", string(encoded))
	errorURL.RawQuery = query.Encode()
	http.Redirect(request.writer, request.Request, errorURL.String(), http.StatusFound)
	return nil, nil
}
