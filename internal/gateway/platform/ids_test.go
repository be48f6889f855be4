package platform

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/auth"
)

func TestAnyIDAndNameGiveValidClaims(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		text := rapid.StringN(0, 200, -1).Draw(t, "text") + string(rapid.SliceOf(rapid.Byte()).Draw(t, "bytes"))
		restored, isEscaped := UnescapeID(EscapeID(text))
		require.True(t, isEscaped)
		require.Equal(t, text, restored)
		require.NotContains(t, EscapeID(text), ":")
		claims := auth.Claims{ParticipantID: MapID("school-1.", text), MeetingID: "art", Role: signaling.RoleStudent, Name: NormalizeText(text, auth.MaxNameBytes)}
		require.NoError(t, claims.Validate())
	})
}
