package gateway_test

import (
	"context"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.yaml.in/yaml/v3"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/localcluster"
	"github.com/galewood-learning/galemeet/internal/pki"
	"github.com/galewood-learning/galemeet/internal/store"
)

// beginShardAddition makes the write of galemeet shard add without its checks, which stands for members that fail right after them.
func (c *testCluster) beginShardAddition(t *testing.T, global *store.Client, shardNumber int) {
	shard := c.Config.Shards[shardNumber-1]
	document, err := yaml.Marshal(shard)
	require.NoError(t, err)
	record := &clusterpb.ShardRecord{Document: document, AdditionId: t.Name(), AttemptCount: 1}
	for _, member := range shard.Members {
		record.ClientAddresses = append(record.ClientAddresses, member.StoreClientAddress)
	}
	slices.Sort(record.ClientAddresses)
	value, err := store.EncodeRecord(record)
	require.NoError(t, err)
	require.NoError(t, global.Retry(t.Context(), func(ctx context.Context, member *clientv3.Client) error {
		_, err := member.Txn(ctx).If(store.GuardShardCount(shardNumber-1)...).Then(clientv3.OpPut(store.GetShardKey(shardNumber), value),
			clientv3.OpPut(store.ShardAdditionKey, store.AdditionCancelable), clientv3.OpPut(store.LeaderKey, ""), clientv3.OpPut(store.BarrierKey, "")).Commit()
		return err
	}))
}

// The source of shard 1 is the global group, and that of shard 2 is a shard.
func TestMeetingsResumeAfterNewShardLosesItsMajority(t *testing.T) {
	const shardCount = 2
	c := startCluster(t, localcluster.Options{Zones: []localcluster.Zone{{Name: "north", ForwarderCount: 1, GatewayCount: 1}}, DeferredShardCount: shardCount})
	meetingID := findMeetingID("art-", shardCount, shardCount)
	teacher := c.addMember(t, 0, `{"meeting_id": "`+meetingID+`", "participant_id": "teacher", "role": "teacher"}`)
	secrets, err := pki.Load(c.SecretsDirectory, pki.RoleOperator)
	require.NoError(t, err)
	options := store.ClientOptions{TLS: secrets.NewTLSConfig()}
	for _, controller := range c.Config.GlobalControllers {
		options.Addresses = append(options.Addresses, controller.StoreClientAddress)
	}
	global, err := store.NewClient(options)
	require.NoError(t, err)
	defer global.Close()
	waitForLayout := func(isExpected func(store.ShardLayout) bool) {
		require.Eventually(t, func() bool {
			layout, err := global.ReadShardLayout(t.Context())
			return err == nil && isExpected(layout)
		}, stepTimeout, pollInterval)
	}
	putSchedule := func(prefix string) (path, schedule string) {
		path = "/v1/schedules/" + findMeetingID(prefix, shardCount, shardCount)
		c.callAPI(t, http.StatusOK, http.MethodPut, path, `{"start_time":"`+time.Now().Add(9*time.Hour).UTC().Format(time.RFC3339)+`","declared_size":9,"zone":"north"}`)
		return path, c.callAPI(t, http.StatusOK, http.MethodGet, path, "")
	}

	for number := 1; number <= shardCount; number++ {
		members := c.SelectShard(number)
		earlierPath, earlierSchedule := putSchedule(fmt.Sprint("earlier-", number, "-"))
		require.NoError(t, members[0].Start())
		c.beginShardAddition(t, global, number)
		require.Eventually(t, func() bool {
			sourceCount, _ := global.GetShards().ReadGroupCount(t.Context(), number-1)
			return sourceCount == number
		}, stepTimeout, time.Millisecond)

		// docs/shards.md states a wait of 2 to 5 s.
		ctx, cancel := context.WithTimeout(t.Context(), 6*time.Second)
		err := teacher.Change(ctx, signaling.Change{Hand: new(number == 1)})
		cancel()
		require.NoError(t, err, "the meeting waits for the failed addition")
		layout, err := global.ReadShardLayout(t.Context())
		require.NoError(t, err)
		require.Len(t, layout.Records, number-1)
		require.NoError(t, c.addMember(t, 0, fmt.Sprintf(`{"meeting_id": %q, "participant_id": "student-%d"}`, meetingID, number)).Leave(t.Context()))
		require.Equal(t, earlierSchedule, c.callAPI(t, http.StatusOK, http.MethodGet, earlierPath, ""))
		laterPath, laterSchedule := putSchedule(fmt.Sprint("later-", number, "-"))
		c.runCommand(t, "backup", filepath.Join(t.TempDir(), "backup"))

		// The members complete the addition without a command. The first one's copy lacks the later schedule.
		for _, member := range members[1:] {
			require.NoError(t, member.Start())
		}
		waitForLayout(func(layout store.ShardLayout) bool {
			return len(layout.Records) == number && layout.AdditionState == ""
		})
		require.Equal(t, laterSchedule, c.callAPI(t, http.StatusOK, http.MethodGet, laterPath, ""))
		require.NoError(t, teacher.SendChat(t.Context(), "after the addition"))
	}
}
