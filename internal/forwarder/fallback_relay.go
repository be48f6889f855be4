package forwarder

import (
	"sync/atomic"
	"time"

	"github.com/galewood-learning/galemeet/internal/lease"
)

// A complaint about a relay gets one of its ends fenced, which interrupts every meeting there. A fallback serves a few
// members and can be replaced without that, so the failure of its relay goes into the meeting's load report instead.

const (
	// fallbackRelayTimeout outlasts a short partition between zones, and the fence of a primary that reaches no witness.
	fallbackRelayTimeout = 5 * time.Second
	// maxSuspicionGap ends a failure that the loops no longer report. It covers two load reports.
	maxSuspicionGap = 1500 * time.Millisecond
)

// fallbackRelay is the state of a relayPeer in the meetings whose fallback is that peer or this forwarder.
type fallbackRelay struct {
	// meetingCount is guarded by the relaySocket's mutex.
	meetingCount int
	isSuspected  atomic.Bool
	// firstFailureTime and lastFailureTime are those of load reports. The registry's mutex guards them.
	firstFailureTime, lastFailureTime time.Time
}

// updateFailure reports whether the relay has failed for fallbackRelayTimeout, until now.
func (f *fallbackRelay) updateFailure(now time.Time) bool {
	if f.isSuspected.Swap(false) {
		if now.Sub(f.lastFailureTime) > maxSuspicionGap {
			f.firstFailureTime = now
		}
		f.lastFailureTime = now
	}
	return f.lastFailureTime.Equal(now) && now.Sub(f.firstFailureTime) >= fallbackRelayTimeout
}

// ReportSuspicion implements engine.Host. It complains only about a peer with which some meeting has an ordinary relay.
func (r *relaySocket) ReportSuspicion(incarnation uint64) {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	peer := r.peers[incarnation]
	if peer != nil {
		peer.fallback.isSuspected.Store(true)
	}
	if peer == nil || peer.meetingCount > peer.fallback.meetingCount {
		r.Lease.ReportSuspicion(incarnation)
	}
}

// monitorFallbackRelays requests a probe of the witnesses, and returns the value of MeetingLoad.HasFailedFallbackRelay.
// A primary that subscribes to nothing would not notice otherwise that its own relay port is blocked.
func (r *relaySocket) monitorFallbackRelays(now time.Time, m *meeting) (hasFailed bool) {
	if m.isFallback {
		r.Lease.ReportSuspicion(lease.FallbackProbe)
	} else {
		r.Lease.ReportSuspicion(lease.PrimaryProbe)
	}
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	for _, peer := range r.meetings[m.key].fallbackPeers {
		hasFailed = peer.fallback.updateFailure(now) || hasFailed
	}
	return hasFailed
}
