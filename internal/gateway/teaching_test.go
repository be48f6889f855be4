package gateway_test

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/client"
	"github.com/galewood-learning/galemeet/internal/auth"
)

func readNextEvent[E client.Event](t *testing.T, member *client.Client) E {
	ctx, cancel := context.WithTimeout(t.Context(), stepTimeout)
	defer cancel()
	for {
		event, err := member.ReadEvent(ctx)
		require.NoError(t, err)
		if typed, isMatch := event.(E); isMatch {
			return typed
		}
	}
}

func TestPortalRunsRoomsChatAndPolls(t *testing.T) {
	c, issueToken := startPlainCluster(t)
	teacher := auth.Claims{MeetingID: "math", ParticipantID: "teacher", Role: signaling.RoleTeacher}
	_, lessonID := joinWithSocket(t, c.GetGatewayURLs("")[0], issueToken(teacher))
	studentToken := issueToken(auth.Claims{MeetingID: "math", ParticipantID: "student", Name: "=Zoë", Role: signaling.RoleStudent})
	student, err := client.Join(t.Context(), client.Config{GatewayURLs: c.GetGatewayURLs(""), Token: studentToken, DisableMedia: true}, nil)
	require.NoError(t, err)
	defer student.Close()
	postBody := func(expectedStatus int, operation, body string) {
		c.callAPI(t, expectedStatus, http.MethodPost, "/v1/meetings/math/"+operation, body)
	}

	postBody(http.StatusOK, "moderation", `{"action": "open_rooms", "rooms": {"count": 2, "groups": [[], ["student"]]}}`)
	postBody(http.StatusOK, "chat", `{"text": "first room", "room": 1}`)
	postBody(http.StatusOK, "chat", `{"text": "private", "to": "teacher"}`)
	for _, audience := range []string{`"to": ""`, `"to": null`, `"room": 3`} {
		postBody(http.StatusBadRequest, "chat", `{"text": "refused", `+audience+`}`)
	}
	postBody(http.StatusOK, "chat", `{"text": "everybody"}`)
	require.Equal(t, "everybody", readNextEvent[client.ChatEvent](t, student).Text)
	require.Equal(t, signaling.Rooms{Count: 2}, student.GetRoster().Rooms)
	require.NoError(t, student.SendChat(t.Context(), "group"))
	require.EqualValues(t, 2, readNextEvent[client.ChatEvent](t, student).Room)
	require.NoError(t, student.SendAddressedChat(t.Context(), signaling.Chat{Text: "question", To: "teacher"}))
	require.Equal(t, "teacher", readNextEvent[client.ChatEvent](t, student).To)

	require.JSONEq(t, `{"polls": []}`, c.callAPI(t, http.StatusOK, http.MethodGet, fmt.Sprint("/v1/meetings/math/polls?lesson_id=", lessonID), ""))
	for _, isAnonymous := range []bool{true, false} {
		postBody(http.StatusOK, "moderation", fmt.Sprintf(`{"action": "open_poll", "poll": {"question": "1, or -1?", "options": ["1", "-1"], "anonymous": %t}}`, isAnonymous))
		poll := readNextEvent[client.PollEvent](t, student)
		for poll.Voted {
			poll = readNextEvent[client.PollEvent](t, student)
		}
		require.NoError(t, student.Vote(t.Context(), signaling.Vote{PollID: poll.ID, Option: 1}))
	}
	exportPath := fmt.Sprint("/v1/meetings/math/polls.csv?lesson_id=", lessonID)
	c.callAPI(t, http.StatusNotFound, http.MethodGet, exportPath+"0", "")
	expected := "\ufeffpoll_number,question,option,vote_count,participant_id,name\r\n" +
		"1,\"1, or -1?\",1,0,,\r\n1,\"1, or -1?\",-1,1,,\r\n2,\"1, or -1?\",-1,1,student,'=Zoë\r\n2,\"1, or -1?\",1,0,,\r\n"
	require.Equal(t, expected, c.callAPI(t, http.StatusOK, http.MethodGet, exportPath, ""))
	postBody(http.StatusOK, "moderation", `{"action": "end"}`)
	require.Equal(t, 1, strings.Count(c.callAPI(t, http.StatusOK, http.MethodGet, "/v1/meetings/math/audit", ""), `"participant_id":"student"`))
	downloadPolls := func(token string, expectedStatus int) string {
		caller := *c
		caller.apiToken = token
		return caller.callAPI(t, expectedStatus, http.MethodGet, fmt.Sprint("/lesson-polls.csv?lesson_id=", lessonID), "")
	}
	require.Equal(t, expected, downloadPolls(issueToken(teacher), http.StatusOK))
	downloadPolls(studentToken, http.StatusForbidden)
	teacher.ParticipantID = "absent-teacher"
	downloadPolls(issueToken(teacher), http.StatusForbidden)
	c.runCommand(t, "history", "erase", "student")
	require.Equal(t, strings.Replace(expected, "-1,1,student,'=Zoë\r\n2,\"1, or -1?\",1,0,,", "1,0,,\r\n2,\"1, or -1?\",-1,1,,", 1), c.callAPI(t, http.StatusOK, http.MethodGet, exportPath, ""))
}

func TestRejoinsKeepRoomsVotesAndChatAudiences(t *testing.T) {
	c, issueToken := startPlainCluster(t)
	_, lessonID := joinWithSocket(t, c.GetGatewayURLs("")[0], issueToken(auth.Claims{MeetingID: "math", ParticipantID: "teacher", Role: signaling.RoleTeacher}))
	joinAs := func(participantID string, role signaling.Role) *client.Client {
		token := issueToken(auth.Claims{MeetingID: "math", ParticipantID: participantID, Role: role})
		member, err := client.Join(t.Context(), client.Config{GatewayURLs: c.GetGatewayURLs(""), Token: token, DisableMedia: true}, nil)
		require.NoError(t, err)
		t.Cleanup(member.Close)
		return member
	}
	runAction := func(arguments ...string) {
		c.runCommand(t, append([]string{"meeting", "moderate", "math"}, arguments...)...)
	}
	// readChat returns the texts that precede a new message with markerText.
	readChat := func(member *client.Client, markerText string) (texts []string) {
		require.NoError(t, member.SendAddressedChat(t.Context(), signaling.Chat{Text: markerText, To: "teacher"}))
		for event := readNextEvent[client.ChatEvent](t, member); event.Text != markerText; event = readNextEvent[client.ChatEvent](t, member) {
			texts = append(texts, event.Text)
		}
		return texts
	}

	voter := joinAs("voter", signaling.RoleStudent)
	runAction("open_rooms", "--group", "", "--group", "voter, listed", "--duration", "1h")
	require.NotZero(t, c.describeMeeting(t, "math").Roster.Rooms.EndUnixMs)
	runAction("open_poll", "--question", "Ready?", "--option", "Yes, now", "--option", "No", "--anonymous")
	vote := signaling.Vote{PollID: readNextEvent[client.PollEvent](t, voter).ID}
	require.NoError(t, voter.Vote(t.Context(), vote))
	for _, body := range []string{`{"text": "main", "room": 0}`, `{"text": "group", "room": 2}`, `{"text": "private", "to": "voter"}`} {
		c.callAPI(t, http.StatusOK, http.MethodPost, "/v1/meetings/math/chat", body)
	}
	vote.Option = 1
	expectedTexts := []string{"group", "private"}
	for _, role := range []signaling.Role{signaling.RoleViewer, signaling.RoleTeacher, signaling.RoleStudent} {
		require.NoError(t, voter.Leave(t.Context()))
		voter = joinAs("voter", role)
		require.ErrorContains(t, voter.Vote(t.Context(), vote), "already voted")
		require.Equal(t, expectedTexts, readChat(voter, string(role)))
		expectedTexts = append(expectedTexts, string(role))
	}
	require.Equal(t, []string{"group"}, readChat(joinAs("listed", signaling.RoleStudent), "marker"))
	require.Equal(t, []string{"main"}, readChat(joinAs("late", signaling.RoleStudent), "first"))
	runAction("move_to_room", "late", "--room", "2")
	c.callAPI(t, http.StatusOK, http.MethodPost, "/v1/meetings/math/chat", `{"text": "moved", "room": 2}`)
	runAction("close_rooms")
	require.Equal(t, []string{"main", "first", "moved"}, readChat(joinAs("late", signaling.RoleStudent), "marker"))
	assistant := joinAs("assistant", signaling.RoleTeacher)
	poll := readNextEvent[client.PollEvent](t, assistant)
	require.Equal(t, 1, poll.VoteCount)
	require.Empty(t, poll.Counts)
	require.Empty(t, poll.Votes)
	require.Equal(t, []string{"main"}, readChat(joinAs("assistant", signaling.RoleTeacher), "marker"))

	exportPath := fmt.Sprint("/v1/meetings/math/polls.csv?lesson_id=", lessonID)
	require.Contains(t, c.callAPI(t, http.StatusOK, http.MethodGet, exportPath, ""), "\"Yes, now\",,,\r\n1,Ready?,No,,,")
	runAction("end")
	require.Contains(t, c.callAPI(t, http.StatusOK, http.MethodGet, exportPath, ""), "\"Yes, now\",1,,\r\n1,Ready?,No,0,,")
	require.NotContains(t, c.callAPI(t, http.StatusOK, http.MethodGet, "/v1/meetings/math/audit", ""), "voter")
}
