package meeting

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReadThatMayBeStaleNeedsNoCommit(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		c.addTeacher()
		commitCount := len(c.priorities)
		description := c.owner.RunCall(&Call{CallerID: "platform", MayBeStale: true}).Meeting
		require.Len(t, c.priorities, commitCount)
		require.Len(t, description.Roster.Members, 1)
		require.Equal(t, c.owner.RunCall(&Call{CallerID: "portal"}).Meeting, description)
		require.Greater(t, len(c.priorities), commitCount)
		require.NotNil(t, c.owner.RunCall(&Call{CallerID: "platform", MayBeStale: true, LessonID: 7}).Error, "the call names another lesson")
	})
}
