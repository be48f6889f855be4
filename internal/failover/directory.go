package failover

import (
	"maps"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/internal/lease"
)

const (
	// A witness polls without a pause, and its poll waits up to WitnessPollTimeout for a newer view.
	WitnessPollTimeout = 400 * time.Millisecond
	// PermitPollInterval separates the polls of every other forwarder.
	PermitPollInterval = 5 * time.Second
	// PollRetryInterval follows a poll without an answer.
	PollRetryInterval = 100 * time.Millisecond
)

// Directory answers the forwarders' polls from one snapshot. It is immutable.
type Directory struct {
	// view lists the active forwarders of all zones.
	view lease.View
	// names is indexed by the incarnations of view.
	names map[uint64]string
	// committee is the newest one. A witness without a registration has no address.
	committee []lease.Peer
	// viewReaders holds the names that are in witnessNodes or in a stored committee.
	viewReaders map[string]bool
	// permitExpiry is the permit duration after the start of the request that read the snapshot.
	// Every later fence and committee was committed after that start.
	permitExpiry time.Duration
}

// Answer is the response to a Poll.
type Answer struct {
	Permit lease.Permit
	// View is nil unless the forwarder is a witness and lacks it.
	View      *lease.View
	IsWitness bool
}

func (m *Machine) buildDirectory() *Directory {
	directory := &Directory{
		view: lease.View{Version: m.version}, names: map[uint64]string{}, viewReaders: map[string]bool{},
		permitExpiry: m.snapshotRequestedAt + m.config.OutageDuration,
	}
	newest := map[string]Member{}
	for _, member := range m.members {
		if !member.IsGateway && member.FencedVersion == 0 {
			directory.names[member.Incarnation] = member.Name
			if member.Incarnation > newest[member.Name].Incarnation && m.witnesses.getCurrentCommittee().isWitnessHost(member.Name, getHost(member.Member)) {
				newest[member.Name] = member.Member
			}
		}
	}
	directory.view.ActiveIncarnations = slices.Sorted(maps.Keys(directory.names))
	for _, name := range m.witnesses.getCurrentNames() {
		directory.committee = append(directory.committee, lease.Peer{Name: name, Address: newest[name].RelayAddress})
	}
	for name := range m.witnesses.witnessNodes {
		directory.viewReaders[name] = true
	}
	for _, committee := range m.witnesses.committees {
		for _, name := range committee.Names {
			directory.viewReaders[name] = true
		}
	}
	return directory
}

// HasNews reports whether poll should be answered now instead of waiting for a newer Directory.
func (d *Directory) HasNews(poll Poll) bool {
	name, isActive := d.names[poll.Incarnation]
	return isActive && (!d.viewReaders[name] || poll.Report.ViewVersion < d.view.Version)
}

// AnswerPoll returns false if the forwarder is not active in the snapshot.
func (d *Directory) AnswerPoll(now time.Duration, poll Poll) (answer Answer, isActive bool) {
	name, isActive := d.names[poll.Incarnation]
	if !isActive {
		return Answer{}, false
	}
	answer.Permit = lease.Permit{
		Witnesses: slices.DeleteFunc(slices.Clone(d.committee), func(witness lease.Peer) bool { return witness.Name == name }),
		Duration:  lease.SubtractDriftMargin(max(d.permitExpiry-now, 0)),
	}
	if answer.IsWitness = d.viewReaders[name]; answer.IsWitness && poll.Report.ViewVersion < d.view.Version {
		answer.View = &d.view
	}
	return answer, true
}

// GetNextPollDelay returns the pause after an answer. A forwarder without witnesses asks
// often, because the first committee is stored a few seconds after a cluster starts.
func (a Answer) GetNextPollDelay() time.Duration {
	switch {
	case a.IsWitness:
		return 0
	case len(a.Permit.Witnesses) == 0:
		return committeeSettlingPeriod
	}
	return PermitPollInterval
}

// HandlePoll records a forwarder's report. The caller answers it from the Directory
// that is current after the next AdvanceClock, or from a later one.
func (m *Machine) HandlePoll(now time.Duration, poll Poll) {
	member := m.members[poll.Incarnation]
	if member == nil || member.IsGateway {
		return
	}
	// An active forwarder gets its name back from another machine whose registration has ended.
	if latest := m.witnesses.witnesses[member.Name]; member.FencedVersion == 0 && m.members[latest.poll.Incarnation] == nil && latest.host != getHost(member.Member) {
		delete(m.witnesses.witnesses, member.Name)
	}
	if m.witnesses.recordPoll(now, member.Member, poll) {
		m.isDirectoryStale = true
	}
}
