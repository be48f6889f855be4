package auth

import (
	"encoding/base64"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"

	"github.com/galewood-learning/galemeet/internal/pki"
)

var (
	oldKeyLine = "old " + strings.Repeat("01", pki.MinTokenKeyBytes) + "\n"
	newKeyLine = "new " + strings.Repeat("02", pki.MinTokenKeyBytes) + "\n"
)

func createKeyring(t testing.TB, content string) *Keyring {
	path := filepath.Join(t.TempDir(), "token.keys")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	keyring, err := LoadKeyring(path)
	require.NoError(t, err)
	return keyring
}

func makeClaims() Claims {
	return Claims{
		ParticipantID: "student@example.org", MeetingID: "math-7b", Role: signaling.RoleStudent, Name: "Zoë",
		ExpiresAt: time.Unix(time.Now().Unix()+3600, 0), DeclaredSize: 30, PinnedZone: "north", Lobby: true, LessonID: 1914566400000,
	}
}

func issueToken(t testing.TB, keyring *Keyring) string {
	token, err := keyring.IssueToken(makeClaims())
	require.NoError(t, err)
	return token
}

func TestVerifyReturnsIssuedClaimsUntilExpiry(t *testing.T) {
	keyring, expected := createKeyring(t, oldKeyLine), makeClaims()
	token, err := keyring.IssueToken(expected)
	require.NoError(t, err)
	claims, err := keyring.VerifyToken(token, time.Now())
	require.NoError(t, err)
	require.WithinDuration(t, time.Now(), claims.IssuedAt, time.Minute)
	expected.TokenID, expected.IssuedAt = GetTokenID(token), claims.IssuedAt
	require.Equal(t, expected, claims)
	_, err = keyring.VerifyToken(token, expected.ExpiresAt)
	require.ErrorIs(t, err, ErrExpired)
}

func TestRejectTokenWithWrongSignatureOrAudience(t *testing.T) {
	keyring := createKeyring(t, oldKeyLine)
	unsigned := jwt.NewWithClaims(jwt.SigningMethodNone, jwt.MapClaims{"sub": "a", "meeting": "m", "role": "teacher", "aud": meetingAudience, "exp": 1 << 40})
	unsigned.Header["kid"] = "old"
	unsignedToken, err := unsigned.SignedString(jwt.UnsafeAllowNoneSignatureType)
	require.NoError(t, err)
	apiToken, err := keyring.IssueAPIToken(Caller{ID: "portal"}, time.Now().Add(time.Hour))
	require.NoError(t, err)
	for expectedMessage, token := range map[string]string{
		"signature is invalid": issueToken(t, createKeyring(t, "old "+strings.Repeat("03", pki.MinTokenKeyBytes))),
		"names no current key": issueToken(t, createKeyring(t, newKeyLine)),
		"none is invalid":      unsignedToken,
		"aud claim":            apiToken,
		"the limit is":         strings.Repeat("a", maxTokenBytes+1),
	} {
		_, err := keyring.VerifyToken(token, time.Now())
		require.ErrorContains(t, err, expectedMessage)
	}
	_, err = keyring.VerifyAPIToken(issueToken(t, keyring), time.Now())
	require.ErrorContains(t, err, "aud claim")
}

func TestRotateKeysWithoutRestart(t *testing.T) {
	keyring, now := createKeyring(t, oldKeyLine), time.Now()
	oldToken, newToken := issueToken(t, keyring), issueToken(t, createKeyring(t, newKeyLine))
	for _, step := range []struct {
		content                string
		isOldValid, isNewValid bool
	}{{newKeyLine + oldKeyLine, true, true}, {"truncated", true, true}, {newKeyLine, false, true}} {
		require.NoError(t, os.WriteFile(keyring.path, []byte(step.content), 0o600))
		now = now.Add(time.Minute)
		_, oldErr := keyring.VerifyToken(oldToken, now)
		_, newErr := keyring.VerifyToken(newToken, now)
		require.Equal(t, []bool{step.isOldValid, step.isNewValid}, []bool{oldErr == nil, newErr == nil}, step.content)
	}
}

func TestRefuseToIssueInvalidClaims(t *testing.T) {
	keyring := createKeyring(t, oldKeyLine)
	for expectedMessage, invalidate := range map[string]func(*Claims){
		"participant ID": func(c *Claims) { c.ParticipantID = "" },
		"meeting ID":     func(c *Claims) { c.MeetingID = "a/b" },
		"role":           func(c *Claims) { c.Role = "principal" },
		"name":           func(c *Claims) { c.Name = "a\nb" },
		"declared size":  func(c *Claims) { c.DeclaredSize = signaling.MaxMeetingSize + 1 },
		"expiry":         func(c *Claims) { c.ExpiresAt = time.Time{} },
	} {
		claims := makeClaims()
		invalidate(&claims)
		_, err := keyring.IssueToken(claims)
		require.ErrorContains(t, err, expectedMessage)
	}
}

func FuzzParseKeySet(f *testing.F) {
	f.Add("# comment\n" + newKeyLine + oldKeyLine)
	f.Fuzz(func(t *testing.T, content string) {
		if keys, err := parseKeySet(content); err == nil {
			require.GreaterOrEqual(t, len(keys.keysByID[keys.signingKeyID]), pki.MinTokenKeyBytes)
		}
	})
}

func FuzzVerifyToken(f *testing.F) {
	keyring := createKeyring(f, oldKeyLine)
	f.Add(issueToken(f, keyring))
	f.Fuzz(func(t *testing.T, token string) {
		if claims, err := keyring.VerifyToken(token, time.Now()); err == nil {
			require.Equal(t, makeClaims().MeetingID, claims.MeetingID)
		}
	})
}

// signClaims signs the JSON text encodedClaims without re-encoding it.
func signClaims(t *testing.T, keyring *Keyring, encodedClaims string) string {
	encode := base64.RawURLEncoding.EncodeToString
	signedPart := encode([]byte(`{"alg":"HS256","kid":"old"}`)) + "." + encode([]byte(encodedClaims))
	signature, err := jwt.SigningMethodHS256.Sign(signedPart, keyring.getKeys(time.Now()).keysByID["old"])
	require.NoError(t, err)
	return signedPart + "." + encode(signature)
}

func TestRejectPortalTokenWithInvalidUnicode(t *testing.T) {
	keyring := createKeyring(t, oldKeyLine)
	for name, expectedName := range map[string]string{"M\xfcller": "", `A \ud83d`: "", `M\u00fcller \ud83d\ude00`: "Müller 😀"} {
		claims, err := keyring.VerifyToken(signClaims(t, keyring, `{"aud":"galemeet","sub":"p","meeting":"m","role":"student","exp":9e9,"name":"`+name+`"}`), time.Now())
		require.Equal(t, expectedName, claims.Name)
		require.Equal(t, expectedName == "", err != nil)
	}
}

func TestAcceptButNeverIssueFormat2APIAudience(t *testing.T) {
	keyring := createKeyring(t, oldKeyLine)
	_, err := keyring.VerifyAPIToken(signClaims(t, keyring, `{"aud":"galemeet-api","sub":"portal","exp":9e9}`), time.Now())
	require.NoError(t, err)
	token, err := keyring.IssueAPIToken(Caller{ID: "dashboard"}, time.Now().Add(time.Hour))
	require.NoError(t, err)
	_, err = keyring.parsePayload(token, time.Now(), "galemeet-api")
	require.ErrorContains(t, err, "aud claim")
}
