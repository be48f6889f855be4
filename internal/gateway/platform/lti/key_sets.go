package lti

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/go-jose/go-jose/v4"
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
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(http.MaxBytesReader(nil, response.Body, maxKeySetBytes))
	if err != nil {
		return nil, err
	}
	response.Body = io.NopCloser(bytes.NewReader(selectValidKeys(content)))
	return response, nil
}

// base64Replacer converts Base64, in which some platforms publish RSA keys, to the Base64url of RFC 7518.
var base64Replacer = strings.NewReplacer("+", "-", "/", "_", "=", "")

// selectValidKeys returns a key set without its malformed keys, as RFC 7517 asks: go-oidc would refuse the whole set.
// Other content is unchanged, so that go-oidc's error shows it.
func selectValidKeys(content []byte) []byte {
	var published struct{ Keys []any }
	if json.Unmarshal(content, &published) != nil || len(published.Keys) == 0 {
		return content
	}
	var validKeys []json.RawMessage
	for _, key := range published.Keys {
		members, _ := key.(map[string]any)
		for _, name := range []string{"n", "e"} {
			if value, isText := members[name].(string); isText {
				members[name] = base64Replacer.Replace(value)
			}
		}
		// Decoded JSON can always be encoded.
		if encoded, _ := json.Marshal(members); new(jose.JSONWebKey).UnmarshalJSON(encoded) == nil {
			validKeys = append(validKeys, encoded)
		}
	}
	content, _ = json.Marshal(map[string]any{"keys": validKeys})
	return content
}
