package config

import (
	"errors"
	"fmt"
	"net/url"
)

// ErrTranscriptionDisabled refuses automatic captions in a cluster without a speech-to-text server.
var ErrTranscriptionDisabled = errors.New("the cluster file sets no transcription.url")

// Transcription selects the speech-to-text server of automatic captions. Without a URL, no audio leaves the cluster.
type Transcription struct {
	// URL is the whole address of the operation, such as https://speech.example/v1/audio/transcriptions.
	URL string `yaml:"url"`
	// Model is whisper-1 by default.
	Model string `yaml:"model,omitempty"`
	// Language is an ISO 639-1 code. Without it, the server detects each utterance's language.
	Language string `yaml:"language,omitempty"`
	// APIKeyFile holds a bearer token, if the server needs one.
	APIKeyFile string `yaml:"api_key_file,omitempty"`
}

func (t Transcription) validate() error {
	if t == (Transcription{}) {
		return nil
	}
	parsed, err := url.Parse(t.URL)
	if err != nil || parsed.Host == "" || len(parsed.Path) <= 1 || parsed.Scheme != "https" && (parsed.Scheme != "http" || !IsLoopbackHost(parsed.Hostname())) {
		return fmt.Errorf("transcription.url is %q; expected https://HOST/v1/audio/transcriptions, or http for a loopback host", t.URL)
	}
	return nil
}
