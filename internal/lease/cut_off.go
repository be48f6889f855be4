package lease

import (
	"slices"
	"time"
)

// The global leader may move meetings out of a zone that it does not reach before any lease has expired. Grants tell the
// zone's nodes that it is cut off. They do not say so if the whole cluster has no leader. No lease depends on this.

// The entries of a grant's Message.Suspects. Earlier releases ignore them.
const (
	// cutOffFlag in a NodeGrant means that the controller does not reach the other zones or the leader that those reach.
	cutOffFlag uint64 = iota + 1
	// leaderContactFlag in a ZoneGrant means that a leader has queried the voter within leaderContactTimeout.
	leaderContactFlag
)

// leaderContactTimeout is two intervals between a leader's queries.
const leaderContactTimeout = 500 * time.Millisecond

// GetCutOffDetectionTime bounds the time from a partition to the first grants with cutOffFlag.
func GetCutOffDetectionTime(zoneLeaseDuration time.Duration) time.Duration {
	return 2 * (leaderContactTimeout + zoneLeaseDuration/zoneRenewalsPerLease)
}

type leaderContact struct {
	queryTime time.Duration
	// voterTimes has, for each zone lease voter, the latest request that it granted with
	// leaderContactFlag. quorumTime is the latest time that a hold quorum of them covers.
	voterTimes []time.Duration
	quorumTime time.Duration
}

// RecordLeaderQuery reports a query of the global leader.
func (c *Controller) RecordLeaderQuery(now time.Duration) { c.leaderContact.queryTime = now }

func (l *leaderContact) recordGrant(grant Message) {
	if grant.SenderIndex < len(l.voterTimes) && slices.Contains(grant.Suspects, leaderContactFlag) {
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

func (c *Controller) listGrantFlags(now time.Duration, responseType MessageType) []uint64 {
	contact := &c.leaderContact
	hasLostLeader := contact.quorumTime-contact.queryTime > 2*leaderContactTimeout && !c.isRenewalOverdue(now, contact.quorumTime)
	switch {
	case responseType == NodeGrant && (hasLostLeader || c.hasZoneRenewalFailed(now)):
		return []uint64{cutOffFlag}
	case responseType == ZoneGrant && now-contact.queryTime < leaderContactTimeout:
		return []uint64{leaderContactFlag}
	}
	return nil
}

// GetCutOffExpiry returns until when a hold quorum of grants says that the zone is cut off, or zero.
func (h *Holder) GetCutOffExpiry() time.Duration {
	var expiries [ControllersPerZone]time.Duration
	for index, isCutOff := range h.isVoterCutOff {
		if isCutOff {
			expiries[index] = h.grantExpiries[index]
		}
	}
	slices.Sort(expiries[:])
	return expiries[ControllersPerZone-GetHoldQuorum(ControllersPerZone)]
}
