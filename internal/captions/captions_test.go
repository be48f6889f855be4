package captions_test

import (
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/captions"
	"github.com/galewood-learning/galemeet/internal/config"
)

func TestWebVTTIsOrderedAndKeepsTextAsText(t *testing.T) {
	content := captions.EncodeWebVTT([]captions.Cue{
		{StartMs: 3_723_004, DurationMs: 5000, Speaker: "<b>A\nB", Text: "x & y\n\n00:01.000 --> 00:02.000\x00<i>"},
		{StartMs: -20, Text: "مرحبا"},
	})
	require.Equal(t, "WEBVTT\n\n00:00:00.000 --> 00:00:02.000\nمرحبا\n\n"+
		"01:02:03.004 --> 01:02:08.004\n<v &lt;b&gt;A B>x &amp; y 00:01.000 --&gt; 00:02.000 &lt;i&gt;\n", string(content))
}

func startTranscriber(t *testing.T, handler http.HandlerFunc) *captions.Transcriber {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	cluster := &config.Cluster{Directory: t.TempDir(), Transcription: config.Transcription{URL: server.URL + "/v1/audio/transcriptions", Language: "fr", APIKeyFile: "key"}}
	require.NoError(t, os.WriteFile(filepath.Join(cluster.Directory, "key"), []byte("\ufeffsecret\r\n"), 0o600))
	transcriber, err := captions.NewTranscriber(cluster, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	return transcriber
}

func TestTranscriberPostsFormAndBoundsText(t *testing.T) {
	transcriber := startTranscriber(t, func(writer http.ResponseWriter, request *http.Request) {
		file, header, err := request.FormFile("file")
		if !assert.NoError(t, err) {
			return
		}
		audio, _ := io.ReadAll(file)
		assert.Equal(t, []string{"audio", "speech.ogg", "whisper-1", "fr", "Bearer secret"},
			[]string{string(audio), header.Filename, request.FormValue("model"), request.FormValue("language"), request.Header.Get("Authorization")})
		_, _ = io.WriteString(writer, `{"text": " ab\n`+strings.Repeat("é", signaling.MaxCaptionBytes)+`"}`)
	})
	text, err := transcriber.TranscribeAudio(t.Context(), []byte("audio"), "ogg")
	require.NoError(t, err)
	require.Equal(t, "ab "+strings.Repeat("é", (signaling.MaxCaptionBytes-3)/2), text)
}

func TestTranscriberRejectsOtherAnswers(t *testing.T) {
	for expectedError, handler := range map[string]http.HandlerFunc{
		"status 307":     http.RedirectHandler("/other", http.StatusTemporaryRedirect).ServeHTTP,
		"status 404":     http.NotFound,
		"no JSON object": func(writer http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(writer, `{"error": "busy"}`) },
	} {
		_, err := startTranscriber(t, handler).TranscribeAudio(t.Context(), []byte("audio"), "webm")
		require.ErrorContains(t, err, expectedError)
	}
}

func TestExportNumbersSpeakersWithEqualNames(t *testing.T) {
	var cues []captions.Cue
	for index, speaker := range [][2]string{{"Ali", "first"}, {"Ali", "second"}, {"Mia", "third"}, {"Ali", "first"}} {
		cues = append(cues, captions.Cue{StartMs: int64(index), Speaker: speaker[0], SpeakerID: speaker[1], Text: "text"})
	}
	require.Regexp(t, `(?s)<v Ali \(1\)>.*<v Ali \(2\)>.*<v Mia>.*<v Ali \(1\)>`, string(captions.EncodeWebVTT(cues)))
}
