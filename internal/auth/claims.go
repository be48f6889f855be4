// Package auth issues and verifies the JSON Web Tokens that admit one participant to one
// meeting, and those that authorize calls of the HTTP API.
package auth

import (
	"fmt"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/galewood-learning/galemeet/api/signaling"
)

const (
	// MaxIDBytes limits participant IDs, meeting IDs and zone names.
	MaxIDBytes = 128
	// MaxNameBytes limits display names, which every member of a meeting receives.
	MaxNameBytes = 128
)

// Claims is the content of a meeting token.
type Claims struct {
	// TokenID and IssuedAt are set by VerifyToken. IssuedAt is zero without an iat claim.
	TokenID  string
	IssuedAt time.Time

	ParticipantID string
	MeetingID     string
	Role          signaling.Role
	// Name is the display name. It may be empty.
	Name      string
	ExpiresAt time.Time
	// NotBefore, if set, is the time from which the token is accepted. VerifyToken does not return it.
	NotBefore time.Time
	// DeclaredSize is the expected member count of the meeting, or zero.
	DeclaredSize uint32
	// PinnedZone, if set, is the only zone in which the meeting may start.
	PinnedZone string
	// Lobby makes a student or viewer wait until a teacher is present.
	Lobby bool
	// SkipsLobby exempts the participant from the lesson's setting Lobby, unless a teacher has removed the participant.
	SkipsLobby bool
	// LessonID, if not zero, is the only lesson of the meeting to which the token admits.
	LessonID int64
	// IssuerTokenID, if set, is the ID of the API token whose revocation also revokes this token.
	IssuerTokenID string
	// RequiresUnregisteredSchool revokes the token once the ParseSchoolName of MeetingID is registered, which its issuer does not cover.
	RequiresUnregisteredSchool bool
}

// Validate returns an error that names the first invalid field.
func (c *Claims) Validate() error {
	if err := ValidateID("participant ID", c.ParticipantID); err != nil {
		return err
	}
	if err := ValidateID("meeting ID", c.MeetingID); err != nil {
		return err
	}
	switch c.Role {
	case signaling.RoleTeacher, signaling.RoleStudent, signaling.RoleViewer:
	default:
		return fmt.Errorf("role is %q; expected teacher, student or viewer", c.Role)
	}
	if len(c.Name) > MaxNameBytes || !utf8.ValidString(c.Name) || strings.ContainsFunc(c.Name, unicode.IsControl) {
		return fmt.Errorf("name must be UTF-8 of at most %d bytes without control characters", MaxNameBytes)
	}
	if c.DeclaredSize > signaling.MaxMeetingSize {
		return fmt.Errorf("declared size is %d; the limit is %d", c.DeclaredSize, signaling.MaxMeetingSize)
	}
	if c.LessonID < 0 {
		return fmt.Errorf("lesson ID is %d; expected a positive integer", c.LessonID)
	}
	if c.IssuerTokenID != "" && !tokenIDPattern.MatchString(c.IssuerTokenID) {
		return fmt.Errorf("issuer_token_id is %.40q; expected %d lowercase hexadecimal digits", c.IssuerTokenID, 2*tokenIDBytes)
	}
	if c.PinnedZone != "" {
		return ValidateID("pinned zone", c.PinnedZone)
	}
	return nil
}

// ValidateID checks that id is safe as one segment of a store key or URL path.
// fieldName names it in the error, which omits the value because it may be personal data.
func ValidateID(fieldName, id string) error {
	if id == "" || len(id) > MaxIDBytes {
		return fmt.Errorf("%s has %d bytes; expected 1 to %d", fieldName, len(id), MaxIDBytes)
	}
	for index := range len(id) {
		character := id[index]
		isLetter := 'a' <= character|0x20 && character|0x20 <= 'z'
		isDigit := '0' <= character && character <= '9'
		if !isLetter && !isDigit && (index == 0 || !isIDSeparator(character)) {
			return fmt.Errorf("%s has an invalid character at index %d; expected an ASCII letter or digit, or one of -_.:@+= after the first", fieldName, index)
		}
	}
	return nil
}
