package checker

import (
	"cmp"
	"maps"
	"slices"
	"sort"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/loadtest/history"
)

// snapshotSlack is how long after its read a snapshot may be recorded. Within it, a newer watch
// event can be recorded first.
const snapshotSlack = time.Second

// rosterLog is the replay of one meeting's stored rosters.
type rosterLog struct {
	// versions is ascending.
	versions []storedVersion
	// changes has the changes of each member ID, in ascending order of version.
	changes map[string][]memberChange
	members map[string]signaling.Member
	digest  uint64
}

type storedVersion struct {
	version, digest uint64
	// followsGap means that commits between the previous version and this one may be missing.
	followsGap bool
}

// memberChange replaces one member's entry. An entry with Index 0 is absent.
type memberChange struct {
	version       uint64
	at            time.Duration
	before, after signaling.Member
	followsGap    bool
}

// getOperation returns OperationLeave, OperationJoin or, for any update of a present member, OperationChange.
func (c *memberChange) getOperation() history.Operation {
	switch {
	case c.after.ID == "":
		return history.OperationLeave
	case c.after.Index != c.before.Index:
		return history.OperationJoin
	}
	return history.OperationChange
}

// replayRosters replays the store's log in the order of observation. A committed version never
// changes and never disappears, so a record that contradicts an earlier one is lost data.
func (c *Checker) replayRosters(meeting *history.Meeting) *rosterLog {
	log := &rosterLog{changes: map[string][]memberChange{}, members: map[string]signaling.Member{}}
	records := slices.Clone(meeting.Rosters)
	slices.SortStableFunc(records, func(a, b history.StoredRoster) int { return cmp.Compare(a.At, b.At) })
	c.countObservations(CheckDurability, len(records))
	var latestAt time.Duration
	for _, record := range records {
		latest := log.getLatestVersion()
		switch {
		case record.Version > latest:
			log.apply(record)
			latestAt = record.At
		case !record.IsSnapshot:
			c.reportViolation(CheckDurability, record.At, describeMeeting(meeting), "the store committed roster version %d after version %d", record.Version, latest)
		case record.Version < latest && record.At > latestAt+snapshotSlack && len(log.members) > 0:
			c.reportViolation(CheckDurability, record.At, describeMeeting(meeting), "a read of the store returned roster version %d, although version %d was committed", record.Version, latest)
		case record.Version == latest && sumMembers(record.Updated) != log.digest:
			c.reportViolation(CheckDurability, record.At, describeMeeting(meeting), "a read of roster version %d returned %d members that differ from the %d committed ones", record.Version, len(record.Updated), len(log.members))
		}
	}
	return log
}

func sumMembers(members []signaling.Member) uint64 {
	var digest uint64
	for _, member := range members {
		digest += history.HashMember(member)
	}
	return digest
}

func (l *rosterLog) apply(record history.StoredRoster) {
	entries := map[string]signaling.Member{}
	removed := record.Removed
	if record.IsSnapshot || record.IsDeleted {
		removed = slices.Collect(maps.Keys(l.members))
	}
	for _, id := range removed {
		entries[id] = signaling.Member{}
	}
	for _, member := range record.Updated {
		entries[member.ID] = member
	}
	for id, after := range entries {
		before, wasPresent := l.members[id]
		if before == after {
			continue
		}
		if delete(l.members, id); wasPresent {
			l.digest -= history.HashMember(before)
		}
		if after.ID != "" {
			l.members[id] = after
			l.digest += history.HashMember(after)
		}
		l.changes[id] = append(l.changes[id], memberChange{record.Version, record.At, before, after, record.IsSnapshot})
	}
	l.versions = append(l.versions, storedVersion{record.Version, l.digest, record.IsSnapshot})
}

func (l *rosterLog) getLatestVersion() uint64 {
	if len(l.versions) == 0 {
		return 0
	}
	return l.versions[len(l.versions)-1].version
}

// findDigest returns the digest of the roster at a version that is at most the latest one.
// isKnown is false if the version lies in a gap of the log.
func (l *rosterLog) findDigest(version uint64) (digest uint64, isCommitted, isKnown bool) {
	index := sort.Search(len(l.versions), func(index int) bool { return l.versions[index].version >= version })
	if l.versions[index].version == version {
		return l.versions[index].digest, true, true
	}
	if index > 0 {
		digest = l.versions[index-1].digest
	}
	return digest, false, !l.versions[index].followsGap
}

// findMember returns a member's entry at a version.
func (l *rosterLog) findMember(id string, version uint64) signaling.Member {
	var member signaling.Member
	for _, change := range l.changes[id] {
		if change.version <= version {
			member = change.after
		}
	}
	return member
}
