package roster_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
)

func TestSpotlightIsDurableAndLimited(t *testing.T) {
	w := startClass(t)
	w.addMembers(signaling.RoleStudent, "c")
	for _, participantID := range []string{"teacher", "a", "b", "viewer", "a"} {
		w.moderate(signaling.ActionSpotlight, participantID)
		require.True(t, w.getReplica().Members[participantID].Spotlighted)
	}
	w.requireCode(signaling.CodeInvalidRequest, w.makeModeration(signaling.ActionSpotlight, "c"))
	w.moderate(signaling.ActionUnspotlight, "teacher")
	require.False(t, w.getReplica().Members["teacher"].Spotlighted)
	w.requireCode(signaling.CodeInvalidRequest, w.makeModeration(signaling.ActionSpotlight, "absent"))
	w.moderateAsOperator(signaling.ActionSpotlight, "c")
	require.True(t, w.getReplica().Members["c"].Spotlighted)
}

func TestSpotlightFollowsReplacedSessionAndEndsWithLeave(t *testing.T) {
	w := startClass(t)
	w.moderate(signaling.ActionSpotlight, "a")
	w.moderate(signaling.ActionSpotlight, "b")
	w.requireCode("", w.makeRejoin("a", "second"))
	w.leaveMeeting("b")
	w.requireCode("", w.makeRejoin("b", "second"))
	require.True(t, w.getReplica().Members["a"].Spotlighted)
	require.False(t, w.getReplica().Members["b"].Spotlighted)
}
