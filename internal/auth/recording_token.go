package auth

import (
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
)

const (
	recorderAudience = "galemeet-recorder"
	playbackAudience = "galemeet-playback"
)

// IssueRecorderToken returns a token that VerifyToken accepts with signaling.RoleRecorder.
func (k *Keyring) IssueRecorderToken(meetingID string, lessonID int64, expiresAt time.Time) (string, error) {
	return k.signPayload(recorderAudience, string(signaling.RoleRecorder), expiresAt, &payload{MeetingID: meetingID, LessonID: lessonID, Role: signaling.RoleViewer})
}

// IssuePlaybackToken returns a token that permits only the playback of one recording. See Claims.IssuerTokenID.
func (k *Keyring) IssuePlaybackToken(recordingID, meetingID, issuerTokenID string, expiresAt time.Time) (string, error) {
	return k.signPayload(playbackAudience, recordingID, expiresAt, &payload{MeetingID: meetingID, IssuerTokenID: issuerTokenID})
}

// VerifyPlaybackToken returns the recording that a token names, and the claims that a revocation can match.
func (k *Keyring) VerifyPlaybackToken(token string, now time.Time) (recordingID string, _ *Claims, _ error) {
	content, err := k.parsePayload(token, now, playbackAudience)
	if err != nil {
		return "", nil, err
	}
	if !now.Before(content.ExpiresAt.Time) {
		return "", nil, ErrExpired
	}
	claims := &Claims{TokenID: GetTokenID(token), MeetingID: content.MeetingID, IssuerTokenID: content.IssuerTokenID}
	if content.IssuedAt != nil {
		claims.IssuedAt = content.IssuedAt.Time
	}
	return content.Subject, claims, nil
}
