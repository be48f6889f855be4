package lti

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/gateway/admin"
	"github.com/galewood-learning/galemeet/internal/node"
	"github.com/galewood-learning/galemeet/internal/store"
	"github.com/galewood-learning/galemeet/internal/store/storetest"
)

func TestLaterLaunchRecordsClaimWhoseAuditFailed(t *testing.T) {
	t.Parallel()
	member := storetest.StartMember(t)
	client := storetest.Connect(t, member)
	school := &admin.School{
		SchoolRecord: &clusterpb.SchoolRecord{Name: "north", Lti: &clusterpb.LtiPlatform{DeploymentIds: []string{"1"}}},
		ValidSecrets: []*clusterpb.SchoolSecret{{Id: "0123456789abcdef"}},
	}
	launchCourse := func(auditStore *store.Client) error {
		audit := admin.NewClient(&node.Environment{Config: &config.Cluster{}}, auditStore)
		defer audit.Close()
		_, err := newCourseStore(client, audit).resolveMeetingID(t.Context(), school, "1", "math")
		return err
	}
	// The audit record belongs to the meeting's shard, which can fail while the global group takes the claim.
	failedShard := storetest.StartMember(t)
	failedClient := storetest.Connect(t, failedShard)
	failedShard.Close()
	require.Error(t, launchCourse(failedClient))

	for range 2 {
		require.NoError(t, launchCourse(client))
		snapshot, err := client.Read(t.Context(), "")
		require.NoError(t, err)
		auditRecordCount := 0
		for _, entry := range snapshot.Entries {
			auditRecordCount += strings.Count(string(entry.Value), claimActionPrefix+"1")
		}
		require.Equal(t, 1, auditRecordCount)
	}
}
