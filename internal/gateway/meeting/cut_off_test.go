package meeting

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
)

func TestOwnerInCutOffZoneClosesTheConnectionsOfASilentMajority(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		first, second, third := c.addStudent("a"), c.addStudent("b"), c.addStudent("c")
		setCutOff := func(isCutOff bool) {
			c.owner.queueTask(func() { c.owner.services.IsZoneCutOff = func() bool { return isCutOff } })
			c.advance(stepDuration)
		}
		reportSilence := func(student *participant) {
			student.notify(signaling.ClientMessage{ReportSilence: &student.transport})
			c.advance(stepDuration)
		}
		setCutOff(true)
		reportSilence(first)
		setCutOff(false)
		reportSilence(second)
		require.Empty(t, first.findErrorCode())
		setCutOff(true)
		require.Equal(t, signaling.CodeOutcomeUnknown, first.findErrorCode())
		require.Equal(t, signaling.CodeOutcomeUnknown, second.findErrorCode())
		require.Empty(t, third.findErrorCode())
	})
}
