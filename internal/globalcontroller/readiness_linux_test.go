package globalcontroller_test

import (
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/localcluster"
	"github.com/galewood-learning/galemeet/internal/localcluster/clustertest"
	"github.com/galewood-learning/galemeet/internal/pki"
)

// readReadiness returns the body of /readyz, which is empty if the process does not answer.
func readReadiness(t *testing.T, process *localcluster.Process) (isReady bool, body string) {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+process.MetricsAddress+"/readyz", nil)
	require.NoError(t, err)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return false, ""
	}
	defer response.Body.Close()
	content, _ := io.ReadAll(response.Body)
	return response.StatusCode == http.StatusOK, string(content)
}

func TestGlobalControllersAreReadyBeforeZoneControllersStart(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{Zones: []localcluster.Zone{{Name: "north"}}})
	members := cluster.SelectRole(pki.RoleGlobalController)
	localcluster.KillAll(cluster.Processes)
	for _, member := range members {
		require.NoError(t, member.Start())
	}
	require.Eventually(t, func() bool {
		return slices.ContainsFunc(members, func(member *localcluster.Process) bool { return member.GetStatus().Leader })
	}, testTimeout, pollInterval)
	time.Sleep(2 * time.Second) // The leader's timeout for a zone controller's report.
	require.Eventually(t, func() (areReady bool) {
		for _, member := range members {
			isReady, body := readReadiness(t, member)
			if strings.Contains(body, "failover is suspended") {
				t.Error(member.Name, body)
			} else if !isReady {
				return false
			}
		}
		return true
	}, testTimeout, pollInterval)
}
