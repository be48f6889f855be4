package lease

import (
	"slices"
	"time"
)

// The global leader may move meetings out of a zone that it does not reach before any lease has expired. Grants tell the
// zone's nodes that it is cut off. They do not say so if the whole cluster has no leader. No lease depends on this.

// leaderContactTimeout is two intervals between a leader's queries.
const leaderContactTimeout = 500 * time.Millisecond

type leaderContact struct {
	queryTime time.Duration
	// voterTimes has, for each zone lease voter, the latest request that it granted with
	// Message.HasLeaderContact. quorumTime is the latest time that a hold quorum of them covers.
	voterTimes []time.Duration
	quorumTime time.Duration
}

// RecordLeaderQuery reports a query of the global leader.
func (c *Controller) RecordLeaderQuery(now time.Duration) { c.leaderContact.queryTime = now }

func (l *leaderContact) recordGrant(grant Message) {
	if grant.SenderIndex < len(l.voterTimes) && grant.HasLeaderContact {
		grant.Duration = 0
		l.quorumTime = addGrant(l.voterTimes, grant, GetHoldQuorum(len(l.voterTimes)))
	}
}

// isRenewalOverdue reports whether the zone lease request after the one of requestTime has failed.
func (c *Controller) isRenewalOverdue(now, requestTime time.Duration) bool {
	return now-requestTime > 2*(c.config.ZoneLeaseDuration/zoneRenewalsPerLease)
}

func (c *Controller) hasZoneRenewalFailed(now time.Duration) bool {
	return c.isRenewalOverdue(now, c.zoneHolder.GetExpiry()-c.config.ZoneLeaseDuration)
}

func (c *Controller) setGrantFlags(now time.Duration, response *Message) {
	contact := &c.leaderContact
	hasLostLeader := contact.quorumTime-contact.queryTime > 2*leaderContactTimeout && !c.isRenewalOverdue(now, contact.quorumTime)
	response.IsPartitioned = response.Type == NodeGrant && (hasLostLeader || c.hasZoneRenewalFailed(now))
	response.HasLeaderContact = response.Type == ZoneGrant && now-contact.queryTime < leaderContactTimeout
}

// GetPartitionExpiry returns until when a hold quorum of grants says that the zone is cut off, or zero.
func (h *Holder) GetPartitionExpiry() time.Duration {
	var expiries [ControllersPerZone]time.Duration
	for index, grant := range h.newestGrants {
		if grant.IsPartitioned {
			expiries[index] = grant.SentAt + grant.Duration
		}
	}
	slices.Sort(expiries[:])
	return expiries[ControllersPerZone-GetHoldQuorum(ControllersPerZone)]
}
