package meeting

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/knownbug"
)

func TestAdmitAllIncludesListedStudentWhoReconnectsAfterIt(t *testing.T) {
	knownbug.ExpectFailure(t, "admit-all-omits-reconnecting-student", "the listed student is not admitted", func(t *testing.T) {
		runLobby(t, func(t *testing.T, c *fakeCluster, teacher, waiting *participant) {
			c.advance(lobbyInterval)
			lobby := teacher.findLast(func(message *signaling.ServerMessage) bool { return message.Lobby != nil }).Lobby
			waiting.upstream.Detach()
			teacher.request(signaling.ClientMessage{Moderate: &signaling.Moderate{Action: signaling.ActionAdmitAll}, LobbyVersion: lobby.Version})
			require.NotNil(t, waiting.sendJoin().Joined, "the listed student is not admitted")
		})
	})
}
