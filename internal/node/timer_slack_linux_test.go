package node

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/galewood-learning/galemeet/internal/pki"
)

// initialTimerSlack is what the runtime's threads have inherited.
var initialTimerSlack, _ = unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)

func TestApplyTimerSlackRestartsTheProgramWithTheSlackOfItsRole(t *testing.T) {
	const roleVariable = "GALEMEET_TEST_ROLE"
	if role := pki.Role(os.Getenv(roleVariable)); role != "" {
		require.NoError(t, ApplyTimerSlack(role))
		require.EqualValues(t, timerSlacks[role], initialTimerSlack)
		return
	}
	for _, role := range []pki.Role{pki.RoleGateway, pki.RoleForwarder} {
		command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		command.Env = append(os.Environ(), roleVariable+"="+string(role))
		output, err := command.CombinedOutput()
		require.NoError(t, err, "role %s: %s", role, output)
	}
}
