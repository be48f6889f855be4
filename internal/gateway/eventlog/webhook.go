package eventlog

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"time"
)

const (
	// SignatureHeader has "t=UNIX_SECONDS,v1=HEX", where HEX is the HMAC-SHA256 of UNIX_SECONDS, a period and the body.
	SignatureHeader = "Galemeet-Signature"

	minSecretBytes = 32
	// maxResponseBytes is read from a response, so that its connection can be used again.
	maxResponseBytes = 64 << 10
)

type webhook struct {
	url, secretPath string
	client          *http.Client
}

func newWebhook(receiverURL, secretPath string) (*webhook, error) {
	// A redirect is a failure: the events go only to the configured address.
	client := &http.Client{CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	client.Transport = http.DefaultTransport.(*http.Transport).Clone()
	w := &webhook{url: receiverURL, secretPath: secretPath, client: client}
	_, err := w.readSecret()
	return w, err
}

// readSecret is called for each delivery, so that the secret can be replaced at run time.
func (w *webhook) readSecret() ([]byte, error) {
	content, err := os.ReadFile(w.secretPath)
	if err != nil {
		return nil, fmt.Errorf("read gateway.webhook_secret_file: %w", err)
	}
	secret := bytes.TrimSpace(content)
	if len(secret) < minSecretBytes {
		return nil, fmt.Errorf("gateway.webhook_secret_file has %d bytes; expected at least %d", len(secret), minSecretBytes)
	}
	return secret, nil
}

// discardConnections makes the next request open a connection. HTTP/2 keeps one whose request
// has timed out, although a firewall may be dropping all its packets.
func (w *webhook) discardConnections() {
	w.client.CloseIdleConnections()
	w.client.Transport = w.client.Transport.(*http.Transport).Clone()
}

func (w *webhook) postBody(ctx context.Context, body []byte) error {
	secret, err := w.readSecret()
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, w.url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	unixSeconds, signature := time.Now().Unix(), hmac.New(sha256.New, secret)
	fmt.Fprintf(signature, "%d.%s", unixSeconds, body)
	request.Header.Set(SignatureHeader, fmt.Sprintf("t=%d,v1=%x", unixSeconds, signature.Sum(nil)))
	request.Header.Set("Content-Type", "application/json")
	response, err := w.client.Do(request)
	if err != nil {
		w.discardConnections()
	}
	if failure := new(url.Error); errors.As(err, &failure) {
		// The URL may hold a credential, and the error is logged.
		return failure.Err
	} else if err != nil {
		return err
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, maxResponseBytes)
	if response.StatusCode/100 != 2 {
		return fmt.Errorf("the receiver answered with status %d", response.StatusCode)
	}
	return nil
}
