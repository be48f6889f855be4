// Package captions turns speech into text with the operator's speech-to-text server, and writes captions as WebVTT.
package captions

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"mime/multipart"
	"net/http"
	"net/textproto"
	"strings"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/textfile"
)

const (
	defaultModel = "whisper-1"
	// TranscriptionTimeout ends a transcription whose caption would be too late to follow the lesson.
	TranscriptionTimeout = 10 * time.Second
	// maxRequestCount bounds the audio that a stalled server keeps in a gateway's memory to 128 MiB.
	maxRequestCount  = 512
	maxResponseBytes = 64 << 10
	logInterval      = time.Minute
)

// Transcriber is a client of the operation /v1/audio/transcriptions. It is safe for concurrent use.
type Transcriber struct {
	settings     config.Transcription
	apiKey       string
	client       http.Client
	requestSlots *semaphore.Weighted
	logger       *slog.Logger
	logLimiter   rate.Sometimes
}

// NewTranscriber returns the Transcriber of a cluster with transcription.url.
func NewTranscriber(cluster *config.Cluster, logger *slog.Logger) (*Transcriber, error) {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.MaxIdleConns, transport.MaxIdleConnsPerHost = maxRequestCount, maxRequestCount
	t := &Transcriber{settings: cluster.Transcription, requestSlots: semaphore.NewWeighted(maxRequestCount), logger: logger, logLimiter: rate.Sometimes{Interval: logInterval}}
	// A redirect would send the audio to an address that the operator has not configured.
	t.client = http.Client{Transport: transport, Timeout: TranscriptionTimeout, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	if t.settings.APIKeyFile != "" {
		content, err := textfile.Read(cluster.ResolvePath(t.settings.APIKeyFile))
		if err != nil {
			return nil, fmt.Errorf("transcription.api_key_file: %w", err)
		}
		t.apiKey = strings.TrimSpace(string(content))
	}
	return t, nil
}

// TranscribeAudio returns the speech in a file of format as one line of at most signaling.MaxCaptionBytes, which may be empty.
func (t *Transcriber) TranscribeAudio(ctx context.Context, audio []byte, format string) (string, error) {
	text, err := t.requestText(ctx, audio, format)
	if err != nil && ctx.Err() == nil {
		t.logLimiter.Do(func() { t.logger.Warn("cannot transcribe an utterance", "error", err) })
	}
	text = joinLines(text)
	return strings.ToValidUTF8(text[:min(len(text), signaling.MaxCaptionBytes)], ""), err
}

func (t *Transcriber) requestText(ctx context.Context, audio []byte, format string) (string, error) {
	if !t.requestSlots.TryAcquire(1) {
		return "", fmt.Errorf("%d requests to transcription.url are unanswered", maxRequestCount)
	}
	defer t.requestSlots.Release(1)
	request, err := t.buildRequest(ctx, audio, format)
	if err != nil {
		return "", err
	}
	response, err := t.client.Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return "", fmt.Errorf("transcription.url answered with status %d; expected 200", response.StatusCode)
	}
	var result struct{ Text *string }
	if err := json.NewDecoder(io.LimitReader(response.Body, maxResponseBytes)).Decode(&result); err != nil || result.Text == nil {
		return "", errors.Join(errors.New("the answer of transcription.url is no JSON object with text"), err)
	}
	return *result.Text, nil
}

func (t *Transcriber) buildRequest(ctx context.Context, audio []byte, format string) (*http.Request, error) {
	var body bytes.Buffer
	form := multipart.NewWriter(&body)
	// A write to a buffer does not fail.
	_ = form.WriteField("model", cmp.Or(t.settings.Model, defaultModel))
	_ = form.WriteField("response_format", "json")
	if t.settings.Language != "" {
		_ = form.WriteField("language", t.settings.Language)
	}
	file, _ := form.CreatePart(textproto.MIMEHeader{"Content-Disposition": {multipart.FileContentDisposition("file", "speech."+format)}, "Content-Type": {"audio/" + format}})
	_, _ = file.Write(audio)
	_ = form.Close()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, t.settings.URL, &body)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", form.FormDataContentType())
	if t.apiKey != "" {
		request.Header.Set("Authorization", "Bearer "+t.apiKey)
	}
	return request, nil
}
