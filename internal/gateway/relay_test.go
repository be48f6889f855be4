package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHeldJoinIsNotParsedInSearchOfASilenceReport(t *testing.T) {
	join := []byte(`{"request_id":1,"join":{"session_id":"session"}}`)
	require.Zero(t, testing.AllocsPerRun(1000, func() { findSilentForwarder(join) }))
	require.EqualValues(t, 7, findSilentForwarder([]byte(`{"report_silence":{"forwarder":7}}`)))
}
