package platform

import (
	"context"
	"net/http"
	"strings"
	"unicode"

	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/gateway/admin"
	"github.com/galewood-learning/galemeet/internal/gateway/httpapi"
	"github.com/galewood-learning/galemeet/web"
)

// launchTokenLifetimeSeconds is the default of the HTTP API. Passing it saves a read of the lesson's schedule.
const launchTokenLifetimeSeconds int64 = 2 * 60 * 60

// LaunchMeeting responds with the meeting page. Its token is in no URL, so the browser's history lacks it.
func (s *Services) LaunchMeeting(ctx context.Context, writer http.ResponseWriter, caller *auth.Caller, meetingID string, options admin.TokenOptions, participant admin.Participant) error {
	options.LifetimeSeconds, participant.Name = new(launchTokenLifetimeSeconds), NormalizeText(participant.Name, auth.MaxNameBytes)
	token, err := s.IssueLaunchToken(ctx, caller, meetingID, options, participant)
	if err == nil {
		web.WriteMeetingPage(writer, token)
	}
	return err
}

// WriteLaunchError shows err to the user of a browser.
func WriteLaunchError(writer http.ResponseWriter, request *http.Request, err error) {
	refusal := httpapi.ConvertError(err)
	web.WriteRefusalPage(writer, request, httpapi.GetStatusCode(refusal), refusal)
}

// NormalizeText returns a name or title as one line of at most maxBytes, because the user of a launch cannot correct it.
func NormalizeText(text string, maxBytes int) string {
	text = strings.Join(strings.FieldsFunc(text, unicode.IsControl), " ")
	return strings.TrimSpace(strings.ToValidUTF8(text[:min(len(text), maxBytes)], ""))
}
