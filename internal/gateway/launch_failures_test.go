package gateway_test

import (
	"fmt"
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/localcluster"
	"github.com/galewood-learning/galemeet/internal/pki"
)

// These have the parameters that each platform's client sends with its default settings.
const (
	moodleCreateQuery = "meetingID=0a1b-2-3%5B0%5D&name=Art&attendeePW=ap&moderatorPW=mp&logoutURL=https%3A%2F%2Flms.example&record=true&welcome=" +
		"&lockSettingsDisableCam=false&lockSettingsDisableMic=false&lockSettingsDisablePrivateChat=false&lockSettingsDisablePublicChat=false" +
		"&lockSettingsDisableNote=false&lockSettingsHideUserList=false&meta_bbb-origin=Moodle&meta_bbb-meeting-size-hint=30"
	moodleJoinQuery   = "meetingID=0a1b-2-3%5B0%5D&fullName=A.+O%27Student&password=ap&logoutURL=x&guest=false&userdata-bbb_override_default_locale=en"
	canvasCreateQuery = "attendeePW=ap&guestPolicy=ALWAYS_ACCEPT&lockSettingsDisableCam=false&lockSettingsDisableMic=false&lockSettingsDisablePrivateChat=false" +
		"&lockSettingsDisablePublicChat=false&meetingID=instructure_web_conference_1&meta_canvas-recording-ready-user&moderatorPW=mp&name=Art" +
		"&record=false&voiceBridge=00000010000000000001&webcamsOnlyForModerator=false"
)

func TestLaunchesSurviveCrashesOfOwnerGatewayAndLeader(t *testing.T) {
	c := startCluster(t, localcluster.Options{ShardCount: 1, Zones: []localcluster.Zone{{Name: "north", ForwarderCount: 1, GatewayCount: 2}}})
	p, gateways := c.startPlatform(t, "school-1"), c.SelectRole(pki.RoleGateway)
	moodle, canvas := p.requireSuccess(t, "create", moodleCreateQuery), p.requireSuccess(t, "create", canvasCreateQuery)
	joinQuery, selector := fmt.Sprint(moodleJoinQuery, "&createTime=", moodle.CreateTime), "meetingID="+url.QueryEscape(moodle.MeetingID)
	require.NoError(t, c.joinWithToken(t, 0, extractPageToken(t, p.fetchJoinPage(t, joinQuery+"&role=MODERATOR&userID=1"))))
	require.NotContains(t, c.runCommand(t, "meeting", "audit", "school-1.0a1b-2-3=5B0=5D"), "issue_teacher_token", "a launch writes nothing")
	require.Contains(t, gateways[1].ReadLogTail(), "a platform has launched a teacher")

	ownerName := c.describeMeeting(t, "school-1.0a1b-2-3=5B0=5D").OwnerGateway
	ownerIndex := slices.Index(gateways, c.Find(ownerName))
	survivorIndex, teacherClaims := 1-ownerIndex, jwt.MapClaims{ltiClaimPrefix + "roles": []string{"Instructor"}}
	usedBrowser, usedNonce := p.startLogin(t, ownerIndex)
	usedBrowser.Jar = readOnlyJar{usedBrowser.Jar}
	usedForm := p.signLaunch(t, p.key.Load(), usedNonce, teacherClaims)
	extractPageToken(t, fetchBody(t, usedBrowser, p.formatURL(ownerIndex, "/lti/launch"), usedForm))
	pendingBrowser, pendingNonce := p.startLogin(t, ownerIndex)

	localcluster.KillAll([]*localcluster.Process{gateways[ownerIndex], c.FindGlobalLeader()})
	// A call may fail during the failover, but a platform acts on every answer.
	callUntilAnswered := func(callName, query string) (response bigBlueButtonResponse) {
		require.Eventually(t, func() bool {
			response = p.callAPI(t, survivorIndex, callName, query)
			return response.MessageKey != "internalError"
		}, stepTimeout, pollInterval)
		return response
	}
	info := callUntilAnswered("getMeetingInfo", selector)
	require.Equal(t, moodle.CreateTime, info.CreateTime, info.Message)
	require.Equal(t, canvas.CreateTime, callUntilAnswered("create", canvasCreateQuery).CreateTime)
	studentURL := callUntilAnswered("join", joinQuery+"&role=VIEWER&userID=2&redirect=false").URL
	_, studentPath, _ := strings.Cut(studentURL, p.Name)
	studentToken := extractPageToken(t, fetchBody(t, c.httpClient, p.formatURL(survivorIndex, studentPath), nil))
	require.NoError(t, gateways[ownerIndex].Start())
	require.NoError(t, gateways[ownerIndex].WaitUntilReady(t.Context()))
	require.NoError(t, c.joinWithToken(t, 0, studentToken))
	require.Contains(t, callUntilAnswered("getMeetingInfo", selector).UserIDs, "2")

	p.waitForMessageKey(t, "")
	for gatewayIndex := range gateways {
		require.Contains(t, fetchBody(t, usedBrowser, p.formatURL(gatewayIndex, "/lti/launch"), usedForm), "has already been used")
	}
	extractPageToken(t, fetchBody(t, pendingBrowser, p.formatURL(survivorIndex, "/lti/launch"), p.signLaunch(t, p.key.Load(), pendingNonce, nil)))
}
