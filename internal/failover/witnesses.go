package failover

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/internal/lease"
)

const (
	// The members of a committee are divided evenly among the home zones, and rounded up. With fewer than
	// minCommitteeSize witnesses, a second failure could leave a fence without its quorum.
	minCommitteeSize, targetCommitteeSize = 3, 9
	// committeeSettlingPeriod lets witnessNodes fill before it is stored, and bounds the number of stored committees.
	committeeSettlingPeriod = 2 * time.Second
)

// Committee is a stored set of witnesses. Permits name the newest one.
type Committee struct {
	// ID never repeats.
	ID uint64
	// Names is sorted. It is empty while there are too few forwarders.
	Names []string
	// Hosts has the IP address of each name. A process at another address does not know that witness's grants.
	Hosts map[string]string
}

// isWitnessHost reports whether the witness with name runs at host.
func (c Committee) isWitnessHost(name string, host netip.Addr) bool {
	storedHost, _ := netip.ParseAddr(c.Hosts[name]) // An absent host equals no node's.
	return storedHost == host
}

// CommitteeChange is a write to the stored committees.
type CommitteeChange struct {
	// Committee, unless nil, is added if its ID is new.
	Committee           *Committee
	RetiredCommitteeIDs []uint64
}

// Poll is a forwarder's request for a permit, which is also a witness's report.
type Poll struct {
	Incarnation uint64
	Report      lease.WitnessReport
}

type witnessState struct {
	// poll is the latest one of the newest incarnation.
	poll       Poll
	receivedAt time.Duration
	host       netip.Addr
}

// witnessPool selects the witnesses and collects their confirmations. Its maps are indexed by forwarder name.
type witnessPool struct {
	// permitDuration is that of the longest permit that may be valid.
	permitDuration      time.Duration
	witnessCountsByZone map[string]int
	witnesses           map[string]witnessState
	// witnessNodes holds the forwarders that are to form the committee, with their latest incarnation.
	witnessNodes          map[string]Member
	witnessNodesChangedAt time.Duration
	// pollsResumedAt is the first poll after the latest getPollGapTimeout without any.
	lastPollAt, pollsResumedAt time.Duration
	// committees is the stored list, oldest first. supersededAt, by ID, is when this leader first saw a newer one.
	committees   []Committee
	supersededAt map[uint64]time.Duration
	// holderSeenAt, by incarnation, is when a witness last reported that it holds a lease from witnesses.
	holderSeenAt map[uint64]time.Duration
}

func newWitnessPool(now time.Duration, config lease.Config) *witnessPool {
	pool := &witnessPool{
		witnesses:    map[string]witnessState{},
		witnessNodes: map[string]Member{}, witnessNodesChangedAt: now, supersededAt: map[uint64]time.Duration{}, holderSeenAt: map[uint64]time.Duration{},
	}
	pool.setConfig(config)
	return pool
}

func (p *witnessPool) setConfig(config lease.Config) {
	p.permitDuration, p.witnessCountsByZone = config.OutageDuration, map[string]int{}
	if config.Previous != nil {
		p.permitDuration = max(p.permitDuration, config.Previous.OutageDuration)
	}
	for _, zone := range config.HomeZones {
		if config.OutageDuration > 0 {
			p.witnessCountsByZone[zone] = (targetCommitteeSize + len(config.HomeZones) - 1) / len(config.HomeZones)
		}
	}
	witnessCounts := map[string]int{}
	for _, name := range slices.Sorted(maps.Keys(p.witnessNodes)) {
		zone := p.witnessNodes[name].Zone
		if witnessCounts[zone]++; witnessCounts[zone] > p.witnessCountsByZone[zone] {
			delete(p.witnessNodes, name)
		}
	}
}

func (p *witnessPool) replaceCommittees(now time.Duration, committees []Committee) {
	supersededAt := map[uint64]time.Duration{}
	for _, committee := range committees[:max(len(committees)-1, 0)] {
		supersededAt[committee.ID] = now
		if knownAt, isKnown := p.supersededAt[committee.ID]; isKnown {
			supersededAt[committee.ID] = knownAt
		}
	}
	p.committees, p.supersededAt = committees, supersededAt
}

func (p *witnessPool) getCurrentNames() []string { return p.getCurrentCommittee().Names }

func (p *witnessPool) getCurrentCommittee() Committee {
	if len(p.committees) == 0 {
		return Committee{}
	}
	return p.committees[len(p.committees)-1]
}

// isRetired reports whether every permit that names committee has expired.
func (p *witnessPool) isRetired(now time.Duration, committee Committee) bool {
	supersededAt, isSuperseded := p.supersededAt[committee.ID]
	return isSuperseded && now-supersededAt >= lease.AddDriftMargin(p.permitDuration)
}

// getPollGapTimeout returns the time without any poll that shows a partition. Without a committee, all forwarders may pause at once.
func (p *witnessPool) getPollGapTimeout() time.Duration {
	return reportTimeout + Answer{IsWitness: len(p.getCurrentNames()) > 0}.GetNextPollDelay()
}

// recordPoll reports whether member has become a witness.
func (p *witnessPool) recordPoll(now time.Duration, member Member, poll Poll) (isSelected bool) {
	if poll.Incarnation < p.witnesses[member.Name].poll.Incarnation {
		return false
	}
	if now-p.lastPollAt >= p.getPollGapTimeout() {
		p.pollsResumedAt = now
	}
	p.lastPollAt = now
	p.witnesses[member.Name] = witnessState{poll, now, getHost(member)}
	for _, incarnation := range poll.Report.Holders {
		p.holderSeenAt[incarnation] = now
	}
	if _, isWitness := p.witnessNodes[member.Name]; isWitness {
		p.witnessNodes[member.Name] = member
		return false
	}
	// A new leader first reserves witnessNodes for the stored committee, so that an election does not change it.
	isReserved := now-p.witnessNodesChangedAt < reportTimeout && p.hasAbsentMember() && !slices.Contains(p.getCurrentNames(), member.Name)
	if isReserved || !p.canAddWitness(member) {
		return false
	}
	p.witnessNodes[member.Name], p.witnessNodesChangedAt = member, now
	return true
}

func (p *witnessPool) hasAbsentMember() bool {
	return slices.ContainsFunc(p.getCurrentNames(), func(name string) bool { return p.witnesses[name].receivedAt == 0 })
}

func getHost(member Member) netip.Addr {
	address, _ := netip.ParseAddrPort(cmp.Or(member.RelayAddress, member.ControlAddress))
	return address.Addr()
}

// canAddWitness permits one witness per machine, because its forwarders fail together.
func (p *witnessPool) canAddWitness(member Member) bool {
	freeCount := p.witnessCountsByZone[member.Zone]
	for _, witness := range p.witnessNodes {
		if getHost(witness) == getHost(member) {
			return false
		}
		if witness.Zone == member.Zone {
			freeCount--
		}
	}
	return freeCount > 0
}

// planChange removes the silent witnesses, and returns what must be stored, or nil.
// A forwarder is stored only after it has polled with a view, so it can confirm the next fence at once.
func (p *witnessPool) planChange(now time.Duration, version uint64) *CommitteeChange {
	maps.DeleteFunc(p.holderSeenAt, func(_ uint64, seenAt time.Duration) bool { return now-seenAt >= reportTimeout })
	hosts := map[string]string{}
	for name := range p.witnessNodes {
		if witness := p.witnesses[name]; now-witness.receivedAt >= reportTimeout {
			delete(p.witnessNodes, name)
			p.witnessNodesChangedAt = now
		} else if witness.poll.Report.ViewVersion != 0 {
			hosts[name] = witness.host.String()
		}
	}
	if len(hosts) < minCommitteeSize {
		hosts = nil
	}
	var change CommitteeChange
	for _, committee := range p.committees {
		if p.isRetired(now, committee) {
			change.RetiredCommitteeIDs = append(change.RetiredCommitteeIDs, committee.ID)
		}
	}
	current := p.getCurrentCommittee()
	isChangeDue := !maps.Equal(hosts, current.Hosts)
	if len(hosts) < len(current.Names) {
		// If no forwarder polls, the leader is probably the one that is cut off.
		isChangeDue = now-p.lastPollAt < reportTimeout && now-p.pollsResumedAt >= partitionSettlingPeriod
	}
	if isChangeDue && now-p.witnessNodesChangedAt >= committeeSettlingPeriod {
		change.Committee = &Committee{ID: version, Names: slices.Sorted(maps.Keys(hosts)), Hosts: hosts}
	} else if len(change.RetiredCommitteeIDs) == 0 {
		return nil
	}
	return &change
}

func (p *witnessPool) isHolder(incarnation uint64) bool { return p.holderSeenAt[incarnation] != 0 }

// isExpired reports whether the fenced member, whose fence this leader saw at fencedAt, can hold no lease from witnesses.
func (p *witnessPool) isExpired(now time.Duration, member Member, fencedAt time.Duration) bool {
	// A machine registers again only after it has ended its previous incarnation. Another machine
	// that takes the name, as a replacement or by a copied configuration, proves nothing about it.
	successor := p.witnesses[member.Name]
	isReplaced := successor.poll.Incarnation > member.Incarnation && successor.host == getHost(member)
	// Every permit of member comes from a read that began before the commit, and so before any replica had the fence.
	if member.IsGateway || isReplaced || now-cmp.Or(member.FenceReplicatedAt, fencedAt) >= lease.AddDriftMargin(p.permitDuration) {
		return true
	}
	return p.hasFenceQuorums(now, member, func(witness witnessState) bool {
		report := witness.poll.Report
		return report.ViewVersion >= member.FencedVersion && now-witness.receivedAt >= lease.AddDriftMargin(report.GetRemainingGrant(member.Incarnation))
	})
}

// canConfirm reports whether enough witnesses poll to confirm the fence of member.
func (p *witnessPool) canConfirm(now time.Duration, member Member) bool {
	return member.IsGateway || p.hasFenceQuorums(now, member, func(witness witnessState) bool {
		return witness.receivedAt != 0 && now-witness.receivedAt < reportTimeout
	})
}

// hasFenceQuorums reports whether a fence quorum matches in each committee from which member may hold a lease.
func (p *witnessPool) hasFenceQuorums(now time.Duration, member Member, matches func(witnessState) bool) bool {
	for _, committee := range p.committees {
		witnessCount, matchCount := 0, 0
		for _, name := range committee.Names {
			if name == member.Name {
				continue
			}
			if witnessCount++; matches(p.witnesses[name]) && committee.isWitnessHost(name, p.witnesses[name].host) {
				matchCount++
			}
		}
		if matchCount < lease.GetWitnessFenceQuorum(witnessCount) && !p.isRetired(now, committee) {
			return false
		}
	}
	return true
}
