package lease

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPeerProbesDetectIsolationAndAffectNoLease(t *testing.T) {
	now := time.Hour
	holder, witness := &WitnessedHolder{Holder: NewNodeHolder("north", firstNode, nodeLease)}, NewWitness(now, "a")
	witness.ApplyView(View{Version: firstNode, ActiveIncarnations: []uint64{firstNode}})
	runProbes := func(duration time.Duration, isDelivered bool) (isIsolated bool) {
		for end := now + duration; now < end; now += 100 * time.Millisecond {
			var probes []AddressedMessage
			probes, isIsolated = holder.BuildPeerProbes(now, nil)
			for _, probe := range probes {
				if response, hasResponse := witness.HandleRequest(now, probe.Message); hasResponse && isDelivered {
					holder.HandleResponse(response)
					holder.RecordProbeAnswer()
				}
			}
		}
		return isIsolated
	}
	require.False(t, runProbes(time.Second, false), "there is no witness to probe")
	holder.ApplyPermit(now, now, Permit{Witnesses: []Peer{{Name: "a"}, {Name: "unreachable"}}, Duration: time.Minute})
	require.False(t, runProbes(time.Second, true))
	require.False(t, holder.HoldsLease(now) || holder.IsFenced())
	require.Empty(t, witness.records)
	require.True(t, runProbes(time.Second, false))
	now += time.Minute
	require.False(t, runProbes(peerProbeTimeout/2, false), "the probes of an earlier complaint do not count")
}
