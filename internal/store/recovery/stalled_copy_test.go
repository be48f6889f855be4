package recovery

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/knownbug"
)

func TestAdditionFailsIfItsMembersAnswerWithoutProgress(t *testing.T) {
	knownbug.ExpectFailure(t, "stalled-copy-blocks-meetings", "the addition has not failed", func(t *testing.T) {
		s := startTestStore(t, 3)
		members := s.planShard()
		s.writeAddition("stalled")
		layout, err := s.client.ReadShardLayout(s.ctx)
		require.NoError(t, err)
		// A manager that has not started answers as one whose disk blocks its copy: without a failure or progress.
		var caller *Manager
		for index := range members {
			caller, _ = s.newShardMember(index)
		}
		const timeout = 2 * memberFailureTimeout
		ctx, cancel := context.WithTimeout(s.ctx, timeout)
		defer cancel()
		require.Error(t, WaitForAdditionFailure(ctx, caller.environment, layout.Records))
		require.NoError(t, ctx.Err(), "the addition has not failed after %v", timeout)
	})
}
