package auth

import (
	"errors"
	"fmt"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/galewood-learning/galemeet/api/signaling"
)

const (
	// meetingAudience and apiAudience keep a token of one kind from being accepted as the other.
	meetingAudience = "galemeet"
	apiAudience     = "galemeet-api"
	// maxTokenBytes is several times the size of a token with the longest valid claims.
	maxTokenBytes = 4096
)

// The errors for a correctly signed token that is used outside its time.
var (
	ErrExpired     = errors.New("token has expired")
	ErrNotYetValid = errors.New("token is not valid yet")
)

type payload struct {
	jwt.RegisteredClaims
	MeetingID    string         `json:"meeting,omitempty"`
	Role         signaling.Role `json:"role,omitempty"`
	Name         string         `json:"name,omitempty"`
	DeclaredSize uint32         `json:"size,omitempty"`
	PinnedZone   string         `json:"zone,omitempty"`
	Lobby        bool           `json:"lobby,omitempty"`
	LessonID     int64          `json:"lesson,omitempty"`
	// The remaining claims belong to API tokens.
	Scopes          []Scope `json:"scopes,omitempty"`
	MeetingIDPrefix string  `json:"meeting_prefix,omitempty"`
}

// IssueToken returns a signed meeting token.
func (k *Keyring) IssueToken(claims Claims) (string, error) {
	if err := claims.Validate(); err != nil {
		return "", err
	}
	content := &payload{
		MeetingID:    claims.MeetingID,
		Role:         claims.Role,
		Name:         claims.Name,
		DeclaredSize: claims.DeclaredSize,
		PinnedZone:   claims.PinnedZone,
		Lobby:        claims.Lobby,
		LessonID:     claims.LessonID,
	}
	if !claims.NotBefore.IsZero() {
		content.NotBefore = jwt.NewNumericDate(claims.NotBefore)
	}
	return k.signPayload(meetingAudience, claims.ParticipantID, claims.ExpiresAt, content)
}

// VerifyToken returns the claims of a meeting token. With ErrExpired it returns the
// claims as well, because an expired token may still resume a session that it started.
func (k *Keyring) VerifyToken(token string, now time.Time) (Claims, error) {
	content, err := k.parsePayload(token, meetingAudience, now)
	if err != nil {
		return Claims{}, err
	}
	claims := Claims{
		ParticipantID: content.Subject,
		MeetingID:     content.MeetingID,
		Role:          content.Role,
		Name:          content.Name,
		ExpiresAt:     content.ExpiresAt.Time,
		DeclaredSize:  content.DeclaredSize,
		PinnedZone:    content.PinnedZone,
		Lobby:         content.Lobby,
		LessonID:      content.LessonID,
	}
	if err := claims.Validate(); err != nil {
		return Claims{}, err
	}
	if !now.Before(claims.ExpiresAt) {
		return claims, ErrExpired
	}
	return claims, nil
}

func (k *Keyring) signPayload(audience, subject string, expiresAt time.Time, content *payload) (string, error) {
	if expiresAt.IsZero() {
		return "", errors.New("token has no expiry time")
	}
	content.Subject, content.Audience, content.ExpiresAt = subject, jwt.ClaimStrings{audience}, jwt.NewNumericDate(expiresAt)
	keys := k.getKeys(time.Now())
	token := jwt.NewWithClaims(jwt.SigningMethodHS256, content)
	token.Header["kid"] = keys.signingKeyID
	return token.SignedString(keys.keysByID[keys.signingKeyID])
}

// parsePayload checks everything except that the expiry time is in the future.
func (k *Keyring) parsePayload(token, audience string, now time.Time) (*payload, error) {
	if len(token) > maxTokenBytes {
		return nil, fmt.Errorf("token has %d bytes; the limit is %d", len(token), maxTokenBytes)
	}
	content := &payload{}
	findKey := func(parsed *jwt.Token) (any, error) {
		keyID, _ := parsed.Header["kid"].(string)
		if key := k.getKeys(now).keysByID[keyID]; key != nil {
			return key, nil
		}
		return nil, errors.New("the kid header names no current key")
	}
	_, err := jwt.ParseWithClaims(token, content, findKey, jwt.WithValidMethods([]string{jwt.SigningMethodHS256.Alg()}), jwt.WithoutClaimsValidation())
	switch {
	case err != nil:
		return nil, err
	case len(content.Audience) != 1 || content.Audience[0] != audience:
		return nil, fmt.Errorf("token has another aud claim than %q", audience)
	case content.ExpiresAt == nil:
		return nil, errors.New("token has no exp claim")
	case content.NotBefore != nil && now.Before(content.NotBefore.Time):
		return nil, fmt.Errorf("%w: its nbf claim is %s", ErrNotYetValid, content.NotBefore.UTC().Format(time.RFC3339))
	}
	return content, nil
}
