package lease

import (
	"slices"
	"time"
)

const (
	// zoneTimeoutShare of the zone lease makes a silent zone overdue. The rest
	// of the lease hides a leader election and the commit of the fence.
	zoneTimeoutShare = 0.75
	// maxSessionsPerZone bounds the replay state of one zone's controller boots.
	maxSessionsPerZone = 64
)

type zoneSession struct {
	bootID     uint64
	lastSentAt time.Duration
}

// zoneRecord is a voter's state for the controllers of one zone.
type zoneRecord struct {
	name string
	// fenceVersion only increases. Requests with an older view are refused.
	fenceVersion uint64
	// grantExpiry is no earlier than the end of every grant of any boot.
	grantExpiry time.Duration
	// fencedGrantExpiry is grantExpiry as of the last increase of fenceVersion.
	fencedGrantExpiry time.Duration
	// heardAt is each controller's last request, backdated by how much less than
	// a full lease it asked for. That detects a zone that can send but not receive.
	heardAt [ControllersPerZone]time.Duration
	// sessions is ordered from the oldest boot to the newest.
	sessions []zoneSession
}

// zoneVoter votes on the zone leases of all zones.
type zoneVoter struct {
	index         int
	leaseDuration time.Duration
	zones         []*zoneRecord
}

// setConfig assumes a grant of longestGrant just before bootTime, or just before now for a zone without a record.
func (v *zoneVoter) setConfig(now, bootTime time.Duration, index int, config Config, longestGrant time.Duration) {
	previous := v.zones
	v.index, v.leaseDuration, v.zones = index, config.ZoneLeaseDuration, nil
	for _, zone := range config.ListZones() {
		record := &zoneRecord{name: zone, grantExpiry: now + AddDriftMargin(longestGrant)}
		if recordIndex := slices.IndexFunc(previous, func(known *zoneRecord) bool { return known.name == zone }); recordIndex >= 0 {
			record = previous[recordIndex]
			bootGrantExpiry := bootTime + AddDriftMargin(longestGrant)
			record.grantExpiry, record.fencedGrantExpiry = max(record.grantExpiry, bootGrantExpiry), max(record.fencedGrantExpiry, bootGrantExpiry)
		}
		// The zone's last renewal may be older than the timeout of a shorter lease.
		for controllerIndex := range record.heardAt {
			record.heardAt[controllerIndex] = now
		}
		v.zones = append(v.zones, record)
	}
}

func (v *zoneVoter) handleRequest(now time.Duration, request Message, canGrant bool) (Message, bool) {
	for _, record := range v.zones {
		if record.name != request.Zone || request.SenderIndex >= ControllersPerZone || !record.acceptSequence(request) {
			continue
		}
		duration, renewedAt := min(request.Duration, v.leaseDuration), now
		if canGrant {
			renewedAt -= v.leaseDuration - duration
		}
		record.heardAt[request.SenderIndex] = max(record.heardAt[request.SenderIndex], renewedAt)
		if !canGrant || request.ViewVersion < record.fenceVersion {
			return Message{}, false
		}
		record.grantExpiry = max(record.grantExpiry, now+AddDriftMargin(duration))
		return buildResponse(request, ZoneGrant, v.index, duration), true
	}
	return Message{}, false
}

// acceptSequence reports whether request is the newest of its session.
func (r *zoneRecord) acceptSequence(request Message) bool {
	for index := range r.sessions {
		if session := &r.sessions[index]; session.bootID == request.Session {
			isNewest := request.SentAt > session.lastSentAt
			session.lastSentAt = max(session.lastSentAt, request.SentAt)
			return isNewest
		}
	}
	if len(r.sessions) == maxSessionsPerZone {
		r.sessions = r.sessions[1:]
	}
	r.sessions = append(r.sessions, zoneSession{bootID: request.Session, lastSentAt: request.SentAt})
	return true
}

func (v *zoneVoter) applyFences(fences map[string]uint64) {
	for _, record := range v.zones {
		if version := fences[record.name]; version > record.fenceVersion {
			record.fenceVersion, record.fencedGrantExpiry = version, record.grantExpiry
		}
	}
}

func (v *zoneVoter) listFences() map[string]uint64 {
	fences := map[string]uint64{}
	for _, record := range v.zones {
		if record.fenceVersion != 0 {
			fences[record.name] = record.fenceVersion
		}
	}
	return fences
}

// fillReport appends the status of every zone. Silence before countsFrom, the
// end of the voter's own last stall, is ignored for one renewal interval.
func (v *zoneVoter) fillReport(now, countsFrom time.Duration, report *Report) {
	timeout := time.Duration(zoneTimeoutShare * float64(v.leaseDuration))
	hasDrainedSocket := now-countsFrom > v.leaseDuration/zoneRenewalsPerLease
	for _, record := range v.zones {
		renewingCount := 0
		for _, heardAt := range record.heardAt {
			if now-heardAt < timeout {
				renewingCount++
			}
		}
		report.Zones = append(report.Zones, ZoneStatus{
			Zone:                 record.name,
			FenceVersion:         record.fenceVersion,
			FencedGrantRemaining: max(0, record.fencedGrantExpiry-now),
			IsOverdue:            hasDrainedSocket && renewingCount < GetHoldQuorum(ControllersPerZone),
		})
	}
}
