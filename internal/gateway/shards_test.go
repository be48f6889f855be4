package gateway_test

import (
	"context"
	"fmt"
	"net/http"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/client"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/localcluster"
	"github.com/galewood-learning/galemeet/internal/pki"
	"github.com/galewood-learning/galemeet/internal/sharding"
)

// findMeetingID returns a meeting ID with prefix that is in shardNumber of shardCount.
func findMeetingID(prefix string, shardNumber, shardCount int) string {
	for index := 0; ; index++ {
		if meetingID := fmt.Sprint(prefix, index); sharding.SelectShard(meetingID, shardCount) == shardNumber {
			return meetingID
		}
	}
}

// shardedCluster has one running meeting, with one member, for each of two shards.
type shardedCluster struct {
	*testCluster
	meetingIDs []string
	members    []*client.Client
	// unshardedBackupPath has a backup from before the first addition.
	unshardedBackupPath string
}

func TestShardMeetingsOnRealCluster(t *testing.T) {
	c := &shardedCluster{testCluster: startCluster(t, localcluster.Options{
		Zones: []localcluster.Zone{{Name: "north", ForwarderCount: 1, GatewayCount: 3}}, DeferredShardCount: 2,
		Configure: func(cluster *config.Cluster) {
			cluster.Lease.NodeDuration, cluster.Lease.GatewayDuration, cluster.Lease.OutageDuration = 2*time.Second, 2*time.Second, 0
			cluster.Lease.ZoneDuration, cluster.Gateway.MemberTimeout = 5*time.Second, 5*time.Minute
		},
	})}
	for index := range 2 {
		c.meetingIDs = append(c.meetingIDs, findMeetingID("math-", index+1, 2))
		c.members = append(c.members, c.joinWithToken(t, 0, c.meetingIDs[index], "first"))
	}
	c.unshardedBackupPath = filepath.Join(t.TempDir(), "unsharded.backup")
	c.runCommand(t, "backup", c.unshardedBackupPath)
	for _, step := range []struct {
		name string
		run  func(*testing.T)
	}{
		{"KeepMeetingsAndHistoryThroughAdditions", c.testAddShards},
		{"ServeOtherShardDuringOutage", c.testServeOtherShardDuringOutage},
		{"ServeRunningMeetingsWithoutGlobalGroup", c.testServeWithoutGlobalGroup},
		{"RestoreAllGroups", c.testRestoreAllGroups},
		{"RestoreUnshardedBackupWhileGatewaysRun", c.testRestoreUnshardedBackup},
	} {
		require.True(t, t.Run(step.name, step.run))
	}
}

func (c *shardedCluster) joinWithToken(t *testing.T, gatewayIndex int, meetingID, participantID string) *client.Client {
	token := strings.TrimSpace(c.runCommand(t, "token", "--meeting", meetingID, "--participant", participantID))
	settings := client.Config{GatewayURLs: c.GetGatewayURLs("")[gatewayIndex : gatewayIndex+1], Token: token, DisableMedia: true, JoinTimeout: stepTimeout}
	member, err := client.Join(t.Context(), settings, c.httpClient)
	require.NoError(t, err)
	t.Cleanup(member.Close)
	go func() {
		for err := error(nil); err == nil; _, err = member.ReadEvent(t.Context()) {
		}
	}()
	return member
}

func (c *shardedCluster) changeAndChat(t *testing.T, member *client.Client) {
	ctx, cancel := context.WithTimeout(t.Context(), stepTimeout)
	defer cancel()
	require.NoError(t, member.Change(ctx, signaling.Change{Hand: new(true)}))
	require.NoError(t, member.SendChat(ctx, t.Name()))
}

func (c *shardedCluster) restartGlobalLeader(t *testing.T) {
	var leader *localcluster.Process
	require.Eventually(t, func() bool { leader = c.FindGlobalLeader(); return leader != nil }, stepTimeout, pollInterval)
	leader.Kill()
	startAndWait(t, leader)
}

func startAndWait(t testing.TB, processes ...*localcluster.Process) {
	ctx, cancel := context.WithTimeout(t.Context(), stepTimeout)
	defer cancel()
	for _, process := range processes {
		require.NoError(t, process.Start())
	}
	for _, process := range processes {
		require.NoError(t, process.WaitUntilReady(ctx))
	}
}

func (c *testCluster) requireFailure(t *testing.T, expected string, arguments ...string) {
	output, err := exec.CommandContext(t.Context(), c.binary, append(arguments, "--config", c.ConfigPath)...).CombinedOutput()
	require.Error(t, err, "%s", output)
	require.Contains(t, string(output), expected)
}

func (c *shardedCluster) testAddShards(t *testing.T) {
	for index := range 2 {
		startTime := time.Now().Add(time.Duration(9-index) * time.Hour).UTC().Format(time.RFC3339)
		c.callAPI(t, http.StatusOK, http.MethodPut, "/v1/schedules/"+findMeetingID("art-", index+1, 2), `{"start_time":"`+startTime+`","declared_size":9,"zone":"north"}`)
	}
	schedules := c.callAPI(t, http.StatusOK, http.MethodGet, "/v1/schedules", "")
	for index, action := range []string{"mute_all", "unlock"} {
		for _, meetingID := range c.meetingIDs {
			c.callAPI(t, http.StatusOK, http.MethodPost, "/v1/meetings/"+meetingID+"/moderation", `{"action":"`+action+`"}`)
		}
		before := c.describeMeeting(t, c.meetingIDs[1])
		require.NoError(t, c.AddShards(t.Context(), index+1))
		require.Equal(t, before.Roster, c.describeMeeting(t, c.meetingIDs[1]).Roster)
	}
	require.Equal(t, schedules, c.callAPI(t, http.StatusOK, http.MethodGet, "/v1/schedules", ""))
	for index, meetingID := range c.meetingIDs {
		c.changeAndChat(t, c.members[index])
		require.NoError(t, c.addMember(t, 1, `{"meeting_id":"`+meetingID+`","participant_id":"second","role":"teacher"}`).Leave(t.Context()))
		require.Regexp(t, `^[^\n]*\nfirst,[^,]*,student,[^,]*,,[^\n]*\nsecond,.*,left,[^\n]*\n$`, c.callAPI(t, http.StatusOK, http.MethodGet, "/v1/meetings/"+meetingID+"/attendance.csv", ""))
		require.Regexp(t, `mute_all.*token`, c.callAPI(t, http.StatusOK, http.MethodGet, "/v1/meetings/"+meetingID+"/audit", ""))
	}
	require.NotContains(t, c.runCommand(t, "shard", "add"), "Added")
	require.Regexp(t, `\n1 +available +1 +\d\n2 +available +1 +\d\n`, c.runCommand(t, "status"))
}

func (c *shardedCluster) testServeOtherShardDuringOutage(t *testing.T) {
	members := c.SelectShard(2)
	for _, member := range members {
		require.NoError(t, member.WaitUntilReady(t.Context()))
	}
	localcluster.KillAll(members)
	require.NoError(t, members[0].EraseDisk())
	c.restartGlobalLeader(t)
	c.changeAndChat(t, c.joinWithToken(t, 1, findMeetingID("new-", 1, 2), "first"))
	require.Regexp(t, `(?s)\n2 +unavailable.*\nthe counts omit`, c.runCommand(t, "status"))
	c.requireFailure(t, "may still have meetings", "drain", "--node", "north-gateway-3", "--timeout", "0s")
	c.runCommand(t, "drain", "--node", "north-gateway-3", "--undo")
	startAndWait(t, members...)
	c.changeAndChat(t, c.members[1])
	c.changeAndChat(t, c.joinWithToken(t, 1, findMeetingID("new-", 2, 2), "first"))
}

func (c *shardedCluster) testServeWithoutGlobalGroup(t *testing.T) {
	localcluster.KillAll(c.SelectShard(sharding.GlobalGroup))
	// Only a join accepts a token whose revocation the gateway may have missed.
	meetingToken := strings.TrimSpace(c.runCommand(t, "token", "--meeting", c.meetingIDs[0], "--participant", "third"))
	for path, body := range map[string]string{"/check-token": meetingToken, "/v1/tokens": `{"meeting_id":"art","participant_id":"third"}`} {
		require.Eventually(t, func() bool {
			request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, c.SelectRole(pki.RoleGateway)[2].PublicURL+path, strings.NewReader(body))
			require.NoError(t, err)
			request.Header.Set("Authorization", "Bearer "+c.apiToken)
			response, err := c.httpClient.Do(request)
			return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusServiceUnavailable
		}, stepTimeout, pollInterval, path)
	}
	for _, meetingID := range c.meetingIDs {
		// This gateway has no route to the owner.
		c.changeAndChat(t, c.joinWithToken(t, 2, meetingID, "third"))
	}
	startAndWait(t, c.SelectShard(sharding.GlobalGroup)...)
}

func (c *shardedCluster) testRestoreAllGroups(t *testing.T) {
	path, schedules := filepath.Join(t.TempDir(), "store.backup"), c.callAPI(t, http.StatusOK, http.MethodGet, "/v1/schedules", "")
	c.runCommand(t, "backup", path)
	listArguments := func(suffix string, shardNumber int) []string {
		member := c.SelectShard(shardNumber)[0]
		return []string{"restore", path + suffix, "--name", member.Name, "--data-directory", member.DataDirectory, "--keep-api-tokens"}
	}
	localcluster.KillAll(c.SelectShard(1))
	c.requireFailure(t, "first restore the global controllers", listArguments(".shard-1", 1)...)
	localcluster.KillAll(c.SelectRole(pki.RoleGlobalController))
	c.requireFailure(t, "it is of shard 1", listArguments(".shard-1", 0)...)
	for shardNumber, suffix := range []string{"", ".shard-1", ".shard-2"} {
		c.runCommand(t, listArguments(suffix, shardNumber)...)
		startAndWait(t, c.SelectShard(shardNumber)...)
	}
	require.Equal(t, schedules, c.callAPI(t, http.StatusOK, http.MethodGet, "/v1/schedules", ""))
	for index, meetingID := range c.meetingIDs {
		c.changeAndChat(t, c.members[index])
		require.Len(t, c.describeMeeting(t, meetingID).Roster.Members, 2)
		require.NotContains(t, c.callAPI(t, http.StatusOK, http.MethodGet, "/v1/meetings/"+meetingID+"/attendance", ""), "unknown")
	}
}

func (c *shardedCluster) testRestoreUnshardedBackup(t *testing.T) {
	unsharded, configPath, controllers := *c.Config, c.Config.ResolvePath("unsharded.yaml"), c.SelectShard(sharding.GlobalGroup)
	unsharded.Shards = nil
	require.NoError(t, unsharded.Write(configPath))
	localcluster.KillAll(c.SelectRole(pki.RoleGlobalController))
	output, err := exec.CommandContext(t.Context(), c.binary, "restore", c.unshardedBackupPath, "--config", configPath,
		"--name", controllers[0].Name, "--data-directory", controllers[0].DataDirectory, "--keep-api-tokens").CombinedOutput()
	require.NoError(t, err, "%s", output)
	startAndWait(t, controllers...)
	for index, meetingID := range c.meetingIDs {
		c.changeAndChat(t, c.members[index])
		require.Regexp(t, `\nfirst,[^,]*,student,[^,]*,,.*\nsecond,.*,left,.*\nthird,.*,unknown,`, c.callAPI(t, http.StatusOK, http.MethodGet, "/v1/meetings/"+meetingID+"/attendance.csv", ""))
	}
}
