package auth

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"regexp"
	"strings"
	"time"
)

const tokenIDBytes = 8

var (
	tokenIDPattern = regexp.MustCompile(fmt.Sprintf(`^[0-9a-f]{%d}$`, 2*tokenIDBytes))
	// tokenPattern captures a token, alone or in a link.
	tokenPattern = regexp.MustCompile(`(?:^|token=)([\w-]+\.[\w-]+\.[\w-]+)(?:&|$)`)
)

// TokenReference names a token of either kind. MeetingID and ParticipantID are known only from a meeting token itself.
type TokenReference struct {
	ID, MeetingID, ParticipantID string
	// IsVerified is true if ID was computed from a token with a valid signature. Tokens are not stored, so a bare ID may name none.
	IsVerified bool
}

// GetTokenID returns the public name of a token. It covers only the signed part,
// because one signature has several encodings that all verify.
func GetTokenID(token string) string {
	digest := sha256.Sum256([]byte(token[:strings.LastIndexByte(token, '.')+1]))
	return hex.EncodeToString(digest[:tokenIDBytes])
}

// ParseTokenReference parses text, which is a token, a link with a token, or a token's ID.
// It calls loadKeyring only for a token, whose signature shows a typing error.
func ParseTokenReference(text string, loadKeyring func() (*Keyring, error)) (TokenReference, error) {
	// A token that was copied from wrapped text has line breaks, which base64 decoding ignores and GetTokenID does not.
	text = strings.Join(strings.Fields(text), "")
	if tokenID := strings.ToLower(text); tokenIDPattern.MatchString(tokenID) {
		return TokenReference{ID: tokenID}, nil
	}
	match := tokenPattern.FindStringSubmatch(text)
	if match == nil {
		return TokenReference{}, fmt.Errorf("expected a token, its link, or its ID of %d hexadecimal digits", 2*tokenIDBytes)
	}
	token := match[1]
	var content *payload
	keyring, err := loadKeyring()
	if err == nil {
		content, err = keyring.verifySignature(token, time.Now())
	}
	if err != nil {
		return TokenReference{}, fmt.Errorf("cannot verify the token (if it is an exact copy, pass its ID %s): %w", GetTokenID(token), err)
	}
	reference := TokenReference{ID: GetTokenID(token), MeetingID: content.MeetingID, IsVerified: true}
	if content.Role != "" {
		reference.ParticipantID = content.Subject
	}
	return reference, nil
}
