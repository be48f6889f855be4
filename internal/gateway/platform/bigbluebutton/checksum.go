package bigbluebutton

import (
	"crypto/hmac"
	"crypto/sha1"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/gateway/admin"
	"github.com/galewood-learning/galemeet/internal/gateway/platform"
)

const maxFormBytes = 64 << 10

// hashesByDigitCount includes SHA-1, because Canvas signs with nothing else.
var hashesByDigitCount = map[int]func() hash.Hash{2 * sha1.Size: sha1.New, 2 * sha256.Size: sha256.New, 2 * sha512.Size384: sha512.New384, 2 * sha512.Size: sha512.New}

func computeChecksum(digest hash.Hash, callName, query string, secret *clusterpb.SchoolSecret) string {
	digest.Write([]byte(callName + query + secret.SharedSecret))
	return hex.EncodeToString(digest.Sum(nil))
}

// authenticateRequest returns the parameters of request, and the valid secret of school that has signed them.
func authenticateRequest(school *admin.School, callName string, request *http.Request) (url.Values, *clusterpb.SchoolSecret, error) {
	query, readErr := readQuery(request)
	// BigBlueButton accepts a literal semicolon, which ParseQuery refuses.
	parameters, err := url.ParseQuery(strings.ReplaceAll(query, ";", "%3B"))
	if err = errors.Join(readErr, err); err != nil {
		return nil, nil, admin.RejectInput(fmt.Errorf("parameters: %w", err))
	}
	checksum := strings.ToLower(parameters.Get("checksum"))
	parameters.Del("checksum")
	newHash := hashesByDigitCount[len(checksum)]
	if newHash == nil {
		return nil, nil, platform.NewForbiddenError("checksum has %d characters; expected a hexadecimal SHA-1, SHA-256, SHA-384 or SHA-512", len(checksum))
	}
	signedQuery := strings.Join(slices.DeleteFunc(strings.Split(query, "&"), func(pair string) bool { return strings.HasPrefix(pair, "checksum=") }), "&")
	for _, secret := range school.ValidSecrets {
		isSignatureOf := func(query string) bool {
			return hmac.Equal([]byte(checksum), []byte(computeChecksum(newHash(), callName, query, secret)))
		}
		// JavaScript clients sign a literal apostrophe, which the browser then percent-encodes.
		if isSignatureOf(signedQuery) || isSignatureOf(strings.ReplaceAll(signedQuery, "%27", "'")) {
			return parameters, secret, nil
		}
	}
	return nil, nil, platform.NewForbiddenError("checksum matches no valid secret of school %q", school.Name)
}

// readQuery returns the encoded parameters, which are in the URL or in a posted form. An XML body has slides, and is ignored.
func readQuery(request *http.Request) (string, error) {
	if !strings.HasPrefix(request.Header.Get("Content-Type"), "application/x-www-form-urlencoded") {
		return request.URL.RawQuery, nil
	}
	body, err := io.ReadAll(http.MaxBytesReader(nil, request.Body, maxFormBytes))
	if len(body) > 0 && request.URL.RawQuery != "" {
		return "", errors.New("both the URL and the form have some; expected only one of them")
	}
	return request.URL.RawQuery + string(body), err
}
