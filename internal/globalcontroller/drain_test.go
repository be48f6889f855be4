package globalcontroller_test

import (
	"context"
	"log/slog"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/client"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/localcluster"
	"github.com/galewood-learning/galemeet/internal/node"
	"github.com/galewood-learning/galemeet/internal/pki"
)

func joinMeeting(t *testing.T, cluster *localcluster.Cluster, claims auth.Claims) *client.Client {
	keyring, err := auth.LoadClusterKeyring(cluster.SecretsDirectory)
	require.NoError(t, err)
	claims.Role, claims.ExpiresAt = signaling.RoleTeacher, time.Now().Add(time.Hour)
	token, err := keyring.IssueToken(claims)
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	camera := signaling.MemberState{Camera: true}
	session, err := client.Join(ctx, client.Config{GatewayURLs: cluster.GetGatewayURLs(""), Token: token, SlotLayers: []uint32{2}, Senders: camera, State: camera},
		&http.Client{Transport: &http.Transport{DisableKeepAlives: true}})
	require.NoError(t, err)
	t.Cleanup(session.Close)
	return session
}

// listForwarderNames returns the forwarders of each meeting.
func listForwarderNames(t *testing.T, operator clusterpb.GlobalControllerClient) map[string][]string {
	response, _ := operator.GetStatus(t.Context(), &clusterpb.GetStatusRequest{IncludeMeetings: true})
	names := map[string][]string{}
	for _, meeting := range response.GetMeetings() {
		for _, forwarder := range meeting.Assignment.Forwarders {
			names[meeting.Assignment.MeetingId] = append(names[meeting.Assignment.MeetingId], forwarder.Node.Name)
		}
	}
	return names
}

func TestCompleteDrainBeforeDeadline(t *testing.T) {
	t.Parallel()
	cluster := startProcesses(t, localcluster.Zone{Name: "north", ForwarderCount: 2, GatewayCount: 1})
	environment, err := node.NewEnvironment(node.Identity{Role: pki.RoleOperator}, cluster.Config, nil, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, environment.Close()) })
	operator := clusterpb.NewGlobalControllerClient(environment.GlobalLeader)
	setDrain := func(process *localcluster.Process, isDraining bool) {
		require.Eventually(t, func() bool {
			_, err := operator.SetDrain(t.Context(), &clusterpb.SetDrainRequest{Target: &clusterpb.DrainTarget{NodeName: process.Name}, Draining: isDraining})
			return err == nil
		}, testTimeout, pollInterval)
	}
	forwarders := cluster.SelectRole(pki.RoleForwarder)
	drained, remaining := forwarders[0], forwarders[1]

	setDrain(remaining, true)
	teacher := joinMeeting(t, cluster, auth.Claims{MeetingID: "class", ParticipantID: "teacher"})
	joinMeeting(t, cluster, auth.Claims{MeetingID: "class", ParticipantID: "silent"}).Close()
	setDrain(remaining, false)
	// The declared size spans both forwarders, so one of them has the meeting without a member.
	joinMeeting(t, cluster, auth.Claims{MeetingID: "relay-only", ParticipantID: "presenter", DeclaredSize: 150})
	initialNames := listForwarderNames(t, operator)
	require.Equal(t, []string{drained.Name}, initialNames["class"])
	require.ElementsMatch(t, []string{remaining.Name, drained.Name}, initialNames["relay-only"])

	// The forwarder's own deadline is a minute, so an exit before this one is a completed drain.
	exits := make(chan bool, 1)
	setDrain(drained, true)
	go func() { exits <- drained.Terminate(50 * time.Second) }()
	student := joinMeeting(t, cluster, auth.Claims{MeetingID: "class", ParticipantID: "late"})
	require.True(t, <-exits, "the forwarder exits by itself")
	require.NotContains(t, drained.ReadLogTail(), "stopping before every meeting has moved")

	require.Eventually(t, func() bool {
		names := listForwarderNames(t, operator)
		return len(names) == 2 && slices.Equal(names["class"], []string{remaining.Name}) && slices.Equal(names["relay-only"], []string{remaining.Name})
	}, testTimeout, pollInterval)
	for _, session := range []*client.Client{teacher, student} {
		require.Eventually(t, func() bool {
			isPresent := func(id string) bool {
				return slices.ContainsFunc(session.GetRoster().Members, func(member signaling.Member) bool { return member.ID == id })
			}
			return isPresent("teacher") && isPresent("late") && session.GetEncoderTarget(signaling.SourceCamera).Connected
		}, testTimeout, pollInterval)
	}
}
