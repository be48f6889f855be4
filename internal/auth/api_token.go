package auth

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"
)

// Scope is a group of operations of the HTTP API.
type Scope string

// The scopes.
const (
	// ScopeRead permits every operation that changes nothing.
	ScopeRead Scope = "read"
	// ScopeMeetings permits every operation on meetings: tokens, schedules, moderation and reads.
	ScopeMeetings Scope = "meetings"
	// ScopeFleet permits every operation on the cluster itself, such as a drain.
	ScopeFleet Scope = "fleet"
)

const tokenIDBytes = 8

var tokenIDPattern = regexp.MustCompile(fmt.Sprintf(`^[0-9a-f]{%d}$`, 2*tokenIDBytes))

// Caller is the content of an API token.
type Caller struct {
	// ID is what audit records name.
	ID string
	// Scopes defaults to ScopeRead.
	Scopes []Scope
	// MeetingIDPrefix, if set, restricts the caller to the meetings for which MatchesMeetingPrefix holds.
	MeetingIDPrefix string
	// TokenID and IssuedAt are set by VerifyAPIToken. IssuedAt is zero for a token of the first version.
	TokenID  string
	IssuedAt time.Time
}

// HasScope reports whether the token has scope.
func (c *Caller) HasScope(scope Scope) bool {
	return slices.Contains(c.Scopes, scope) || (len(c.Scopes) == 0 && scope == ScopeRead)
}

func (c *Caller) validate() error {
	for _, scope := range c.Scopes {
		if scope != ScopeRead && scope != ScopeMeetings && scope != ScopeFleet {
			return fmt.Errorf("scope is %.40q; expected read, meetings or fleet", scope)
		}
	}
	if c.MeetingIDPrefix != "" {
		if c.HasScope(ScopeFleet) {
			return errors.New("the scope fleet concerns all meetings, so it cannot have a meeting ID prefix")
		}
		if err := ValidateID("meeting ID prefix", c.MeetingIDPrefix); err != nil {
			return err
		}
	}
	return ValidateID("caller ID", c.ID)
}

// IssueAPIToken returns a signed bearer token for the HTTP API.
func (k *Keyring) IssueAPIToken(caller Caller, expiresAt time.Time) (string, error) {
	if err := caller.validate(); err != nil {
		return "", err
	}
	content := &payload{Scopes: caller.Scopes, MeetingIDPrefix: caller.MeetingIDPrefix}
	// Without it, two tokens of the same second would be equal, and could only be revoked together.
	content.ID = rand.Text()[:12]
	content.IssuedAt = jwt.NewNumericDate(time.Now())
	return k.signPayload(apiAudience, caller.ID, expiresAt, content)
}

// VerifyAPIToken returns the caller of a bearer token for the HTTP API. It does not know of revocations.
func (k *Keyring) VerifyAPIToken(token string, now time.Time) (Caller, error) {
	content, err := k.parsePayload(token, apiAudience, now)
	if err != nil {
		return Caller{}, err
	}
	if !now.Before(content.ExpiresAt.Time) {
		return Caller{}, ErrExpired
	}
	caller := Caller{ID: content.Subject, Scopes: content.Scopes, MeetingIDPrefix: content.MeetingIDPrefix, TokenID: GetTokenID(token)}
	if content.IssuedAt != nil {
		caller.IssuedAt = content.IssuedAt.Time
	}
	return caller, caller.validate()
}

// GetTokenID returns the public name of a token. It covers only the signed part,
// because one signature has several encodings that all verify.
func GetTokenID(token string) string {
	digest := sha256.Sum256([]byte(token[:strings.LastIndexByte(token, '.')+1]))
	return hex.EncodeToString(digest[:tokenIDBytes])
}

// ParseAPITokenID returns the ID of text, which is an API token or already an ID.
// It calls loadKeyring only for a token, whose signature shows a typing error.
func ParseAPITokenID(text string, loadKeyring func() (*Keyring, error)) (string, error) {
	// A token that was copied from wrapped text has line breaks, which base64 decoding ignores and GetTokenID does not.
	text = strings.Join(strings.Fields(text), "")
	if tokenID := strings.ToLower(text); tokenIDPattern.MatchString(tokenID) {
		return tokenID, nil
	}
	content := &payload{}
	if _, _, err := jwt.NewParser().ParseUnverified(text, content); err != nil {
		return "", fmt.Errorf("expected an API token, or its ID of %d hexadecimal digits", 2*tokenIDBytes)
	}
	if !slices.Contains(content.Audience, apiAudience) {
		return "", errors.New("only an API token can be revoked; ban the participant of a meeting token")
	}
	keyring, err := loadKeyring()
	if err == nil {
		_, err = keyring.parsePayload(text, apiAudience, time.Now())
	}
	if err != nil {
		return "", fmt.Errorf("cannot verify the API token (if it is an exact copy, pass its ID %s): %w", GetTokenID(text), err)
	}
	return GetTokenID(text), nil
}
