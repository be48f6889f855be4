package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/auth"
)

// To a gateway with a slow clock, a token that has just become valid looks like the second one here.
func TestTokenThatIsNotValidYetOnlyResumes(t *testing.T) {
	c := startLessonCluster(t)
	student := c.newProtocolClient(t, "student", signaling.RoleStudent)
	require.Nil(t, student.sendJoin(0).Error)
	keyring, err := auth.LoadClusterKeyring(c.SecretsDirectory)
	require.NoError(t, err)
	student.join.Token, err = keyring.IssueToken(auth.Claims{
		MeetingID: "room", ParticipantID: "student", Role: signaling.RoleStudent, NotBefore: time.Now().Add(time.Hour), ExpiresAt: time.Now().Add(2 * time.Hour),
	})
	require.NoError(t, err)
	student.join.Resume = true
	require.Nil(t, student.sendJoin(1).Error)

	student.join.SessionID, student.join.Resume = "other", false
	require.Equal(t, signaling.CodeTokenNotYetValid, student.sendJoin(1).Error.Code)
	student.join.Resume = true
	require.NotNil(t, student.sendJoin(1).Error)
}
