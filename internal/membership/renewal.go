package membership

import (
	"context"
	"net/netip"
	"time"

	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/lease"
)

// earlyPollDelay follows the first request after a lease has come close to its
// expiry. Later requests get no extra poll: if a whole zone were short of CPU, the
// extra wakeups would keep it so. Voters poll their sockets every 10 ms.
const earlyPollDelay = 15 * time.Millisecond

// renewLease sends requests and reads their responses until ctx is canceled.
//
// It waits only on a timer, never on the socket. In a saturated process, a
// goroutine that the network poller wakes queues behind all others for hundreds
// of milliseconds, and one that a timer wakes runs next. The responses normally
// wait until the next request, so a renewal costs one wakeup.
func (s *session) renewLease(ctx context.Context) {
	m := s.membership
	timer := time.NewTimer(0)
	defer timer.Stop()
	var nextRequestAt time.Duration
	settings, hasPolledEarly := m.settings.Load(), false
	for {
		select {
		case <-ctx.Done():
			return
		case <-timer.C:
		case <-settings.outdated:
			settings, nextRequestAt = m.updateSettings(), 0
			if settings.isZoneRemoved {
				// Controllers that were unreachable during the removal never learn of it, and keep granting.
				m.expiry.Store(0)
				s.isFenced.Store(true)
				s.signalChange()
				return
			}
			s.holder.SetDuration(settings.leaseDuration)
		}
		m.receiver.HandleQueuedMessages(s.handleResponse)
		now := clock.ReadBootTime()
		isSent := false
		if now >= nextRequestAt {
			nextRequestAt, isSent = now+settings.renewalInterval, s.sendRequest()
		}
		if s.isHolding.Load() != m.HoldsLeaseAt(now) {
			s.signalChange()
		}
		delay := nextRequestAt - now
		if m.HoldsLeaseAt(nextRequestAt + settings.renewalInterval/2) {
			hasPolledEarly = false
		} else if isSent && !hasPolledEarly {
			delay, hasPolledEarly = earlyPollDelay, true
		}
		timer.Reset(delay)
	}
}

// sendRequest reports false if the node makes no progress.
func (s *session) sendRequest() bool {
	m := s.membership
	if m.options.HasProgress != nil && !m.options.HasProgress() {
		return false
	}
	request := s.holder.BuildRequest(clock.ReadBootTime())
	request.FailedPaths = m.takeFailedPaths()
	m.requestSender.SendMessage(request, m.settings.Load().voterAddresses...)
	s.sendWitnessRequests(request.SentAt)
	return true
}

func (s *session) handleResponse(response lease.Message, _ netip.AddrPort) {
	s.holder.HandleResponse(response)
	s.membership.expiry.Store(int64(s.holder.GetExpiry()))
	s.membership.partitionExpiry.Store(int64(s.holder.GetPartitionExpiry()))
	switch {
	case s.holder.IsFenced():
		s.isFenced.Store(true)
		s.signalChange()
	case response.Type == lease.NodeGrant && response.SenderIndex < lease.ControllersPerZone:
		s.grantedAt[response.SenderIndex].Store(int64(response.SentAt))
	}
}

func (s *session) signalChange() {
	select {
	case s.stateChanged <- struct{}{}:
	default:
	}
}
