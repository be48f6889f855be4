package lti

import (
	"cmp"
	"net/http"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/gateway/admin"
	"github.com/galewood-learning/galemeet/internal/gateway/platform"
)

func (h *handler) serveLaunch(writer http.ResponseWriter, request *http.Request, school *admin.School) error {
	if err := parsePlatformForm(request, school); err != nil {
		return err
	}
	form := request.PostForm
	if form.Has("error") {
		return platform.NewForbiddenError("the platform has refused the login with the error %.40q", form.Get("error"))
	} else if !form.Has("id_token") {
		return platform.NewForbiddenError("the request is no LTI 1.3 launch, because it posts no id_token")
	}
	verified, err := h.verifyMessage(request.Context(), school, form.Get("id_token"))
	if err != nil {
		return err
	}
	issued, err := parseNonce(verified.Nonce, school.ValidSecrets, time.Now())
	if err != nil {
		return err
	}
	if err := h.nonces.consumeNonce(request.Context(), issued); err != nil {
		return err
	}
	cookie := newLoginCookie(school, issued)
	cookie.MaxAge = -1
	http.SetCookie(writer, cookie)
	switch received, cookieErr := request.Cookie(cookie.Name); {
	case verified.Type == "LtiDeepLinkingRequest":
		return writeDeepLinkingResponse(writer, school, verified)
	case verified.Type != "LtiResourceLinkRequest":
		return platform.NewForbiddenError("message_type is %.40q; expected LtiResourceLinkRequest or LtiDeepLinkingRequest", verified.Type)
	case cookieErr != nil || hashCookieValue(received.Value) != issued.id:
		return platform.NewForbiddenError("the login was started in another browser, or this one blocks cookies")
	}
	return h.launchCourse(writer, request, school, verified)
}

func (h *handler) launchCourse(writer http.ResponseWriter, request *http.Request, school *admin.School, verified *message) error {
	role := selectRole(verified.Roles)
	switch {
	case verified.Subject == "":
		return platform.NewForbiddenError("the launch is anonymous, because it has no sub claim")
	case verified.Course.ID == "":
		return platform.NewForbiddenError("the launch names no course, because it has no context claim")
	case role == "":
		return platform.NewForbiddenError("the user has no role in this course")
	}
	meetingID, err := h.courses.resolveMeetingID(request.Context(), school, verified.DeploymentID, verified.Course.ID)
	if err != nil {
		return err
	}
	participant := admin.Participant{ID: platform.MapID(school.GetIDPrefix(), verified.Subject), Role: role, Name: cmp.Or(verified.Name, verified.GivenName+" "+verified.FamilyName)}
	options := admin.TokenOptions{Lobby: role != signaling.RoleTeacher}
	return h.LaunchMeeting(request.Context(), writer, school.NewCaller(school.GetNewestSecret()), meetingID, options, participant)
}
