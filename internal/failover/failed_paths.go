package failover

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/internal/lease"
)

// peerID identifies one end of a path across its incarnations.
type peerID struct {
	name      string
	isGateway bool
}

// The ends that are no members. No node has such a name.
var (
	storePeer     = peerID{name: "<store>"}
	leaderPeer    = peerID{name: "<leader>"}
	clientsPeer   = peerID{name: "<clients>"}
	witnessesPeer = peerID{name: "<witnesses>"}
)

func (s *memberState) getPeerID() peerID { return peerID{s.Name, s.IsGateway} }

// failedPath is a complaint whose members are active.
type failedPath struct {
	// reporter is nil if it cannot be at fault.
	reporter, suspect *memberState
	duration          time.Duration
	isUnenforced      bool
}

func (p failedPath) hasEnd(member *memberState) bool {
	return p.reporter == member || p.suspect == member
}

// isControlStream reports whether the path leads from a gateway to a forwarder.
func (p failedPath) isControlStream() bool {
	return p.reporter != nil && p.reporter.IsGateway && !p.suspect.IsGateway
}

// pathReport is the content of the zone controllers' current complaints.
type pathReport struct {
	paths []failedPath
	// leaderPaths has one entry for each gateway that does not reach the leader. It is the suspect.
	leaderPaths []failedPath
	// leaderComplaints has the duration of each complaint about lease.LeaderSuspect.
	leaderComplaints []time.Duration
}

// listComplaints returns the longest complaint of each reporter about each suspect, in a repeatable order.
func (m *Machine) listComplaints(now time.Duration) (complaints []lease.Complaint) {
	for _, zone := range m.zones {
		for _, controller := range zone.controllers {
			if controller.hasFreshReport(now) && m.isSettled(now, zone) {
				complaints = append(complaints, controller.report.Complaints...)
			}
		}
	}
	slices.SortFunc(complaints, func(a, b lease.Complaint) int {
		return cmp.Or(cmp.Compare(a.Reporter, b.Reporter), cmp.Compare(a.Suspect, b.Suspect), cmp.Compare(b.Duration, a.Duration))
	})
	return slices.CompactFunc(complaints, func(a, b lease.Complaint) bool { return a.Reporter == b.Reporter && a.Suspect == b.Suspect })
}

// isSettled reports whether neither a partition of zone, which may be nil, nor the leader's start or stall explains a complaint.
func (m *Machine) isSettled(now time.Duration, zone *zoneState) bool {
	return zone != nil && now-max(zone.suspicion.unavailableAt, m.resumedAt) >= partitionSettlingPeriod
}

// SetHasConnectedClient records whether any client exchanges datagrams with a forwarder.
func (m *Machine) SetHasConnectedClient(incarnation uint64, hasConnectedClient bool) {
	if member := m.members[incarnation]; member != nil {
		member.hasConnectedClient = hasConnectedClient
	}
}

// collectFailedPaths also updates complaintState.failedPeers.
func (m *Machine) collectFailedPaths(now time.Duration) (report pathReport) {
	probes := relayProbes{}
	for _, complaint := range m.listComplaints(now) {
		incarnation := complaint.Suspect & lease.IncarnationMask
		reporter, suspect := m.members[complaint.Reporter], m.members[incarnation]
		switch {
		case complaint.Suspect == lease.LeaderSuspect && (complaint.Reporter == lease.UnregisteredSession || m.isActive(complaint.Reporter)):
			report.leaderComplaints = append(report.leaderComplaints, complaint.Duration)
		case !m.isActive(complaint.Reporter):
		case complaint.Suspect == lease.StoreSuspect:
			report.paths = append(report.paths, failedPath{suspect: reporter, duration: complaint.Duration})
			m.recordFailedPeer(now, reporter, storePeer)
		case incarnation == 0:
			probes[relayProbe{reporter, complaint.Suspect}] = complaint.Duration
		case !m.isActive(incarnation) || !m.isSettled(now, m.findZone(suspect.Zone)):
		case suspect == reporter:
			report.leaderPaths = append(report.leaderPaths, failedPath{suspect: reporter, duration: complaint.Duration})
			m.recordFailedPeer(now, reporter, leaderPeer)
		case complaint.Suspect&lease.MediaSilenceFlag != 0 && suspect.hasConnectedClient:
			// The fault is on the side of the silent clients.
		case complaint.Suspect&lease.MediaSilenceFlag != 0:
			report.paths = append(report.paths, failedPath{suspect: suspect, duration: complaint.Duration})
			m.recordFailedPeer(now, suspect, clientsPeer)
		default:
			report.paths = append(report.paths, failedPath{reporter, suspect, complaint.Duration, complaint.Suspect&lease.UnenforcedFlag != 0})
			m.recordFailedPeer(now, reporter, suspect.getPeerID())
			m.recordFailedPeer(now, suspect, reporter.getPeerID())
		}
	}
	report.paths = append(report.paths, m.assessRelayProbes(now, probes)...)
	m.expireFailedPeers(now)
	return report
}

func (m *Machine) recordFailedPeer(now time.Duration, member *memberState, peer peerID) {
	if m.complaints.failedPeers[member] == nil {
		m.complaints.failedPeers[member] = map[peerID]time.Duration{}
	}
	m.complaints.failedPeers[member][peer] = now
}

// expireFailedPeers keeps the path to a quarantined peer for longer. If the wrong end was
// quarantined, the next failure of the other end then shows that.
func (m *Machine) expireFailedPeers(now time.Duration) {
	maps.DeleteFunc(m.complaints.failedPeers, func(_ *memberState, peers map[peerID]time.Duration) bool {
		maps.DeleteFunc(peers, func(peer peerID, failedAt time.Duration) bool {
			return now-failedAt > minQuarantine || now-failedAt > partitionSettlingPeriod && !m.isQuarantined(now, peer.name)
		})
		return len(peers) == 0
	})
}
