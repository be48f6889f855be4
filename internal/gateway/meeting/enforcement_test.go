package meeting

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/lease"
)

func TestOnlyARestrictionOfMediaIsReportedAsUnenforced(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		teacher := c.addTeacher()
		c.addMember("a", signaling.RoleStudent, signaling.MemberState{Microphone: true})
		c.update(func() { c.forwarders[1].isSilent = true })
		teacher.moderate(signaling.ActionLock, "")
		c.advance(3 * time.Second)
		require.Contains(t, c.failedPaths, lease.Path{Kind: lease.PathControl, Target: 1})
		require.NotContains(t, c.failedPaths, lease.Path{Kind: lease.PathEnforcement, Target: 1})

		teacher.moderate(signaling.ActionMute, "a")
		teacher.moderate(signaling.ActionUnlock, "")
		c.update(func() { c.failedPaths = nil })
		c.advance(3 * time.Second)
		require.Contains(t, c.failedPaths, lease.Path{Kind: lease.PathEnforcement, Target: 1})
	})
}

func TestTakeoverReportsOnlyAnUnconfirmedRestrictionAsUnenforced(t *testing.T) {
	for _, isConfirmed := range []bool{true, false} {
		runMeeting(t, func(t *testing.T, c *fakeCluster) {
			teacher := c.addTeacher()
			c.addMember("a", signaling.RoleStudent, signaling.MemberState{Microphone: true})
			c.update(func() { c.forwarders[1].isSilent = !isConfirmed })
			teacher.moderate(signaling.ActionMute, "a")
			c.advance(6 * time.Second)
			c.update(func() { c.forwarders[1].isSilent = true })
			// The second owner passes on what the first has stored.
			for range 2 {
				c.replaceOwner()
				c.update(func() { c.failedPaths = nil })
				c.advance(3 * time.Second)
				require.Equal(t, !isConfirmed, slices.Contains(c.failedPaths, lease.Path{Kind: lease.PathEnforcement, Target: 1}))
			}
		})
	}
}
