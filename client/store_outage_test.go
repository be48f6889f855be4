package client_test

import (
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/client"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/localcluster"
	"github.com/galewood-learning/galemeet/internal/localcluster/clustertest"
	"github.com/galewood-learning/galemeet/internal/pki"
	"github.com/galewood-learning/galemeet/internal/store"
)

func TestKeepClassThroughStoreOutageAndRestore(t *testing.T) {
	cluster := startClusterWithOptions(t, localcluster.Options{
		PlainHTTP: true,
		Configure: func(c *config.Cluster) { c.Lease.NodeDuration, c.Lease.OutageDuration = 2*time.Second, 4*time.Second },
	})
	binary, globals := clustertest.BuildBinary(t), cluster.SelectRole(pki.RoleGlobalController)
	runCommand := func(arguments ...string) {
		output, err := exec.CommandContext(t.Context(), binary, append(arguments, "--config", cluster.ConfigPath)...).CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	startProcesses := func(processes ...*localcluster.Process) {
		for _, process := range processes {
			require.NoError(t, process.Start())
		}
		for _, process := range processes {
			require.NoError(t, process.WaitUntilReady(createStepContext(t)))
		}
	}

	sources := signaling.MemberState{Camera: true, Microphone: true}
	teacher := cluster.joinMeeting(t, "class", signaling.RoleTeacher, client.Config{Senders: sources, State: sources})
	student := cluster.joinMeeting(t, "class", signaling.RoleStudent, client.Config{SlotLayers: []uint32{0}, AudioSlotCount: 1})
	teacher.startPublishing(t)
	require.NoError(t, student.Subscribe([]client.Subscription{{SourceID: signaling.MakeSourceID(teacher.GetMemberIndex(), signaling.SourceCamera)}}))
	require.NoError(t, student.Change(createStepContext(t), signaling.Change{Hand: new(true)}))
	student.waitForMedia(t, 1)

	// With no global controller, media continues through a restart of each zone controller.
	localcluster.KillAll(globals)
	for _, controller := range cluster.SelectRole(pki.RoleZoneController) {
		controller.Kill()
		startProcesses(controller)
		student.waitForMedia(t, 1)
	}
	for _, meetingID := range []string{"class", "new-class"} {
		token, err := cluster.keyring.IssueToken(auth.Claims{ParticipantID: "late", MeetingID: meetingID, Role: signaling.RoleStudent, ExpiresAt: time.Now().Add(time.Hour)})
		require.NoError(t, err)
		_, err = client.Join(createStepContext(t), client.Config{GatewayURLs: cluster.GetGatewayURLs(""), Token: token, DisableMedia: true, JoinTimeout: 5 * time.Second}, nil)
		var refusal *signaling.Error
		require.ErrorAs(t, err, &refusal)
		require.Contains(t, []signaling.ErrorCode{signaling.CodeUnavailable, signaling.CodeOutcomeUnknown}, refusal.Code)
		require.Positive(t, refusal.RetryAfterMs)
	}
	student.waitForMedia(t, 1)

	// The store returns with one empty disk, and is then restored from a backup.
	require.NoError(t, globals[0].EraseDisk())
	startProcesses(globals...)
	backupPath := filepath.Join(t.TempDir(), "backup")
	require.NoError(t, student.Change(createStepContext(t), signaling.Change{Microphone: new(true)}))
	runCommand("backup", backupPath)
	require.NoError(t, student.Change(createStepContext(t), signaling.Change{Microphone: new(false)}))
	localcluster.KillAll(globals)
	runCommand("restore", backupPath, "--name", globals[1].Name, "--data-directory", globals[1].DataDirectory)
	startProcesses(globals...)

	require.NoError(t, teacher.Change(createStepContext(t), signaling.Change{Hand: new(true)}))
	student.waitUntil(t, "both hands are raised in generation 2", func() bool {
		roster, raisedCount := student.GetRoster(), 0
		for _, member := range roster.Members {
			raisedCount += min(int(member.HandOrder), 1)
		}
		return raisedCount == 2 && store.GetGeneration(roster.Version) == 2
	})
	student.waitUntil(t, "only the source that was stopped after the backup is off", func() bool {
		members := student.GetRoster().Members
		return members[0].MemberState == sources && members[1].MemberState == signaling.MemberState{}
	})
	student.waitForMedia(t, 1)
}
