package auth

import (
	"errors"
	"fmt"
	"slices"
	"time"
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

// Caller is the content of an API token.
type Caller struct {
	// ID is what audit records name.
	ID string
	// Scopes defaults to ScopeRead.
	Scopes []Scope
	// MeetingIDPrefix, if set, restricts the caller to the meetings for which MatchesMeetingPrefix holds, except those of nested schools: see ListNestedNamePrefixes.
	MeetingIDPrefix string
	// TokenID and IssuedAt are set by VerifyAPIToken. IssuedAt is zero without an iat claim.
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
	return k.signPayload(apiAudience, caller.ID, expiresAt, content)
}

// VerifyAPIToken returns the caller of a bearer token for the HTTP API. It does not know of revocations.
func (k *Keyring) VerifyAPIToken(token string, now time.Time) (Caller, error) {
	content, err := k.parsePayload(token, now, apiAudience, format2APIAudience)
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
