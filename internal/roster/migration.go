package roster

import (
	"math"

	"github.com/galewood-learning/galemeet/api/signaling"
)

// The first release has no lessons, and drops their fields from each record that it writes.
// During a rolling upgrade, a meeting can move between its gateways and later ones several times.

// getRevision returns the part of version that a restore of the store keeps.
func getRevision(version uint64) uint64 { return version & (1<<generationShift - 1) }

// migrateHead completes the head of a roster to which the first release has written.
func (r *Roster) migrateHead(participants []*Participant) {
	head := &r.head
	if head.LessonNumber == 0 && head.Lesson.ID == 0 {
		r.restoreLesson(participants)
		return
	}
	for _, participant := range participants {
		if head.LegacyRevision == 0 && participant.LessonNumber < head.LessonNumber && participant.Version > head.Version {
			head.LegacyRevision = getRevision(head.Version) + 1
		}
	}
}

// restoreLesson gives a head that was stored without a lesson one that started with the roster's first join.
func (r *Roster) restoreLesson(participants []*Participant) {
	head, firstUnixMs := &r.head, int64(math.MaxInt64)
	for _, participant := range participants {
		head.LessonNumber = max(head.LessonNumber, participant.LessonNumber)
		if len(participant.EndedSessions) > 0 {
			firstUnixMs = min(firstUnixMs, participant.EndedSessions[0].JoinUnixMs)
		} else if participant.IsMember() {
			firstUnixMs = min(firstUnixMs, participant.Session.JoinUnixMs)
		}
	}
	switch {
	case head.IsEnded:
		head.LessonNumber++
		head.Settings, r.isHeadUnwritten = signaling.Settings{}, true
	case firstUnixMs != math.MaxInt64:
		head.Lesson.ID, head.LegacyRevision, r.isHeadUnwritten = firstUnixMs, 1, true
	}
}

// migrateRecord returns participant, or a copy with the head's LessonNumber if the first release wrote it during that lesson.
func (h *Head) migrateRecord(participant *Participant) *Participant {
	if h.LegacyRevision == 0 || participant.LessonNumber != 0 || getRevision(participant.Version) < h.LegacyRevision {
		return participant
	}
	migrated := *participant
	migrated.LessonNumber = h.LessonNumber
	return &migrated
}
