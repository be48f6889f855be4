package admin

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/auth"
)

func newTeacherSession() Attendance {
	joinTime := time.Date(2030, 9, 2, 8, 0, 0, 0, time.UTC)
	return Attendance{ParticipantID: "t", Role: signaling.RoleTeacher, JoinedAt: joinTime, LeftAt: joinTime.Add(45 * time.Minute), EndReason: "meeting_ended"}
}

func TestTeacherAccessOutlivesTokenAndEndsAfterTimeout(t *testing.T) {
	session := newTeacherSession()
	claims := auth.Claims{ParticipantID: "t", ExpiresAt: session.JoinedAt.Add(time.Minute)}
	require.True(t, isRecentTeacher(&claims, []Attendance{session}, session.LeftAt.Add(time.Minute)))
	require.False(t, isRecentTeacher(&claims, []Attendance{session}, session.LeftAt.Add(teacherAccessTimeout)))
	banned := session
	banned.EndReason = "banned"
	require.False(t, isRecentTeacher(&claims, []Attendance{session, banned}, session.LeftAt))
	claims.ExpiresAt = session.JoinedAt.Add(-time.Hour)
	require.False(t, isRecentTeacher(&claims, []Attendance{session}, session.LeftAt))
}

func TestOverlapsGap(t *testing.T) {
	for period, expected := range map[string]bool{
		"2030-09-02T08:10:00Z/2030-09-02T08:20:00Z": true,
		"1970-01-01T00:00:00Z/2030-09-02T08:01:00Z": true,
		"2030-09-01T08:10:00Z/2030-09-01T08:20:00Z": false,
		"2030-09-02T09:00:00Z/2030-09-02T09:20:00Z": false,
	} {
		require.Equal(t, expected, overlapsGap([]Attendance{newTeacherSession()}, "history_gap:"+period), period)
	}
}
