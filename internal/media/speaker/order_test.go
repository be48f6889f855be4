package speaker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReportOrderChangeOnlyForClearlyLouderSource(t *testing.T) {
	var meeting conversation
	meeting.sendAudio(time.Second, 30, 31)
	meeting.changeCount = 0
	meeting.sendAudio(time.Second, 31, 30)
	require.Zero(t, meeting.changeCount)
	require.Equal(t, []uint32{1, 2}, meeting.Loudest)
	meeting.sendAudio(time.Second, 31, 26)
	require.Equal(t, 1, meeting.changeCount)
	require.Equal(t, []uint32{2, 1}, meeting.Loudest)
}
