package gateway_test

import (
	"context"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/localcluster"
	"github.com/galewood-learning/galemeet/internal/pki"
	"github.com/galewood-learning/galemeet/internal/sharding"
	"github.com/galewood-learning/galemeet/internal/store"
)

// storeBan makes the global leader's write for an edit of the only lesson in shard, without its notification.
func storeBan(t *testing.T, shard *store.Client, participantID string) {
	snapshot, err := shard.Read(t.Context(), store.AssignmentPrefix)
	require.NoError(t, err)
	require.Len(t, snapshot.Entries, 1)
	var assignment clusterpb.Assignment
	require.NoError(t, store.DecodeRecord(snapshot.Entries[0].Value, &assignment))
	policy := assignment.Lessons[0].Policy
	policy.BannedIds = append(policy.BannedIds, participantID)
	value, err := store.EncodeRecord(&assignment)
	require.NoError(t, err)
	require.NoError(t, shard.Retry(t.Context(), func(ctx context.Context, member *clientv3.Client) error {
		_, err := member.Put(ctx, snapshot.Entries[0].Key, value)
		return err
	}))
}

func TestEditReachesMembersOfOwnerWithoutGlobalLeader(t *testing.T) {
	c := startCluster(t, localcluster.Options{
		Zones: []localcluster.Zone{{Name: "north", ForwarderCount: 1, GatewayCount: 1}}, ShardCount: 1,
		Configure: func(cluster *config.Cluster) {
			cluster.Lease.NodeDuration, cluster.Lease.GatewayDuration, cluster.Lease.OutageDuration = 2*time.Second, 2*time.Second, 0
			cluster.Lease.ZoneDuration, cluster.Gateway.MemberTimeout = 5*time.Second, 5*time.Minute
		},
	})
	c.callAPI(t, http.StatusOK, http.MethodPut, "/v1/schedules/math",
		`{"start_time":"`+time.Now().Format(time.RFC3339)+`","declared_size":3,"zone":"north","policy":{"open_without_teacher":true}}`)
	teacher := c.addMember(t, 0, `{"meeting_id":"math","participant_id":"teacher","role":"teacher"}`)
	studentIDs := []string{"first", "second"}
	for _, studentID := range studentIDs {
		c.addMember(t, 0, fmt.Sprintf(`{"meeting_id":"math","participant_id":%q}`, studentID))
	}
	require.Eventually(t, func() bool { return len(teacher.GetRoster().Members) == 3 }, stepTimeout, pollInterval)

	secrets, err := pki.Load(c.SecretsDirectory, pki.RoleOperator)
	require.NoError(t, err)
	options := store.ClientOptions{TLS: secrets.NewTLSConfig()}
	for _, member := range c.Config.Shards[0].Members {
		options.Addresses = append(options.Addresses, member.StoreClientAddress)
	}
	shard, err := store.NewClient(options)
	require.NoError(t, err)
	defer shard.Close()

	localcluster.KillAll(c.SelectShard(sharding.GlobalGroup))
	// The first write precedes the owner's watch, and the second follows its start.
	for index, studentID := range studentIDs {
		storeBan(t, shard, studentID)
		require.Eventually(t, func() bool { return len(teacher.GetRoster().Members) == 2-index }, stepTimeout, pollInterval, "%s is still a member", studentID)
	}
}
