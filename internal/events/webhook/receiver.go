package webhook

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
	"strconv"
	"time"

	"github.com/galewood-learning/galemeet/internal/textfile"
)

const (
	// SignatureHeader has "t=UNIX_SECONDS,v1=HEX", where HEX is the HMAC-SHA256 of UNIX_SECONDS, a period and the body.
	SignatureHeader = "Galemeet-Signature"

	minSecretBytes = 32
	// maxResponseBytes is read from a response, so that its connection can be used again.
	maxResponseBytes = 64 << 10
	// maxRetryAfter bounds the effect of a wrong Retry-After.
	maxRetryAfter = time.Hour
)

// receiver is the HTTP client of the configured URL.
type receiver struct {
	url, secretPath string
	client          *http.Client
}

func newReceiver(receiverURL, secretPath string) (*receiver, error) {
	// A redirect is a failure: the events go only to the configured address.
	client := &http.Client{CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	client.Transport = http.DefaultTransport.(*http.Transport).Clone()
	r := &receiver{url: receiverURL, secretPath: secretPath, client: client}
	_, err := r.readSecret()
	return r, err
}

// readSecret is called for each delivery, so that the secret can be replaced at run time.
func (r *receiver) readSecret() ([]byte, error) {
	content, err := textfile.Read(r.secretPath)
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
func (r *receiver) discardConnections() {
	r.client.CloseIdleConnections()
	r.client.Transport = r.client.Transport.(*http.Transport).Clone()
}

func (r *receiver) postBody(ctx context.Context, body []byte) error {
	secret, err := r.readSecret()
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, r.url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	unixSeconds, signature := time.Now().Unix(), hmac.New(sha256.New, secret)
	fmt.Fprintf(signature, "%d.%s", unixSeconds, body)
	request.Header.Set(SignatureHeader, fmt.Sprintf("t=%d,v1=%x", unixSeconds, signature.Sum(nil)))
	request.Header.Set("Content-Type", "application/json")
	response, err := r.client.Do(request)
	if err != nil {
		r.discardConnections()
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
		return &statusError{response.StatusCode, parseRetryAfter(response.Header)}
	}
	return nil
}

// statusError is a response other than 2xx.
type statusError struct {
	statusCode int
	// retryAfter is zero without a valid Retry-After.
	retryAfter time.Duration
}

func (e *statusError) Error() string {
	return fmt.Sprintf("the receiver answered with status %d", e.statusCode)
}

// isThrottling reports whether the receiver asks for fewer requests, and not for other ones.
func (e *statusError) isThrottling() bool {
	return e.statusCode == http.StatusTooManyRequests || e.retryAfter > 0 && !e.mayConcernBody()
}

// mayConcernBody reports whether the size or content of the body may be the cause. A firewall answers 403, and an unhandled exception 500.
func (e *statusError) mayConcernBody() bool {
	switch e.statusCode {
	case http.StatusUnauthorized, http.StatusProxyAuthRequired, http.StatusRequestTimeout, http.StatusTooManyRequests:
		return false
	}
	return e.statusCode >= http.StatusBadRequest && e.statusCode <= http.StatusInternalServerError
}

// parseRetryAfter reads seconds or a date (RFC 9110, section 10.2.3). A date is on the receiver's clock.
func parseRetryAfter(header http.Header) time.Duration {
	value := header.Get("Retry-After")
	if seconds, err := strconv.ParseUint(value, 10, 32); err == nil {
		return min(time.Duration(seconds)*time.Second, maxRetryAfter)
	}
	retryTime, _ := http.ParseTime(value) // The zero time is in the past.
	responseTime, err := http.ParseTime(header.Get("Date"))
	if err != nil {
		responseTime = time.Now()
	}
	return min(max(retryTime.Sub(responseTime), 0), maxRetryAfter)
}
