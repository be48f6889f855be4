package membership

import (
	"context"
	"net/netip"
	"slices"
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
	if err != nil {
		return
	}
	if message.Type != lease.WitnessRequest {
		m.isProbeAnswered.Store(true)
	} else if response, hasResponse := w.voter.HandleRequest(clock.ReadBootTime(), message); hasResponse {
		w.sender.SendMessage(response, source)
	}
}

// probeWitnesses reports whether no probe from the relay socket is answered.
func (s *session) probeWitnesses(now time.Duration) bool {
	if s.membership.options.RelaySocket == nil {
		return false
	}
	if s.membership.isProbeAnswered.Swap(false) {
		s.holder.RecordProbeAnswer()
	}
	probes, isIsolated := s.holder.BuildPeerProbes(now, listRemoteAddresses(s.membership.settings.Load().voterAddresses, s.membership.environment.Network.Address))
	sendToWitnesses(s.membership.probeSender, probes)
	return isIsolated
}

// listRemoteAddresses omits the addresses on localHost, whose datagrams may bypass its firewall, unless there is no other.
func listRemoteAddresses(addresses []netip.AddrPort, localHost netip.Addr) []netip.AddrPort {
	remote := slices.DeleteFunc(slices.Clone(addresses), func(address netip.AddrPort) bool { return address.Addr() == localHost })
	if len(remote) == 0 {
		return addresses
	}
	return remote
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
	sendToWitnesses(s.membership.requestSender, s.holder.BuildWitnessRequests(now))
}

func sendToWitnesses(sender *leasewire.Sender, requests []lease.AddressedMessage) {
	for _, request := range requests {
		if address, err := netip.ParseAddrPort(request.Address); err == nil {
			sender.SendMessage(request.Message, address)
		}
	}
}
