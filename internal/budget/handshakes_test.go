package budget

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestJoinIsRefusedWhileItsHandshakeWouldWaitForASecond(t *testing.T) {
	b, now, count := newTestBudget(1, 0), time.Hour, 0
	for ; b.AdmitHandshake(now, KindRunningMeeting, stripCost) == nil; count++ {
	}
	require.InDelta(t, 200, count, 2)
	require.ErrorContains(t, b.AdmitHandshake(now, KindNewMeeting, stripCost), "handshake would wait")
	require.NoError(t, b.AdmitHandshake(now, KindRehoming, stripCost))
	require.NoError(t, b.AdmitHandshake(now+100*time.Millisecond, KindNewMeeting, stripCost))
}
