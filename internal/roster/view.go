package roster

import (
	"slices"

	"github.com/galewood-learning/galemeet/api/signaling"
)

// generationShift separates the cluster generation from the revision in a version, as store.NewVersion does.
const generationShift = signaling.GenerationShift

// getRevision returns the part of version that a restore of the store keeps.
func getRevision(version uint64) uint64 { return version & (1<<generationShift - 1) }

// GetSnapshot returns the committed roster.
func (r *Roster) GetSnapshot() *signaling.RosterSnapshot {
	snapshot := &signaling.RosterSnapshot{Version: r.version, Members: make([]signaling.Member, 0, r.memberCount), Settings: r.head.Settings, Rooms: r.head.Rooms}
	for participant := range r.ListMembers() {
		snapshot.Members = append(snapshot.Members, participant.Member)
	}
	return snapshot
}

// GetDelta returns the changes since fromVersion, which must be a version that this
// meeting has had, under any owner. It returns nil if the client needs a snapshot: records
// were pruned since, or a restore of the store may have lost that version.
// Its cost is proportional to the number of changed records. hasCompactHands permits RosterDelta.Hands.
func (r *Roster) GetDelta(fromVersion uint64, hasCompactHands bool) *signaling.RosterDelta {
	if fromVersion == 0 || fromVersion > r.version || fromVersion < r.head.PrunedVersion || fromVersion>>generationShift != r.version>>generationShift {
		return nil
	}
	delta := &signaling.RosterDelta{FromVersion: fromVersion, Version: r.version}
	for element := r.history.Back(); element != nil; element = element.Prev() {
		participant := element.Value.(*Participant)
		if participant.Version <= fromVersion {
			break
		}
		if participant.ID == signaling.RecorderID {
			continue
		}
		if version, isHandOnly := r.handOnlyVersions[participant.ID]; isHandOnly && hasCompactHands && version <= fromVersion {
			delta.Hands = append(delta.Hands, [2]uint32{participant.Index, participant.HandOrder})
		} else if participant.IsMember() {
			delta.Updated = append(delta.Updated, participant.Member)
		} else if len(participant.EndedSessions) > 0 {
			delta.Removed = append(delta.Removed, participant.ID)
		}
	}
	slices.Reverse(delta.Updated)
	if r.head.Version > fromVersion {
		settings := r.head.Settings
		delta.Settings, delta.Rooms = &settings, r.head.Rooms
	}
	return delta
}
