package platform

import (
	"crypto/sha256"
	"fmt"
	"net/url"
	"strings"

	"github.com/galewood-learning/galemeet/internal/auth"
)

// idReplacer turns the result of url.QueryEscape into characters that auth.ValidateID accepts.
var idReplacer = strings.NewReplacer("%40", "@", "%", "=", "~", "=7E")

// EscapeID returns a platform's ID in percent-encoding, with = for %. The result has no colon, which marks other kinds of ID.
func EscapeID(externalID string) string { return idReplacer.Replace(url.QueryEscape(externalID)) }

// UnescapeID is the inverse of EscapeID. It reports false if escapedID is no result of that.
func UnescapeID(escapedID string) (string, bool) {
	externalID, err := url.QueryUnescape(strings.ReplaceAll(escapedID, "=", "%"))
	return externalID, err == nil && EscapeID(externalID) == escapedID
}

// MapID returns prefix and EscapeID, or prefix and a hash if that exceeds auth.MaxIDBytes.
func MapID(prefix, externalID string) string {
	if id := prefix + EscapeID(externalID); len(id) <= auth.MaxIDBytes {
		return id
	}
	return fmt.Sprintf("%ssha256:%x", prefix, sha256.Sum256([]byte(externalID)))
}
