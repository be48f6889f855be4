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
	// Once media has stopped, waiting for the check's repetition would prolong the freeze by up to maxCheckInterval.
	t := p.host.engine.media.findTransportByAddress(remote)
	isPathSuspect := isRepetition || checked.allocation != nil && t != nil && t.checker.hasMediaStopped(now)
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
	case (allocation == nil || allocation.isOpen && selected.unansweredSince != never) && p.isCheckResponse(remote, datagram):
		selected.allocation, selected.unansweredSince, p.lastAllocation = allocation, never, allocation
		engine.media.checkConnectivity(now)
	}
	engine.HandleDatagram(now, remote, datagram)
}

func (p *pathSelector) isCheckResponse(remote netip.AddrPort, datagram []byte) bool {
	t := p.host.engine.media.findTransportByAddress(remote)
	if t == nil || ice.ClassifyDatagram(datagram) != ice.ProtocolSTUN {
		return false
	}
	_, err := new(ice.Codec).ParseResponse(datagram, t.description.credentials.Password)
	return err == nil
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
