package failover

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyLostContactWithZoneControllersIsAnError(t *testing.T) {
	const startTime = time.Hour
	machine := &Machine{resumedAt: startTime}
	require.NoError(t, machine.checkControllerContact(startTime+time.Minute))
	machine.isolation.lastConnectedAt = startTime + time.Minute
	require.NoError(t, machine.checkControllerContact(startTime+time.Minute+reportTimeout/2))
	require.ErrorContains(t, machine.checkControllerContact(startTime+time.Minute+reportTimeout), "failover is suspended")
}
