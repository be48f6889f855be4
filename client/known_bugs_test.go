package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/client"
	"github.com/galewood-learning/galemeet/internal/knownbug"
	"github.com/galewood-learning/galemeet/internal/localcluster"
)

func TestRoomsCloseWithinOneSecondInPartitionedZone(t *testing.T) {
	requireOwnAddresses(t)
	t.Parallel()
	knownbug.ExpectFailure(t, "partition-delays-rooms", `the rooms closed after \S+`, func(t *testing.T) {
		var zones []localcluster.Zone
		for _, name := range []string{"north", "south", "west"} {
			zones = append(zones, localcluster.Zone{Name: name, ForwarderCount: 1, GatewayCount: 1})
		}
		c := startClusterWithOptions(t, localcluster.Options{Zones: zones, PlainHTTP: true})
		teacher := c.joinMeeting(t, "class", signaling.RoleTeacher, client.Config{DisableMedia: true})
		c.joinMeeting(t, "class", signaling.RoleStudent, client.Config{DisableMedia: true})
		require.NoError(t, teacher.Moderate(createStepContext(t), signaling.Moderate{Action: signaling.ActionOpenRooms, Rooms: &signaling.RoomPlan{Count: 1, Random: true}}))
		teacher.waitUntil(t, "the owner is known", func() bool { return teacher.servers.ownerGateway != "" })

		ownerZone := c.Find(teacher.getServers().ownerGateway).Zone
		c.Partition(c.SelectZone(ownerZone), c.Select(func(process *localcluster.Process) bool { return process.Zone != ownerZone }), localcluster.DirectionBoth)
		require.Eventually(t, func() bool {
			ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
			defer cancel()
			return teacher.Moderate(ctx, signaling.Moderate{Action: signaling.ActionAllowToSpeak, ParticipantID: "student"}) != nil && ctx.Err() != nil
		}, stepTimeout, 50*time.Millisecond, "the partition stops commits")
		requestTime := time.Now()
		require.NoError(t, teacher.Moderate(createStepContext(t), signaling.Moderate{Action: signaling.ActionCloseRooms}))
		delay := time.Since(requestTime)
		require.Less(t, delay, time.Second, "the rooms closed after %v", delay)
	})
}
