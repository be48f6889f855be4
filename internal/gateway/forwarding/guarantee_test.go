package forwarding

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLargerGuaranteeRetriesTheForwarderThatRefused(t *testing.T) {
	full := &forwarder{incarnation: 1, guaranteedKbps: 1000}
	waiting := &transport{state: stateWaiting, admission: &admission{refusedBy: []uint64{1}}}
	full.fullUntil[waiting.class] = refusalInterval
	c := &Coordinator{forwarders: []*forwarder{full}, waiting: []*transport{waiting}}

	c.setGuarantee(full, 1000)
	_, areAllFull := c.selectForwarder(0, waiting)
	require.True(t, areAllFull)

	c.setGuarantee(full, 2000)
	selected, _ := c.selectForwarder(0, waiting)
	require.Same(t, full, selected)
}
