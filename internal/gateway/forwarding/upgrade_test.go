package forwarding

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
)

func TestMoveToFirstVersionReleasesPreviousTransportBeforeHandshake(t *testing.T) {
	for version, expectsRelease := range map[string]bool{"": true, "v2": false} {
		f, assignment := newMoveFixture(false), assignForwarders(1, 1, 2)
		assignment.Forwarders[1].Node.ControlAddress, assignment.Forwarders[1].Node.Version = "192.0.2.2:7300", version
		f.setAssignment(assignment)
		f.openTransport(viewerIndex, 2, nil)
		f.advanceTime(0)
		require.Equal(t, expectsRelease, slices.ContainsFunc(f.commands, func(command *clusterpb.Command) bool {
			return command.GetRelease().GetMemberIndex() == viewerIndex && command.GetRelease().GetTransportId() == 1
		}), "version %q", version)
	}
}
