package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/localcluster/clustertest"
	"github.com/galewood-learning/galemeet/internal/pki"
)

func TestUpgradeRotateAndRollBackDuringClass(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, 2)
	teacher, student := cluster.startClass(t)
	initialRoster := student.GetRoster()

	restartAll := func(binary string) {
		for _, process := range cluster.Processes {
			process.SetBinary(binary)
			require.True(t, process.Terminate(stepTimeout), "%s drains", process.Name)
			require.NoError(t, process.Start())
			require.NoError(t, process.WaitUntilReady(createStepContext(t)))
			student.waitForMedia(t, 1)
		}
		// A request that is acknowledged shows that the session is still in the durable roster.
		for _, member := range []*testMember{teacher, student} {
			require.NoError(t, member.Change(createStepContext(t), signaling.Change{Hand: new(false)}))
			require.Equal(t, initialRoster.Members, member.GetRoster().Members)
		}
	}
	require.NoError(t, pki.RenewCertificates(cluster.SecretsDirectory))
	require.NoError(t, pki.RotateTokenKeys(cluster.SecretsDirectory, true))
	restartAll(clustertest.BuildVersion(t, "next"))
	restartAll(clustertest.BuildBinary(t))
}
