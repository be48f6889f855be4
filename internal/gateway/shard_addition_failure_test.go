package gateway_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/knownbug"
	"github.com/galewood-learning/galemeet/internal/localcluster"
	"github.com/galewood-learning/galemeet/internal/pki"
	"github.com/galewood-learning/galemeet/internal/store"
)

func TestMeetingsResumeAfterNewShardLosesItsMajority(t *testing.T) {
	knownbug.ExpectFailure(t, "failed-addition-freezes-meetings", "the meeting waits for the failed addition", func(t *testing.T) {
		c := startCluster(t, localcluster.Options{Zones: []localcluster.Zone{{Name: "north", ForwarderCount: 1, GatewayCount: 1}}, DeferredShardCount: 1})
		teacher := c.addMember(t, 0, `{"meeting_id": "art", "participant_id": "teacher", "role": "teacher"}`)
		secrets, err := pki.Load(c.SecretsDirectory, pki.RoleOperator)
		require.NoError(t, err)
		global, err := store.NewClient(store.ClientOptions{Addresses: []string{c.Config.GlobalControllers[0].StoreClientAddress}, TLS: secrets.NewTLSConfig()})
		require.NoError(t, err)
		defer global.Close()

		commandContext, killCommand := context.WithCancel(t.Context())
		var command sync.WaitGroup
		command.Go(func() { _ = c.AddShards(commandContext, 1) }) // It is killed below.
		require.Eventually(t, func() bool {
			record, _ := global.ReadEntry(t.Context(), store.GetShardKey(1))
			return record.Version != 0
		}, stepTimeout, time.Millisecond)
		localcluster.KillAll(c.SelectShard(1)[1:])
		killCommand()
		command.Wait()

		// docs/shards.md states a wait of 2 to 5 s.
		ctx, cancel := context.WithTimeout(t.Context(), 6*time.Second)
		defer cancel()
		require.NoError(t, teacher.Change(ctx, signaling.Change{Hand: new(true)}), "the meeting waits for the failed addition")
	})
}
