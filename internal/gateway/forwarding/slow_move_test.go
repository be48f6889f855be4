package forwarding

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
)

func TestDistantMemberMovesByNewConnectionIfItsForwarderCanWait(t *testing.T) {
	for name, testCase := range map[string]struct {
		roundTripMs                   uint32
		allowsSlowMove, expectsRehome bool
	}{
		"distant member":     {560, true, true},
		"near member":        {250, true, false},
		"move with deadline": {560, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newMoveFixture(true)
			status := &clusterpb.ViewerStatus{Transport: &clusterpb.TransportKey{MemberIndex: viewerIndex, TransportId: 1}, RoundTripMs: testCase.roundTripMs}
			f.HandleEvent(f.now, 1, &clusterpb.Event{Kind: &clusterpb.Event_ViewerStatus{ViewerStatus: status}})
			f.advanceTime(0)
			assignment := assignForwarders(1, 1, 2)
			assignment.Forwarders[0].AllowsSlowMove = testCase.allowsSlowMove
			f.setAssignment(assignment)
			hasRehome := false
			for _, message := range f.messages[viewerIndex] {
				hasRehome = hasRehome || message.Rehome != nil && message.Rehome.Planned
			}
			require.Equal(t, testCase.expectsRehome, hasRehome)
		})
	}
}
