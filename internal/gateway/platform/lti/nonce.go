package lti

import (
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/gateway/platform"
)

// nonceLifetime covers one request to a platform that is overloaded at the start of an hour.
const nonceLifetime = 5 * time.Minute

// nonce is signed, so that only its use needs a write.
type nonce struct {
	// id is the hashCookieValue of the login's cookie.
	id                string
	expiryUnixSeconds int64
	// shardNumber is fixed at the login, so that the addition of a shard permits no second use.
	shardNumber int
}

func hashCookieValue(value string) string {
	digest := sha256.Sum256([]byte(value))
	return fmt.Sprintf("%.16x", digest[:])
}

func (n nonce) formatSigned(secret *clusterpb.SchoolSecret) string {
	content := fmt.Sprintf("%s.%d.%d", n.id, n.expiryUnixSeconds, n.shardNumber)
	// The school knows the shared secret, but not the private key.
	signer := hmac.New(sha256.New, secret.PrivateKey)
	signer.Write([]byte(content))
	return fmt.Sprintf("%s.%.16x", content, signer.Sum(nil))
}

// parseNonce accepts an unexpired result of formatSigned for one of secrets.
func parseNonce(text string, secrets []*clusterpb.SchoolSecret, now time.Time) (parsed nonce, _ error) {
	_, err := fmt.Sscan(strings.ReplaceAll(text, ".", " "), &parsed.id, &parsed.expiryUnixSeconds, &parsed.shardNumber)
	isSigner := func(secret *clusterpb.SchoolSecret) bool {
		return hmac.Equal([]byte(text), []byte(parsed.formatSigned(secret)))
	}
	if err != nil || !slices.ContainsFunc(secrets, isSigner) {
		return nonce{}, platform.NewForbiddenError("the nonce was not issued for this school")
	}
	if now.Unix() >= parsed.expiryUnixSeconds {
		return nonce{}, platform.NewForbiddenError("the login has expired after %v", nonceLifetime)
	}
	return parsed, nil
}
