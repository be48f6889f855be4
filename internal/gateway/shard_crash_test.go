package gateway_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/client"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/localcluster"
	"github.com/galewood-learning/galemeet/internal/pki"
)

var (
	crashSeed       = flag.Uint64("shards.seed", 1, "seed of TestAddShardsThroughCrashes")
	crashShardCount = flag.Int("shards.count", 2, "shards that TestAddShardsThroughCrashes adds")
)

// runSessions joins, raises the hand and leaves with one new participant after the other until isStopped, and returns their number.
func (c *testCluster) runSessions(ctx context.Context, meetingID string, isStopped *atomic.Bool) (sessionCount int, _ error) {
	keyring, err := auth.LoadClusterKeyring(c.SecretsDirectory)
	for ; err == nil && !isStopped.Load(); sessionCount++ {
		token, tokenErr := keyring.IssueToken(auth.Claims{ParticipantID: fmt.Sprint(sessionCount), MeetingID: meetingID, Role: signaling.RoleTeacher, ExpiresAt: time.Now().Add(time.Hour)})
		member, joinErr := client.Join(ctx, client.Config{GatewayURLs: c.GetGatewayURLs(""), Token: token, DisableMedia: true, JoinTimeout: 2 * stepTimeout}, c.httpClient)
		if err = errors.Join(tokenErr, joinErr); err == nil {
			err = errors.Join(member.Change(ctx, signaling.Change{Hand: new(true)}), member.Leave(ctx))
			member.Close()
			time.Sleep(5 * pollInterval)
		}
	}
	return sessionCount, err
}

func TestAddShardsThroughCrashes(t *testing.T) {
	c := startCluster(t, localcluster.Options{
		Zones: []localcluster.Zone{{Name: "north", ForwarderCount: 1, GatewayCount: 2}}, DeferredShardCount: *crashShardCount,
		Configure: func(cluster *config.Cluster) {
			cluster.Lease.NodeDuration, cluster.Gateway.MemberTimeout = 2*time.Second, 5*time.Minute
		},
	})
	ctx, cancel := context.WithTimeout(t.Context(), 5*stepTimeout)
	defer cancel()
	var isStopped atomic.Bool
	var workers errgroup.Group
	sessionCounts := make([]int, 2**crashShardCount)
	getMeetingID := func(index int) string {
		return findMeetingID(fmt.Sprint("math-", index, "-"), 1+index/2, *crashShardCount)
	}
	for index := range sessionCounts {
		workers.Go(func() (err error) {
			sessionCounts[index], err = c.runSessions(ctx, getMeetingID(index), &isStopped)
			return err
		})
	}
	random := rand.New(rand.NewPCG(*crashSeed, 0))
	for number := 1; number <= *crashShardCount; number++ {
		commandContext, killCommand := context.WithTimeout(ctx, time.Duration(random.Int64N(int64(1200*time.Millisecond))))
		err := c.AddShards(commandContext, number)
		killCommand()
		targets := c.Select(func(process *localcluster.Process) bool {
			return process.Role == pki.RoleGlobalController && process.GetPID() != 0 && random.IntN(3) > 0
		})
		t.Logf("shard %d: %d store members crash after the command ended with %v", number, len(targets), err)
		localcluster.KillAll(targets)
		for _, target := range targets {
			require.NoError(t, target.Start())
		}
		require.NoError(t, c.AddShards(ctx, number))
	}
	isStopped.Store(true)
	require.NoError(t, workers.Wait())
	for index, sessionCount := range sessionCounts {
		attendance := c.callAPI(t, http.StatusOK, http.MethodGet, "/v1/meetings/"+getMeetingID(index)+"/attendance.csv", "")
		require.Equal(t, []int{sessionCount, sessionCount}, []int{strings.Count(attendance, "\n") - 1, strings.Count(attendance, ",left,")}, attendance)
	}
}
