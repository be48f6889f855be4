package lti

import (
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/time/rate"
)

const (
	// keySetLifetime bounds the use of a key that a platform has withdrawn. go-oidc fetches keys only after a failed verification.
	keySetLifetime = 10 * time.Minute
	// minFetchInterval keeps invalid signatures from causing one request to the platform each.
	minFetchInterval = time.Second
	fetchTimeout     = 20 * time.Second
	maxKeySetBytes   = 1 << 20
)

// keySetCache has the platforms' public keys. It is safe for concurrent use.
type keySetCache struct {
	mutex        sync.Mutex
	entriesByURL map[string]keySetEntry
}

type keySetEntry struct {
	keySet     oidc.KeySet
	expiryTime time.Time
}

func (c *keySetCache) getKeySet(keySetURL string, now time.Time) oidc.KeySet {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.entriesByURL == nil {
		c.entriesByURL = map[string]keySetEntry{}
	}
	if now.After(c.entriesByURL[keySetURL].expiryTime) {
		client := &http.Client{
			Transport: limitedTransport{rate.NewLimiter(rate.Every(minFetchInterval), 1)}, Timeout: fetchTimeout,
			// Only the operator chooses the addresses to which a gateway connects.
			CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		}
		c.entriesByURL[keySetURL] = keySetEntry{oidc.NewRemoteKeySet(oidc.ClientContext(context.Background(), client), keySetURL), now.Add(keySetLifetime)}
	}
	return c.entriesByURL[keySetURL].keySet
}

// limitedTransport bounds the rate of requests and the size of responses. All launches that need keys share one request.
type limitedTransport struct{ limiter *rate.Limiter }

func (t limitedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if err := t.limiter.Wait(request.Context()); err != nil {
		return nil, err
	}
	response, err := http.DefaultTransport.RoundTrip(request)
	if err == nil {
		response.Body = http.MaxBytesReader(nil, response.Body, maxKeySetBytes)
	}
	return response, err
}
