package gateway_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/client"
	"github.com/galewood-learning/galemeet/internal/config"
)

// startEchoTranscriber starts a speech-to-text server that takes each file's content as its text, and fails for "noise".
func startEchoTranscriber(t testing.TB, requestCount *atomic.Int64) (url string) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		requestCount.Add(1)
		var audio []byte
		if file, _, err := request.FormFile("file"); err == nil {
			audio, _ = io.ReadAll(file)
		}
		if string(audio) == "noise" {
			writer.WriteHeader(http.StatusInternalServerError)
		}
		_ = json.NewEncoder(writer).Encode(map[string]string{"text": string(audio)})
	}))
	t.Cleanup(server.Close)
	return server.URL + "/v1/audio/transcriptions"
}

func TestCaptionsReachTheirRoomAndOutlastTheOwner(t *testing.T) {
	var transcriptionCount atomic.Int64
	transcriptionURL := startEchoTranscriber(t, &transcriptionCount)
	c := startWebhookCluster(t, func(cluster *config.Cluster) { cluster.Transcription.URL = transcriptionURL })
	addMember := func(participantID, name string, role signaling.Role) *client.Client {
		token := c.runCommand(t, "token", "--meeting", "math", "--participant", participantID, "--name", name, "--role", string(role))
		member, err := client.Join(t.Context(), client.Config{GatewayURLs: c.GetGatewayURLs(""), Token: strings.TrimSpace(token), DisableMedia: true}, c.httpClient)
		require.NoError(t, err)
		t.Cleanup(member.Close)
		return member
	}
	teacher, typist, student := addMember("teacher", "Teacher", signaling.RoleTeacher), addMember("typist", "Typist", signaling.RoleViewer), addMember("student", "<Zoë>", signaling.RoleStudent)
	postBody := func(expectedStatus int, operation, body string) {
		c.callAPI(t, expectedStatus, http.MethodPost, "/v1/meetings/math/"+operation, body)
	}
	sendAudio := func(content string) error {
		return student.SendCaption(t.Context(), signaling.Caption{Audio: []byte(content), AudioFormat: "webm"})
	}

	require.ErrorContains(t, sendAudio("before the consent"), "enable_automatic_captions")
	require.Zero(t, transcriptionCount.Load())
	c.runCommand(t, "meeting", "moderate", "math", "enable_automatic_captions")
	c.runCommand(t, "meeting", "moderate", "math", "allow_captions", "typist")
	require.ErrorContains(t, sendAudio("noise"), string(signaling.CodeTranscriptionFailed))
	require.ErrorContains(t, sendAudio(string(make([]byte, signaling.MaxCaptionAudioBytes+1))), "caption.audio has")
	require.NoError(t, sendAudio(" \n"))
	require.NoError(t, sendAudio("a question"))
	received := readNextEvent[client.CaptionEvent](t, teacher).CaptionMessage
	require.Equal(t, signaling.CaptionMessage{ID: received.ID, SpeakerID: "student", Name: "<Zoë>", Text: "a question", Automatic: true, StartUnixMs: received.StartUnixMs}, received)

	postBody(http.StatusOK, "moderation", `{"action": "open_rooms", "rooms": {"count": 1, "groups": [["student"]]}}`)
	postBody(http.StatusOK, "captions", `{"text": "in the group", "speaker_id": "student"}`)
	for _, body := range []string{`{"text": " "}`, `{"text": "x", "room": 2}`, `{"text": "x", "duration_ms": 30001}`, `{"audio": "eA==", "audio_format": "ogg"}`} {
		postBody(http.StatusBadRequest, "captions", body)
	}
	description := c.describeMeeting(t, "math")
	c.Find(description.OwnerGateway).Kill()
	require.NoError(t, typist.SendCaption(t.Context(), signaling.Caption{Text: "an answer", SpeakerID: "teacher"}))
	require.Equal(t, "an answer", readNextEvent[client.CaptionEvent](t, teacher).Text)
	require.NoError(t, sendAudio("after the failover"))
	require.NoError(t, c.Find(description.OwnerGateway).Start())
	require.NoError(t, c.Find(description.OwnerGateway).WaitUntilReady(t.Context()))

	postBody(http.StatusOK, "moderation", `{"action": "end"}`)
	exportCaptions := func(room int) string {
		content := c.callAPI(t, http.StatusOK, http.MethodGet, fmt.Sprintf("/v1/meetings/math/captions.vtt?lesson_id=%d&room=%d", description.LessonID, room), "")
		return regexp.MustCompile(`\n\n00:0\d:\d\d\.\d{3} --> \S+\n`).ReplaceAllString(content, "|")
	}
	require.Equal(t, "WEBVTT|<v &lt;Zoë&gt;>a question|<v Teacher>an answer\n", exportCaptions(0))
	require.Equal(t, "WEBVTT|<v &lt;Zoë&gt;>in the group|<v &lt;Zoë&gt;>after the failover\n", exportCaptions(1))
	require.NotContains(t, c.callAPI(t, http.StatusOK, http.MethodGet, "/v1/meetings/math/audit", ""), "a question")
	c.runCommand(t, "history", "erase", "student")
	require.Equal(t, "WEBVTT|<v Teacher>an answer\n", exportCaptions(0))
}
