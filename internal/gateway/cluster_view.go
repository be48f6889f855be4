package gateway

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/gateway/forwarderlink"
	"github.com/galewood-learning/galemeet/internal/lease"
	"github.com/galewood-learning/galemeet/internal/membership"
	"github.com/galewood-learning/galemeet/internal/sharding"
	"github.com/galewood-learning/galemeet/internal/store"
)

const (
	// leaderSilenceTimeout is four heartbeats of the global leader. Without a leader there
	// may be no store, and a client that reaches another gateway cannot find its owner.
	leaderSilenceTimeout = time.Second
	// A client learns several gateways of this zone, which share a failed one's clients, and
	// enough of other zones to survive the loss of this one.
	maxZoneURLCount, maxOtherZoneURLCount = 4, 2
)

// clusterView is what the gateway knows about itself and the other gateways.
// It implements meeting.Cluster and is safe for concurrent use.
type clusterView struct {
	zone       string
	publicURL  string
	membership *membership.Membership
	forwarders *forwarderlink.Pool
	refusals   *refusalPeriod
	shards     *store.Shards
	// fleetRefusals has those of all gateways, because a client can spend its whole member timeout at others than its owner.
	// It is separate, so that another gateway's lasting overload does not use up the maxExpiryDeferral of refusals.
	fleetRefusals refusalPeriod
	// leaderClockOffsetMs is the last AssignmentUpdate.leader_unix_ms minus the boot time of its arrival, or zero before the first.
	leaderClockOffsetMs atomic.Int64
	leaderClocks        leaderClocks

	mutex sync.Mutex
	// lastContactTime is that of the leader's last message. availableSince starts the
	// period in which the lease was held and the leader was never silent.
	lastContactTime, availableSince time.Duration
	gateways                        []*clusterpb.Node
	gatewayURLs, gatewayZones       []string
	// shardAvailability is that of the leader's last message. shardOutageTimes has, by shard number, when each was last unavailable.
	shardAvailability []bool
	shardOutageTimes  [sharding.MaxShardCount + 1]time.Duration
}

func (v *clusterView) holdsLease() bool       { return v.membership.HoldsLease() }
func (v *clusterView) getIncarnation() uint64 { return v.membership.GetIncarnation() }

// ReportFailedPath omits a forwarder that is only slow.
func (v *clusterView) ReportFailedPath(path lease.Path) {
	if v.forwarders.AllowReport(path) {
		v.membership.ReportFailedPath(path)
	}
}

func (v *clusterView) GetAvailableSince(now time.Duration, lessonKey string) time.Duration {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.recordOutages(now)
	return max(v.availableSince, v.refusals.getAvailableSince(), v.fleetRefusals.getAvailableSince(), v.shardOutageTimes[sharding.SelectShard(lessonKey, len(v.shardAvailability))])
}

func (v *clusterView) SelectShard(lessonKey string) int {
	return sharding.SelectShard(lessonKey, v.shards.GetCount())
}

// recordOutages requires v.mutex.
func (v *clusterView) recordOutages(now time.Duration) {
	if now-v.lastContactTime > leaderSilenceTimeout || !v.membership.HoldsLeaseAt(now) {
		v.availableSince = now
	}
	for index, isAvailable := range v.shardAvailability {
		if !isAvailable {
			v.shardOutageTimes[index+1] = now
		}
	}
}

func (v *clusterView) noteLeaderContact(shardAvailability []bool) {
	now := clock.ReadBootTime()
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.recordOutages(now)
	v.lastContactTime, v.shardAvailability = now, shardAvailability
}

func (v *clusterView) recordLeaderTime(unixMs int64) {
	v.leaderClockOffsetMs.Store(unixMs - clock.ReadBootTime().Milliseconds())
}

// readLeaderUnixMs implements meeting.Services.ReadLeaderUnixMs.
func (v *clusterView) readLeaderUnixMs() int64 {
	if offsetMs := v.leaderClockOffsetMs.Load(); offsetMs != 0 {
		return offsetMs + clock.ReadBootTime().Milliseconds()
	}
	return 0
}

// listFailingShards returns the shards that have served the leader, and have failed this gateway's requests, for storeSilenceTimeout.
func (v *clusterView) listFailingShards() (clients []*store.Client) {
	now := clock.ReadBootTime()
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.recordOutages(now)
	for number := 1; number <= min(v.shards.GetCount(), len(v.shardAvailability)); number++ {
		if client := v.shards.GetClient(number); min(client.GetFailureDuration(), now-v.shardOutageTimes[number], now-v.availableSince) > storeSilenceTimeout {
			clients = append(clients, client)
		}
	}
	return clients
}

func (v *clusterView) getLeaderSilence() time.Duration {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return clock.ReadBootTime() - v.lastContactTime
}

func (v *clusterView) GetGatewayURLs() (urls, zones []string) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.gatewayURLs, v.gatewayZones
}

func (v *clusterView) listAllGatewayURLs() (urls []string) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for _, gateway := range v.gateways {
		urls = append(urls, gateway.PublicUrl)
	}
	return urls
}

func (v *clusterView) setGateways(gateways []*clusterpb.Node) {
	var zoneURLs, otherZoneURLs, otherZones []string
	for _, index := range rand.Perm(len(gateways)) {
		switch gateway := gateways[index]; {
		case gateway.Zone == v.zone && len(zoneURLs) < maxZoneURLCount:
			zoneURLs = append(zoneURLs, gateway.PublicUrl)
		case gateway.Zone != v.zone && len(otherZoneURLs) < maxOtherZoneURLCount:
			otherZoneURLs, otherZones = append(otherZoneURLs, gateway.PublicUrl), append(otherZones, gateway.Zone)
		case gateway.Zone != v.zone && otherZones[0] == otherZones[1]:
			// Two different zones survive the loss of any other one.
			otherZoneURLs[1], otherZones[1] = gateway.PublicUrl, gateway.Zone
		}
	}
	isOwnNode := func(gateway *clusterpb.Node) bool { return gateway.Zone == v.zone && gateway.PublicUrl == v.publicURL }
	if slices.ContainsFunc(gateways, isOwnNode) && !slices.Contains(zoneURLs, v.publicURL) {
		// The owner serves its members also without the global leader and the other gateways.
		zoneURLs[len(zoneURLs)-1] = v.publicURL
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.gateways, v.gatewayURLs = gateways, append(zoneURLs, otherZoneURLs...)
	v.gatewayZones = append(slices.Repeat([]string{v.zone}, len(zoneURLs)), otherZones...)
}

// hasSuccessor reports whether the global leader can give this gateway's meetings to another one.
func (v *clusterView) hasSuccessor() bool {
	incarnation := v.getIncarnation()
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return clock.ReadBootTime()-v.lastContactTime <= leaderSilenceTimeout &&
		slices.ContainsFunc(v.gateways, func(gateway *clusterpb.Node) bool { return gateway.Incarnation != incarnation })
}
