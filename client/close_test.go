package client

import (
	"testing"

	"github.com/pion/rtcp"
	"github.com/stretchr/testify/require"
)

func TestCloseSendsOneBye(t *testing.T) {
	h, forwarder := startConnected(t)
	for range 2 {
		h.engine.Close(h.now)
	}
	require.Len(t, takeRTCP[*rtcp.Goodbye](forwarder), 1)
}
