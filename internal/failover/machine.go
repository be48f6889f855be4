package failover

import (
	"maps"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/internal/lease"
)

const (
	// urgentQueryInterval applies while a fence awaits its quorum. It is the
	// delay of a lost query and of the second confirmation round.
	urgentQueryInterval = 10 * time.Millisecond
	// urgentPeriod bounds the urgent queries for a fence whose voters are down.
	urgentPeriod = time.Second
	// idleQueryInterval is the heartbeat between the leader and a controller.
	idleQueryInterval = 250 * time.Millisecond
	// reportTimeout is the age at which a report's suspicions stop counting and
	// its controller is considered unreachable.
	reportTimeout = 1500 * time.Millisecond
	// readInterval coalesces the snapshot reads of many registrations.
	readInterval = 100 * time.Millisecond
	// refreshInterval finds registrations that an earlier leader committed late.
	refreshInterval = 5 * time.Second
	// storeRetryInterval follows a failed store request.
	storeRetryInterval = 50 * time.Millisecond
)

type memberState struct {
	Member
	// knownSince is when this leader first saw the record.
	knownSince time.Duration
	// isInherited means that the record was in this leader's first snapshot.
	isInherited bool
	// fencedSince is when it first saw the fence.
	fencedSince time.Duration
	// fence is nil while the member is active and after it has expired.
	fence                  *pendingFence
	isAbandoned, isExpired bool
}

type controllerState struct {
	id lease.ControllerID
	// report is the newest one received. Its BootID is zero before the first.
	report      lease.Report
	reportRound uint64
	queriedAt   time.Duration
	// recoveryRead is the number of the first store read that began after the
	// leader learned of report.BootID.
	recoveryRead uint64
}

type zoneState struct {
	name        string
	controllers []*controllerState
	// isLeaving is set if only the previous Config has the zone.
	isLeaving        bool
	nodeFenceQuorums []lease.Quorum
	// active is sorted and replaced, never modified: views alias it.
	active []uint64
	// restarted holds the active members whose name has registered again from the same machine, in ascending order.
	restarted []*memberState
	// pending holds the fenced members that have not expired, in ascending order.
	pending []*memberState
	// fence is the zone fence while a member of pending depends on it, else nil.
	fence        *pendingFence
	fenceVersion uint64
	// urgentUntil ends the urgent queries for the zone's newest fence.
	urgentUntil time.Duration
	suspicion   suspicionState
}

// Machine is the failover state of one term of the global leader.
type Machine struct {
	config lease.Config
	// retirement is nil unless config has a previous version whose leases may be valid.
	retirement *retirement
	zones      []*zoneState
	zoneVoters []*controllerState
	// removedZones have stored members, but are not in the configuration.
	removedZones []*zoneState
	// resumedAt is the start of the term or the end of the leader's last stall.
	resumedAt, lastTickAt time.Duration
	// version is that of the newest snapshot, or zero before the first.
	version     uint64
	zoneFences  map[string]uint64
	members     map[uint64]*memberState
	unavailable map[uint64]bool
	silent      map[uint64]bool
	draining    map[uint64]bool
	paths       pathMonitor
	isolation   isolationState
	// quarantines is indexed by node name.
	quarantines      map[string]quarantine
	quarantinedNames map[string]bool
	round            uint64
	witnesses        *witnessPool
	// snapshotRequestedAt is the start of the latest request that returned the snapshot.
	snapshotRequestedAt time.Duration
	isDirectoryStale    bool

	// storeRequest is the request in flight, or nil.
	storeRequest     *StoreRequest
	storeRequestedAt time.Duration
	storeRetryAt     time.Duration
	nextReadAt       time.Duration
	lastReadAt       time.Duration
	// startedRead and completedRead number the linearizable reads from 1.
	startedRead, completedRead uint64
}

// NewMachine returns the state of a leader that has just been elected.
func NewMachine(now time.Duration, config lease.Config) *Machine {
	machine := &Machine{
		resumedAt: now, lastTickAt: now, nextReadAt: now,
		members: map[uint64]*memberState{}, quarantines: map[string]quarantine{}, witnesses: newWitnessPool(now, config),
		paths: newPathMonitor(),
	}
	machine.SetConfig(now, config)
	return machine
}

// NotifyRegistryChange schedules a snapshot read.
func (m *Machine) NotifyRegistryChange() {
	m.nextReadAt = min(m.nextReadAt, m.lastReadAt+readInterval)
}

// FailStoreRequest ends the request in flight without a result. A fence may
// still have been committed, so a read follows.
func (m *Machine) FailStoreRequest(now time.Duration) {
	m.storeRequest, m.storeRetryAt = nil, now+storeRetryInterval
	m.NotifyRegistryChange()
}

// CompleteStoreRequest ends the request in flight with its snapshot.
func (m *Machine) CompleteStoreRequest(now time.Duration, snapshot Snapshot) {
	if m.storeRequest.Fence == nil {
		m.completedRead = m.startedRead
	}
	m.storeRequest = nil
	m.snapshotRequestedAt, m.isDirectoryStale = m.storeRequestedAt, true
	if snapshot.Version <= m.version {
		return
	}
	m.witnesses.replaceCommittees(now, snapshot.Committees)
	isFirst := m.version == 0
	m.version, m.zoneFences = snapshot.Version, snapshot.ZoneFences
	members := make(map[uint64]*memberState, len(snapshot.Members))
	membersByZone := map[string][]*memberState{}
	for _, record := range snapshot.Members {
		member := m.members[record.Incarnation]
		if member == nil {
			member = &memberState{Member: record, knownSince: now, isInherited: isFirst}
		} else if member.FencedVersion == 0 {
			member.FencedVersion = record.FencedVersion
		}
		members[record.Incarnation] = member
		membersByZone[record.Zone] = append(membersByZone[record.Zone], member)
	}
	m.members = members
	m.trackRemovedZones(now, membersByZone)
	for _, zone := range m.zones {
		zone.replaceMembers(now, membersByZone[zone.name])
		zone.fenceVersion = snapshot.ZoneFences[zone.name]
		m.trackZoneFence(now, zone)
	}
}

func (z *zoneState) replaceMembers(now time.Duration, members []*memberState) {
	slices.SortFunc(members, compareIncarnations)
	z.active, z.restarted, z.pending = make([]uint64, 0, len(members)), listRestarted(members), nil
	for _, member := range members {
		switch {
		case member.FencedVersion == 0:
			z.active = append(z.active, member.Incarnation)
		case !member.isExpired:
			if member.fence == nil {
				member.fence, member.fencedSince = newPendingFence(member.FencedVersion, z.nodeFenceQuorums...), now
				z.urgentUntil = now + urgentPeriod
			}
			z.pending = append(z.pending, member)
		}
	}
}

// trackZoneFence collects confirmations of the zone's fence for as long as it
// covers a member that has not expired.
func (m *Machine) trackZoneFence(now time.Duration, zone *zoneState) {
	switch {
	case !slices.ContainsFunc(zone.pending, zone.coversMember):
		zone.fence = nil
	case zone.fence == nil || zone.fence.version != zone.fenceVersion:
		zone.fence = newPendingFence(zone.fenceVersion, m.config.ListZoneFenceQuorums()...)
		zone.urgentUntil = now + urgentPeriod
	}
}

// coversMember reports whether the zone's fence was committed after member's.
func (z *zoneState) coversMember(member *memberState) bool {
	return member.FencedVersion <= z.fenceVersion
}

// HandleReport processes a report of controller id. round is that of the newest
// query of this Machine that the controller had received before it built the report.
func (m *Machine) HandleReport(now time.Duration, id lease.ControllerID, round uint64, report lease.Report) {
	zone := m.findZone(id.Zone)
	controller := zone.controllers[id.Index]
	if round < controller.reportRound {
		return
	}
	if report.BootID != controller.report.BootID {
		controller.recoveryRead = m.startedRead + 1
	}
	controller.report, controller.reportRound = report, round
	if !report.IsRecovered && m.startedRead < controller.recoveryRead {
		m.NotifyRegistryChange()
	}
	confirmFence := func(fence *pendingFence, remainingGrant time.Duration) {
		fence.addConfirmation(id, confirmation{
			bootID: report.BootID, firstRound: m.round + 1, lastRound: round,
			grantExpiry: now + lease.AddDriftMargin(remainingGrant),
		})
	}
	if m.retirement != nil && report.ConfigVersion >= m.config.Version {
		confirmFence(m.retirement.fence, m.config.Previous.ZoneLeaseDuration)
	}
	for _, member := range zone.pending {
		if report.ViewVersion >= member.fence.version {
			confirmFence(member.fence, report.GetRemainingGrant(member.Incarnation))
		}
	}
	for _, status := range report.Zones {
		if fenced := m.findZone(status.Zone); fenced != nil && fenced.fence != nil && status.FenceVersion >= fenced.fence.version {
			confirmFence(fenced.fence, status.FencedGrantRemaining)
		}
	}
}

// AdvanceClock returns the effects that are due. The caller invokes it after
// every other method, and at least every 10 ms.
func (m *Machine) AdvanceClock(now time.Duration) Effects {
	if now-m.lastTickAt > idleQueryInterval {
		m.resumedAt = now
	}
	m.lastTickAt = now
	m.updateIsolation(now)
	effects := Effects{RetiringVersion: m.completeRetirement(now)}
	unavailable, silent := map[uint64]bool{}, map[uint64]bool{}
	fence := m.assessRemovedZones(now, unavailable, &effects)
	for _, zone := range m.zones {
		effects.Expired = append(effects.Expired, m.collectExpired(now, zone)...)
		effects.AwaitingLeaseExpiry = append(effects.AwaitingLeaseExpiry, m.collectAwaitingLeaseExpiry(now, zone)...)
		m.addUnresponsiveMembers(now, zone, silent)
		if zoneDecision := m.assessZone(now, zone, unavailable); fence == nil {
			fence = zoneDecision
		}
	}
	if !maps.Equal(silent, m.silent) {
		m.silent, effects.UnresponsiveNodes = silent, silent
	}
	maps.Copy(unavailable, silent)
	m.assessPaths(now, unavailable, &effects)
	if incarnations := m.listPathFences(now); len(incarnations) > 0 && fence == nil {
		fence = &Fence{Incarnations: incarnations}
	}
	effects.ResignationCause = m.findResignationCause(now)
	if names := m.excludeQuarantined(now, unavailable); !maps.Equal(names, m.quarantinedNames) {
		m.quarantinedNames, effects.QuarantinedNames = names, names
	}
	if m.unavailable == nil || !maps.Equal(unavailable, m.unavailable) {
		m.unavailable, effects.Unavailable = unavailable, unavailable
	}
	if change := m.witnesses.planChange(now, m.version); change != nil && fence == nil {
		fence = &Fence{CommitteeChange: *change}
	}
	if m.isDirectoryStale {
		m.isDirectoryStale, effects.Directory = false, m.buildDirectory()
	}
	effects.StoreRequest = m.startStoreRequest(now, fence)
	if request := effects.StoreRequest; request != nil && request.Fence != nil {
		effects.AwaitingLeaseExpiry = append(effects.AwaitingLeaseExpiry, m.abandonOverdue(now, request.Fence)...)
	}
	effects.Queries = m.buildQueries(now)
	return effects
}

func (m *Machine) collectExpired(now time.Duration, zone *zoneState) []uint64 {
	var expired []uint64
	zone.pending = slices.DeleteFunc(zone.pending, func(member *memberState) bool {
		hasLostControllers := member.fence.isExpired(now) || zone.coversMember(member) && zone.fence.isExpired(now)
		if hasLostControllers && m.witnesses.isExpired(now, member.Member, member.fencedSince) {
			member.fence, member.isExpired = nil, true
			expired = append(expired, member.Incarnation)
		}
		return member.isExpired
	})
	m.trackZoneFence(now, zone)
	return expired
}

func (m *Machine) startStoreRequest(now time.Duration, fence *Fence) *StoreRequest {
	if m.storeRequest != nil || now < m.storeRetryAt || fence == nil && now < m.nextReadAt {
		return nil
	}
	if fence == nil {
		m.startedRead++
		m.lastReadAt, m.nextReadAt = now, now+refreshInterval
	}
	m.storeRequest, m.storeRequestedAt = &StoreRequest{Fence: fence}, now
	return m.storeRequest
}

func (m *Machine) findZone(name string) *zoneState {
	for _, zone := range m.zones {
		if zone.name == name {
			return zone
		}
	}
	return nil
}

func (m *Machine) isFenced(incarnation uint64) bool {
	return incarnation <= m.version && !m.isActive(incarnation)
}
