package lease

import (
	"slices"
	"time"
)

// Controller is the lease state of one boot of a zone controller: the voter on
// its zone's node leases, the holder of its zone lease and, in a home zone, a
// voter on all zone leases.
//
// A new Controller assumes that its previous boot granted to everyone just
// before now, and grants nothing until it has recovered the fences, from
// [Controller.ApplyView] or from enough peers.
type Controller struct {
	id         ControllerID
	bootID     uint64
	bootTime   time.Duration
	config     Config
	nodeVoter  *nodeVoter
	zoneHolder *Holder
	// zoneVoter is nil in an overflow zone.
	zoneVoter         *zoneVoter
	lastZoneRequestAt time.Duration
	leaderContact     leaderContact

	// hasNodeFences and hasZoneFences never return to false once the controller has recovered.
	hasNodeFences bool
	hasZoneFences bool
	// nodeFencePeers and zoneFencePeers hold the recovered peers whose state
	// this boot has merged.
	nodeFencePeers map[ControllerID]bool
	zoneFencePeers map[ControllerID]bool
}

// NewController starts a boot of controller id. bootID must be nonzero and
// differ from that of every other boot in the cluster.
func NewController(now time.Duration, config Config, id ControllerID, bootID uint64) *Controller {
	controller := &Controller{
		id: id, bootID: bootID, bootTime: now,
		nodeVoter:         newNodeVoter(now),
		zoneHolder:        newZoneHolder(id.Zone, bootID),
		lastZoneRequestAt: now - config.ZoneLeaseDuration,
		leaderContact:     leaderContact{queryTime: now - leaderContactTimeout},
	}
	controller.setConfig(now, config, id.Index)
	return controller
}

// isListed reports whether the controller's Config has this process.
func (c *Controller) isListed() bool { return c.id.Index >= 0 }

// HandleMessage processes one authenticated datagram. If hasResponse is true,
// the caller sends response to the datagram's source.
func (c *Controller) HandleMessage(now time.Duration, message Message) (response Message, hasResponse bool) {
	switch {
	case message.Type == NodeRequest && message.Zone == c.id.Zone:
		response, hasResponse = c.nodeVoter.handleRequest(now, message, c.selectGrantDuration(now, message))
	case message.Type == ZoneRequest && c.zoneVoter != nil:
		response, hasResponse = c.zoneVoter.handleRequest(now, message, c.hasZoneFences)
	case message.Type == ZoneGrant && message.Session == c.bootID && message.ConfigVersion == c.config.Version:
		c.zoneHolder.HandleResponse(message)
		c.leaderContact.recordGrant(message)
	}
	response.ConfigVersion = c.config.Version
	c.setGrantFlags(now, &response)
	return response, hasResponse
}

// getNodeGrantDuration returns the longest node grant at now, which
// ends within the zone lease, or zero if the controller must not grant.
func (c *Controller) getNodeGrantDuration(now time.Duration) time.Duration {
	if !c.hasNodeFences || !c.isListed() || !c.zoneHolder.HoldsLease(now) {
		return 0
	}
	return min(c.config.GetMaxNodeLeaseDuration(), SubtractDriftMargin(c.zoneHolder.GetExpiry()-now))
}

// selectGrantDuration returns the duration of the grant for request, or zero. A node without a lease gets none while
// the zone lease covers less than NodeLeaseDuration, because such a grant could expire before the node's next renewal.
func (c *Controller) selectGrantDuration(now time.Duration, request Message) time.Duration {
	maxDuration := c.getNodeGrantDuration(now)
	if maxDuration < c.config.NodeLeaseDuration && !request.IsHolding {
		return 0
	}
	return min(request.Duration, maxDuration)
}

// CanGrantFullLease reports whether the remaining zone lease at now shortens no node's grant.
func (c *Controller) CanGrantFullLease(now time.Duration) bool {
	return c.getNodeGrantDuration(now) == c.config.GetMaxNodeLeaseDuration()
}

// AdvanceClock must be called several times per node renewal interval. When
// isDue is true, the caller sends request to every zone lease voter, itself included.
func (c *Controller) AdvanceClock(now time.Duration) (request Message, isDue bool) {
	c.nodeVoter.advanceClock(now)
	renewalInterval := c.config.ZoneLeaseDuration / zoneRenewalsPerLease
	interval := renewalInterval
	if c.hasZoneRenewalFailed(now) {
		// Retry as often as a node does.
		interval = min(interval, c.config.GetNodeRenewalInterval())
	}
	if now-c.lastZoneRequestAt < interval || !c.isListed() {
		return Message{}, false
	}
	c.lastZoneRequestAt = now
	request = c.zoneHolder.BuildRequest(now)
	// A holder whose grants get lost asks for less and less. The voters then find
	// it overdue, and their last grants end soon after its lease does.
	request.Duration = min(c.config.ZoneLeaseDuration, max(0, c.zoneHolder.GetExpiry()-now)+2*renewalInterval)
	request.SenderIndex, request.ViewVersion = c.id.Index, c.nodeVoter.view.Version
	return request, true
}

// ApplyView merges a view from the global leader. recoveredBootID is this
// boot's ID if the view is no older than a linearizable read that began during
// this boot; the controller has then recovered. The controller keeps a
// reference to view.ActiveIncarnations.
func (c *Controller) ApplyView(now time.Duration, view View, recoveredBootID uint64) {
	c.nodeVoter.applyView(now, view)
	if c.zoneVoter != nil {
		c.zoneVoter.applyFences(view.ZoneFences)
	}
	if recoveredBootID == c.bootID {
		c.hasNodeFences, c.hasZoneFences = true, true
	}
}

// IsRecovered reports whether the controller has recovered all of its fences.
func (c *Controller) IsRecovered() bool {
	return c.hasNodeFences && (c.hasZoneFences || c.zoneVoter == nil)
}

// ListRecoveryPeers returns the controllers whose state this boot can recover from.
func (c *Controller) ListRecoveryPeers() []ControllerID {
	peers := ListControllers(c.id.Zone)
	if c.zoneVoter != nil {
		peers = c.config.ListZoneVoters()
	}
	return slices.DeleteFunc(peers, func(peer ControllerID) bool { return peer == c.id })
}

// GetPeerState returns the state that a restarted peer recovers from.
func (c *Controller) GetPeerState() PeerState {
	state := PeerState{ConfigVersion: c.config.Version, View: c.nodeVoter.view, HasNodeFences: c.hasNodeFences && c.isListed()}
	if c.zoneVoter != nil {
		state.View.ZoneFences, state.HasZoneFences = c.zoneVoter.listFences(), c.hasZoneFences
	}
	return state
}

// ApplyPeerState merges the response of peer, one of ListRecoveryPeers, to a
// request that this boot sent.
func (c *Controller) ApplyPeerState(now time.Duration, peer ControllerID, state PeerState) {
	if state.ConfigVersion != c.config.Version || !c.isListed() || peer == c.id {
		return
	}
	if state.HasNodeFences && peer.Zone == c.id.Zone {
		c.nodeVoter.applyView(now, state.View)
		c.nodeFencePeers[peer] = true
		c.hasNodeFences = c.hasNodeFences || len(c.nodeFencePeers) >= getRecoveryQuorum(ControllersPerZone)
	}
	if state.HasZoneFences && c.zoneVoter != nil {
		c.zoneVoter.applyFences(state.View.ZoneFences)
		c.zoneFencePeers[peer] = true
		c.hasZoneFences = c.hasZoneFences || len(c.zoneFencePeers) >= getRecoveryQuorum(len(c.config.HomeZones)*ControllersPerZone)
	}
}

// BuildReport returns the controller's confirmations and suspicions at now.
func (c *Controller) BuildReport(now time.Duration) Report {
	c.nodeVoter.detector.advanceClock(now)
	report := Report{BootID: c.bootID, ConfigVersion: c.config.Version, IsRecovered: c.IsRecovered(), CanGrant: c.getNodeGrantDuration(now) > 0}
	c.nodeVoter.fillReport(now, &report)
	if c.zoneVoter != nil {
		c.zoneVoter.fillReport(now, c.nodeVoter.detector.silenceCountsFrom, &report)
	}
	return report
}

// GetSuspicionTimeout returns the silence after which a node is overdue.
func (c *Controller) GetSuspicionTimeout() time.Duration {
	return c.nodeVoter.detector.getTimeout()
}
