package client_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/client"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/localcluster"
)

func TestMinorityInAPartitionedZoneIsSentToAnotherZone(t *testing.T) {
	requireOwnAddresses(t)
	t.Parallel()
	cluster := startClusterWithOptions(t, localcluster.Options{
		Zones:     []localcluster.Zone{{Name: "north", ForwarderCount: 1, GatewayCount: 1}, {Name: "south"}, {Name: "west"}},
		PlainHTTP: true,
		Configure: func(c *config.Cluster) { c.Lease.NodeDuration, c.Lease.ZoneDuration = 2*time.Second, stepTimeout },
	})
	joinClass := func(participantID string, role signaling.Role, sessionConfig client.Config) *client.Client {
		token, err := cluster.keyring.IssueToken(auth.Claims{ParticipantID: participantID, MeetingID: "class", Role: role, ExpiresAt: time.Now().Add(time.Hour)})
		require.NoError(t, err)
		sessionConfig.GatewayURLs, sessionConfig.Token = cluster.GetGatewayURLs(""), token
		session, err := client.Join(createStepContext(t), sessionConfig, newHTTPClient())
		require.NoError(t, err)
		t.Cleanup(session.Close)
		return session
	}
	waitForEvent := func(session *client.Client, matches func(client.Event) bool) {
		for ctx := createStepContext(t); ; {
			event, err := session.ReadEvent(ctx)
			if require.NoError(t, err); matches(event) {
				return
			}
		}
	}
	sources := signaling.MemberState{Camera: true, Microphone: true}
	teacher := &testMember{Client: joinClass("teacher", signaling.RoleTeacher, client.Config{Senders: sources, State: sources})}
	teacher.startPublishing(t)
	t.Cleanup(teacher.goroutines.Wait)
	var students []*client.Client
	for index := range 2 {
		students = append(students, joinClass(fmt.Sprint("student-", index), signaling.RoleStudent, client.Config{AudioSlotCount: 1}))
		waitForEvent(students[index], func(event client.Event) bool { _, isAudio := event.(client.AudioEvent); return isAudio })
	}

	cluster.Partition(cluster.SelectZone("north"), cluster.Select(func(process *localcluster.Process) bool { return process.Zone != "north" }), localcluster.DirectionBoth)
	for _, student := range students {
		require.NoError(t, student.CloseMediaSocket())
		student.Close()
	}
	waitForEvent(teacher.Client, func(event client.Event) bool {
		disconnection, isDisconnection := event.(client.DisconnectedEvent)
		return isDisconnection && strings.Contains(disconnection.Cause.Error(), "zone is cut off")
	})
}
