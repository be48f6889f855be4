package auth

import (
	"cmp"
	"crypto/rand"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/jsonunicode"
)

const (
	// meetingAudience and apiAudience keep a token of one kind from being accepted as the other.
	meetingAudience = "galemeet"
	// A binary that ignores scopes and revocations refuses apiAudience, even with a copy of the keys that it can read.
	apiAudience = "galemeet-api-3"
	// format2APIAudience is that of the API tokens that were issued before token key format 3.
	format2APIAudience = "galemeet-api"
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
	SkipsLobby   bool           `json:"skips_lobby,omitempty"`
	LessonID     int64          `json:"lesson,omitempty"`
	// IssuerTokenID is not the registered claim iss, to which portals may give any value.
	IssuerTokenID              string `json:"issuer_token_id,omitempty"`
	RequiresUnregisteredSchool bool   `json:"unregistered_school,omitempty"`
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
		MeetingID:     claims.MeetingID,
		Role:          claims.Role,
		Name:          claims.Name,
		DeclaredSize:  claims.DeclaredSize,
		PinnedZone:    claims.PinnedZone,
		Lobby:         claims.Lobby,
		SkipsLobby:    claims.SkipsLobby,
		LessonID:      claims.LessonID,
		IssuerTokenID: claims.IssuerTokenID,

		RequiresUnregisteredSchool: claims.RequiresUnregisteredSchool,
	}
	if !claims.NotBefore.IsZero() {
		content.NotBefore = jwt.NewNumericDate(claims.NotBefore)
	}
	return k.signPayload(meetingAudience, claims.ParticipantID, claims.ExpiresAt, content)
}

// VerifyToken returns the claims of a meeting token. With ErrExpired or ErrNotYetValid it returns
// the claims as well, because such a token may still resume a session that it started.
func (k *Keyring) VerifyToken(token string, now time.Time) (Claims, error) {
	content, parseErr := k.parsePayload(token, now, meetingAudience, recorderAudience)
	if parseErr != nil && !errors.Is(parseErr, ErrNotYetValid) {
		return Claims{}, parseErr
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
		SkipsLobby:    content.SkipsLobby,
		LessonID:      content.LessonID,
		IssuerTokenID: content.IssuerTokenID,

		RequiresUnregisteredSchool: content.RequiresUnregisteredSchool,
	}
	claims.TokenID = GetTokenID(token)
	if content.IssuedAt != nil {
		claims.IssuedAt = content.IssuedAt.Time
	}
	if err := claims.Validate(); err != nil {
		return Claims{}, err
	}
	if content.Audience[0] == recorderAudience {
		claims.ParticipantID, claims.Role = signaling.RecorderID, signaling.RoleRecorder
	}
	if parseErr == nil && !now.Before(claims.ExpiresAt) {
		return claims, ErrExpired
	}
	return claims, parseErr
}

func (k *Keyring) signPayload(audience, subject string, expiresAt time.Time, content *payload) (string, error) {
	if expiresAt.IsZero() {
		return "", errors.New("token has no expiry time")
	}
	content.Subject, content.Audience, content.ExpiresAt = subject, jwt.ClaimStrings{audience}, jwt.NewNumericDate(expiresAt)
	// Without a random ID, two tokens of the same second would be equal, and could only be revoked together.
	content.ID, content.IssuedAt = rand.Text()[:12], jwt.NewNumericDate(time.Now())
	keys := k.getKeys(time.Now())
	token := jwt.NewWithClaims(jwt.SigningMethodHS256, content)
	token.Header["kid"] = keys.signingKeyID
	return token.SignedString(keys.keysByID[keys.signingKeyID])
}

func (k *Keyring) findKey(parsed *jwt.Token, now time.Time) ([]byte, error) {
	keyID, _ := parsed.Header["kid"].(string)
	if key := k.getKeys(now).keysByID[keyID]; key != nil {
		return key, nil
	}
	return nil, errors.New("the kid header names no current key")
}

// verifySignature checks no claim.
func (k *Keyring) verifySignature(token string, now time.Time) (*payload, error) {
	if len(token) > maxTokenBytes {
		return nil, fmt.Errorf("token has %d bytes; the limit is %d", len(token), maxTokenBytes)
	}
	content := &payload{}
	findKey := func(parsed *jwt.Token) (any, error) { return k.findKey(parsed, now) }
	_, err := jwt.ParseWithClaims(token, content, findKey, jwt.WithValidMethods([]string{jwt.SigningMethodHS256.Alg()}), jwt.WithoutClaimsValidation())
	// Users read these messages, so they name the likely cause instead of the library's step that failed.
	switch {
	case errors.Is(err, jwt.ErrTokenMalformed) && !errors.As(err, new(*json.UnmarshalTypeError)) && !errors.Is(err, jwt.ErrInvalidType):
		err = errors.New("token is malformed; copy all of it")
	case errors.Is(err, jwt.ErrSignatureInvalid):
		err = errors.New("token signature is invalid: the token is incomplete or was changed")
	case errors.Is(err, jwt.ErrTokenUnverifiable):
		err = errors.New("token is from another cluster or its key was retired: the kid header names no current key")
	}
	return content, err
}

// validateUnicode checks the claims of a token whose signature is valid.
func validateUnicode(token string) error {
	encodedClaims, err := base64.RawURLEncoding.DecodeString(token[strings.IndexByte(token, '.')+1 : strings.LastIndexByte(token, '.')])
	if err = cmp.Or(err, jsonunicode.Validate(encodedClaims)); err != nil {
		return fmt.Errorf("token claims: %w", err)
	}
	return nil
}

// parsePayload checks everything except that the expiry time is in the future.
func (k *Keyring) parsePayload(token string, now time.Time, audiences ...string) (*payload, error) {
	content, err := k.verifySignature(token, now)
	if err == nil {
		err = validateUnicode(token)
	}
	switch {
	case err != nil:
		return nil, err
	case len(content.Audience) != 1 || !slices.Contains(audiences, content.Audience[0]):
		return nil, fmt.Errorf("token has another aud claim than %q; a meeting token and an API token cannot replace each other", audiences[0])
	case content.ExpiresAt == nil:
		return nil, errors.New("token has no exp claim")
	case content.NotBefore != nil && now.Before(content.NotBefore.Time):
		return content, fmt.Errorf("%w: its nbf claim is %s", ErrNotYetValid, content.NotBefore.UTC().Format(time.RFC3339))
	}
	return content, nil
}
