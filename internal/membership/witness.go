package membership

import (
	"context"
	"net/netip"
	"sync"
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/failover"
	"github.com/galewood-learning/galemeet/internal/lease"
	"github.com/galewood-learning/galemeet/internal/lease/leasewire"
)

// witness is a forwarder's vote on the leases of other forwarders. It outlasts the incarnations of its process.
type witness struct {
	// mutex guards the other fields. The clock is read while it is held, so that voter never sees time decrease.
	mutex  sync.Mutex
	voter  *lease.Witness
	codec  *lease.Codec
	sender *leasewire.Sender
}

// receivedPermit is a permit and the time of its request.
type receivedPermit struct {
	lease.Permit
	requestedAt time.Duration
}

// HandleWitnessDatagram handles a datagram that reached a forwarder's relay socket and is no relay message.
func (m *Membership) HandleWitnessDatagram(datagram []byte, source netip.AddrPort) {
	w := &m.witness
	w.mutex.Lock()
	defer w.mutex.Unlock()
	message, err := w.codec.Decode(datagram)
	if err != nil || message.Type != lease.WitnessRequest {
		return
	}
	if response, hasResponse := w.voter.HandleRequest(clock.ReadBootTime(), message); hasResponse {
		w.sender.SendMessage(response, source)
	}
}

// pollWitnesses keeps the session's permit and the process's view current until ctx is canceled.
func (s *session) pollWitnesses(ctx context.Context) {
	w, client := &s.membership.witness, clusterpb.NewWitnessDirectoryClient(s.membership.environment.GlobalLeader)
	for delay := time.Duration(0); clock.Sleep(ctx, delay); {
		w.mutex.Lock()
		requestedAt := clock.ReadBootTime()
		poll := failover.Poll{Incarnation: s.incarnation, Report: w.voter.BuildReport(requestedAt)}
		w.mutex.Unlock()
		response, err := client.PollWitnesses(ctx, failover.EncodePoll(poll))
		if err != nil {
			// A failover waits for the witnesses. The other forwarders must not flood a new leader.
			if delay = failover.PollRetryInterval; poll.Report.ViewVersion == 0 {
				delay = maxRegistrationRetryInterval
			}
			continue
		}
		answer := failover.DecodeAnswer(response)
		s.permit.Store(&receivedPermit{answer.Permit, requestedAt})
		if answer.View != nil {
			w.mutex.Lock()
			w.voter.ApplyView(*answer.View)
			w.mutex.Unlock()
		}
		delay = answer.GetNextPollDelay()
	}
}

// sendWitnessRequests follows the renewal of now.
func (s *session) sendWitnessRequests(now time.Duration) {
	if permit := s.permit.Swap(nil); permit != nil {
		s.holder.ApplyPermit(now, permit.requestedAt, permit.Permit)
	}
	for _, request := range s.holder.BuildWitnessRequests(now) {
		if address, err := netip.ParseAddrPort(request.Address); err == nil {
			s.membership.requestSender.SendMessage(request.Message, address)
		}
	}
}
