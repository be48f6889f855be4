package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/globalcontroller/core"
)

func TestOnlyDrainWithoutTerminationAllowsSlowMove(t *testing.T) {
	for name, isTerminating := range map[string]bool{"operator's drain": false, "termination": true} {
		t.Run(name, func(t *testing.T) {
			leader := newTestLeader(t, 2)
			leader.createMeeting("math", 10)
			source := leader.assignments["math"].Forwarders[0].Node
			if isTerminating {
				leader.DrainIncarnation(leader.now, source.Incarnation)
				leader.commitAll()
			} else {
				leader.commitDrain(core.DrainTarget{NodeName: source.Name})
			}
			leader.advance(time.Second)
			forwarders := leader.assignments["math"].Forwarders
			require.True(t, forwarders[0].Leaving)
			require.Equal(t, !isTerminating, forwarders[0].AllowsSlowMove)
			require.False(t, forwarders[1].AllowsSlowMove)
		})
	}
}
