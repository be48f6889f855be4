package client

import (
	"context"
	"maps"
	"net/netip"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/transport/ice"
)

const (
	// turnRetryInterval separates the attempts to open the missing allocations.
	turnRetryInterval = time.Second
	// routeLifetime is how long the route of a forwarder outlasts its last connectivity check.
	routeLifetime = 4 * keepaliveInterval
)

// route is the path to one address of a forwarder.
type route struct {
	// allocation is nil for direct UDP.
	allocation *turnAllocation
	// unansweredSince is the time of the first check after the path's last datagram, or never.
	unansweredSince, lastCheckTime time.Duration
	// selectionTime is when allocation was last replaced by a response or by leaveSilentAllocation.
	selectionTime time.Duration
}

// pathSelector sends an engine's datagrams directly, and through TURN while that fails. It accompanies the engine's checks
// with probes on other paths, which nominate nothing, and selects a path whose probe is answered. It runs on the event loop.
type pathSelector struct {
	host *socketHost
	// credentials is nil in a cluster without TURN.
	credentials     *signaling.TURN
	allocations     []*turnAllocation
	nextAttemptTime time.Duration
	routes          map[netip.AddrPort]*route
	// lastAllocation is that of the last selected path, with which a new route starts.
	lastAllocation *turnAllocation
}

func (p *pathSelector) sendDatagram(now time.Duration, remote netip.AddrPort, datagram []byte) {
	if p.credentials != nil && ice.IsBindingRequest(datagram) {
		p.recordCheck(now, remote)
	}
	var allocation *turnAllocation
	if selected := p.routes[remote]; selected != nil {
		allocation = selected.allocation
	}
	p.sendOnPath(allocation, remote, datagram)
}

func (p *pathSelector) sendOnPath(allocation *turnAllocation, remote netip.AddrPort, datagram []byte) {
	if allocation != nil {
		allocation.sendDatagram(remote, datagram)
	} else if !p.host.engine.environment.config.RequireTURN {
		// A refused datagram is a lost one, which the protocols repair.
		_, _ = p.host.socket.WriteToUDPAddrPort(datagram, remote)
	}
}

func (p *pathSelector) recordCheck(now time.Duration, remote netip.AddrPort) {
	maps.DeleteFunc(p.routes, func(_ netip.AddrPort, unused *route) bool { return now-unused.lastCheckTime > routeLifetime })
	if p.routes[remote] == nil {
		p.routes[remote] = &route{allocation: p.lastAllocation, unansweredSince: never}
	}
	checked := p.routes[remote]
	isRepetition := checked.unansweredSince != never
	checked.unansweredSince, checked.lastCheckTime = min(checked.unansweredSince, now), now
	if checked.allocation != nil {
		p.sendProbe(now, nil, remote)
	}
	isPathSuspect := p.leaveSilentAllocation(now, remote) || isRepetition
	for _, allocation := range p.allocations {
		if isPathSuspect && allocation.isOpen && allocation != checked.allocation {
			p.sendProbe(now, allocation, remote)
		}
		if isRepetition {
			allocation.verifyConnection(now)
		}
	}
	if checked.allocation != nil || now-checked.unansweredSince >= signaling.DirectPathTimeout || p.host.engine.environment.config.RequireTURN {
		p.openAllocations(now)
	} else if !isRepetition && !p.needsTURN() {
		p.closeAllocations()
	}
}

// leaveSilentAllocation moves a relayed route to another open allocation, once for each stop of its media, and reports
// whether it did. Waiting for a probe's response would prolong the freeze by a round trip. A probe can undo the move.
func (p *pathSelector) leaveSilentAllocation(now time.Duration, remote netip.AddrPort) bool {
	r, t := p.routes[remote], p.host.engine.media.findTransportByAddress(remote)
	if r.allocation == nil || t == nil || r.selectionTime > t.checker.lastArrivalTime {
		return false
	}
	if !t.checker.hasMediaStopped(now) {
		p.scheduleSilenceCheck(now, t)
		return false
	}
	index := slices.IndexFunc(p.allocations, func(a *turnAllocation) bool { return a.isOpen && a != r.allocation })
	if index >= 0 {
		r.allocation, r.selectionTime, p.lastAllocation = p.allocations[index], now, p.allocations[index]
	}
	return index >= 0
}

// scheduleSilenceCheck sends a check when t's media counts as stopped. After an unanswered keepalive, the
// engine's own next check can be up to maxCheckInterval later.
func (p *pathSelector) scheduleSilenceCheck(now time.Duration, t *transport) {
	arrivalTime := t.checker.lastArrivalTime
	if stopTime := arrivalTime + signaling.MediaSilenceTimeout; t.checker.hasMediaStopped(stopTime) {
		time.AfterFunc(stopTime-now, func() {
			p.host.PostTask(func(now time.Duration) {
				if t.state == TransportConnected && t.checker.lastArrivalTime == arrivalTime {
					t.sendCheck(now)
				}
			})
		})
	}
}

// needsTURN reports whether a route is relayed, or has long been unanswered.
func (p *pathSelector) needsTURN() bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(p.routes)), func(r *route) bool {
		return r.allocation != nil || r.unansweredSince <= r.lastCheckTime-signaling.DirectPathTimeout
	})
}

func (p *pathSelector) sendProbe(now time.Duration, allocation *turnAllocation, remote netip.AddrPort) {
	if t := p.host.engine.media.findTransportByAddress(remote); t != nil && t.isAnswered() {
		p.sendOnPath(allocation, remote, new(ice.Codec).AppendProbe(nil, t.createTransactionID(now), t.localCredentials.UsernameFragment, t.description.credentials))
	}
}

// handleDatagram takes what has arrived through allocation, or directly.
func (p *pathSelector) handleDatagram(now time.Duration, allocation *turnAllocation, remote netip.AddrPort, datagram []byte) {
	engine, selected := p.host.engine, p.routes[remote]
	switch {
	case selected == nil:
	case selected.allocation == allocation:
		selected.unansweredSince = never
	// An earlier probe's response would cause a second nomination, which the first can overtake on its way to the forwarder.
	case allocation == nil && p.isCheckResponse(remote, datagram, 0),
		allocation != nil && allocation.isOpen && selected.unansweredSince != never && p.isCheckResponse(remote, datagram, selected.selectionTime):
		selected.allocation, selected.selectionTime, selected.unansweredSince, p.lastAllocation = allocation, now, never, allocation
		engine.media.checkConnectivity(now)
	}
	engine.HandleDatagram(now, remote, datagram)
}

// isCheckResponse reports whether datagram answers a check or probe that was sent at or after minSendTime.
func (p *pathSelector) isCheckResponse(remote netip.AddrPort, datagram []byte, minSendTime time.Duration) bool {
	t := p.host.engine.media.findTransportByAddress(remote)
	if t == nil || ice.ClassifyDatagram(datagram) != ice.ProtocolSTUN {
		return false
	}
	id, err := new(ice.Codec).ParseResponse(datagram, t.description.credentials.Password)
	return err == nil && t.checker.decodeSendTime(id) >= minSendTime
}

func (p *pathSelector) openAllocations(now time.Duration) {
	if now < p.nextAttemptTime {
		return
	}
	p.nextAttemptTime = now + turnRetryInterval
	for _, url := range p.credentials.URLs {
		if !slices.ContainsFunc(p.allocations, func(a *turnAllocation) bool { return a.url == url }) {
			p.openAllocation(url)
		}
	}
}

func (p *pathSelector) openAllocation(url string) {
	ctx, cancel := context.WithCancel(context.Background())
	host, credentials := p.host, p.credentials
	allocation := &turnAllocation{url: url, queue: make(chan outgoingDatagram, turnQueueLength), cancel: cancel}
	p.allocations = append(p.allocations, allocation)
	onOpen := func() {
		host.PostTask(func(now time.Duration) {
			allocation.isOpen = ctx.Err() == nil
			for remote, r := range p.routes {
				if r.unansweredSince != never {
					p.sendProbe(now, allocation, remote)
				}
			}
		})
	}
	host.goroutines.Go(func() {
		defer cancel()
		// A later check repeats the attempt, and the transport's timeout reports a lasting failure.
		_ = allocation.relayDatagrams(ctx, credentials, host.httpClient, onOpen, func(remote netip.AddrPort, datagram []byte) {
			host.PostTask(func(now time.Duration) { p.handleDatagram(now, allocation, remote, datagram) })
		})
		host.PostTask(func(now time.Duration) { p.removeAllocation(now, allocation) })
	})
}

// removeAllocation lets the routes of a closed allocation probe all other paths at once.
func (p *pathSelector) removeAllocation(now time.Duration, closed *turnAllocation) {
	p.allocations = slices.DeleteFunc(p.allocations, func(a *turnAllocation) bool { return a == closed })
	if p.lastAllocation == closed {
		p.lastAllocation = nil
	}
	wasUsed := false
	for _, r := range p.routes {
		if r.allocation == closed {
			r.allocation, r.unansweredSince, wasUsed = nil, now-signaling.DirectPathTimeout, true
		}
	}
	if wasUsed {
		p.host.engine.media.checkConnectivity(now)
	}
}

func (p *pathSelector) closeAllocations() {
	for _, allocation := range p.allocations {
		allocation.isOpen = false
		allocation.cancel()
	}
}
