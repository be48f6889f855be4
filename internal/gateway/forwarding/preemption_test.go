package forwarding

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
)

func TestMemberIsPreemptibleOnlyIfItsPredecessorHasStopped(t *testing.T) {
	for _, hasLostSuccessor := range []bool{true, false} {
		f := newMoveFixture(hasLostSuccessor)
		f.setAssignment(assignForwarders(1, 1, 2))
		if f.refusalCode = signaling.CodeOverloaded; hasLostSuccessor {
			f.reportConnected(2, speakerIndex, 2, true)
			f.setAssignment(assignForwarders(0, 1))
		}
		_, err := f.Acquire(f.now, speakerIndex, Request{TransportID: 3, Parameters: &clusterpb.TransportParameters{}})
		require.Nil(t, err)
		f.advanceTime(0)
		f.HandleExtension(f.now, true, &clusterpb.Refusal{Code: string(signaling.CodeOverloaded)})
		f.advanceTime(0)
		require.Equal(t, hasLostSuccessor, findCommand(f, speakerIndex, (*clusterpb.Command).GetAdmit).GetIsPreemptible())
	}
}
