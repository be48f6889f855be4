package migration

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/roster"
	"github.com/galewood-learning/galemeet/internal/store"
	"github.com/galewood-learning/galemeet/internal/store/migration/format2pb"
)

const (
	participantKeyPrefix = "p/"
	// chatGapSuffix names the key that marked the handover of a meeting to a gateway that stored no chat.
	chatGapSuffix = "gap"
	// nextLessonReason made a client rejoin, like roster.ReasonExpired.
	nextLessonReason = "next_lesson"
)

// storedRoster is one meeting's roster. Each record is decoded as format 3, and for the fields that only format 2 has.
type storedRoster struct {
	head         clusterpb.RosterHeadRecord
	oldHead      format2pb.RosterHead
	participants []*storedParticipant
	// A version is zero if its key is absent.
	headVersion, chatGapVersion uint64
}

type storedParticipant struct {
	record    clusterpb.ParticipantRecord
	oldRecord format2pb.RosterParticipant
	keySuffix string
	version   uint64
}

// decodeBothFormats leaves no unknown fields in record.
func decodeBothFormats(entry store.Entry, record, oldRecord proto.Message) error {
	if err := errors.Join(store.DecodeRecord(entry.Value, record), store.DecodeRecord(entry.Value, oldRecord)); err != nil {
		return fmt.Errorf("key %q: %w", entry.Key, err)
	}
	record.ProtoReflect().SetUnknown(nil)
	return nil
}

func readRoster(source Source, meetingID string) (stored *storedRoster, err error) {
	stored = &storedRoster{}
	for entry := range source.List(store.GetRosterPrefix(meetingID)) {
		switch _, suffix, _ := store.ParseRosterKey(entry.Key); {
		case suffix == store.RosterHeadSuffix:
			stored.headVersion, err = entry.Version, decodeBothFormats(entry, &stored.head, &stored.oldHead)
		case suffix == chatGapSuffix:
			stored.chatGapVersion = entry.Version
		case strings.HasPrefix(suffix, participantKeyPrefix):
			participant := &storedParticipant{keySuffix: suffix, version: entry.Version}
			stored.participants, err = append(stored.participants, participant), decodeBothFormats(entry, &participant.record, &participant.oldRecord)
		}
		if err != nil {
			return nil, err
		}
	}
	return stored, nil
}

// convertRecords completes the records of format 3.
func (s *storedRoster) convertRecords() {
	head := &s.head
	s.restoreLessonNumbers()
	if s.chatGapVersion > s.headVersion {
		head.Generation = 0
	}
	head.UnusedSinceUnixMs = cmp.Or(s.oldHead.LobbyEmptySinceUnixMs, head.EmptySinceUnixMs)
	for _, participant := range s.participants {
		record := &participant.record
		participant.convertRestrictions(s.oldHead.ReachedStart)
		for _, session := range record.EndedSessions {
			if session.EndReason == nextLessonReason {
				session.EndReason = string(roster.ReasonExpired)
			}
		}
		// Format 2 has no departures, so the member timeout ends the waits of those who have gone.
		isRefused := max(record.Stops.GetSession(), head.Stops.GetSession()) >= record.LobbyVersion
		if record.LobbySessionId != "" && !isRefused && (!record.Admitted || record.LessonNumber < head.LessonNumber) && s.oldHead.LobbyEmptySinceUnixMs == 0 {
			record.Waits, head.UnusedSinceUnixMs = []*clusterpb.ParticipantRecord_Wait{{StartVersion: record.LobbyVersion}}, 0
		}
	}
}

// restoreLessonNumbers completes the records that cbde377 wrote last. That release has no lessons, and drops their fields.
func (s *storedRoster) restoreLessonNumbers() {
	head, firstRevision := &s.head, int64(s.oldHead.LegacyRevision)
	if head.LessonNumber == 0 && head.LessonId == 0 {
		if s.restoreLesson(); head.Ended {
			return
		}
		firstRevision = 1
	}
	for _, participant := range s.participants {
		if participant.record.LessonNumber == 0 && store.GetRevision(participant.version) >= cmp.Or(firstRevision, store.GetRevision(s.headVersion)+1) {
			participant.record.LessonNumber = head.LessonNumber
		}
	}
}

// restoreLesson gives a head without a lesson one that started with the roster's first join, unless it was ended.
func (s *storedRoster) restoreLesson() {
	head, joinTimes := &s.head, []int64(nil)
	for _, participant := range s.participants {
		head.LessonNumber = max(head.LessonNumber, participant.record.LessonNumber)
		for _, session := range append(slices.Clip(participant.record.EndedSessions), participant.record.Session) {
			if session != nil {
				joinTimes = append(joinTimes, session.JoinUnixMs)
			}
		}
	}
	if head.Ended {
		head.LessonNumber++
		head.MuteAll, head.Locked, head.Lobby, head.ChatDisabled, head.TeacherAbsence = false, false, false, false, ""
	} else if len(joinTimes) > 0 {
		head.LessonId = slices.Min(joinTimes)
	}
}

func (p *storedParticipant) convertRestrictions(hasReachedStart bool) {
	addRestriction := func(kind roster.RestrictionKind, isInEffect, isLifted, isByTeacher, isByPolicy bool) {
		authority := roster.AuthorityAPI
		if isByTeacher && !isLifted {
			authority = roster.AuthorityTeacher
		} else if isByPolicy {
			authority = roster.AuthorityPolicy
		}
		if isInEffect || isLifted {
			p.record.Restrictions = append(p.record.Restrictions, &clusterpb.ParticipantRecord_Restriction{Kind: uint32(kind), ImposedBy: uint32(authority), LiftedByTeacher: !isInEffect})
		}
	}
	old := &p.oldRecord
	addRestriction(roster.RestrictionBan, old.Banned, old.BannedAsTeacher, old.BannedByTeacher, old.BannedByPolicy)
	addRestriction(roster.RestrictionEarlyJoin, old.PreviousBan && !hasReachedStart, false, old.BannedByTeacher, old.BannedByPolicy)
	addRestriction(roster.RestrictionMute, p.record.Permission == string(signaling.PermissionMuted), old.MutedAsTeacher, old.MutedByTeacher, false)
}

// hasRestrictions reports whether a converted record has a restriction that is not void.
func (s *storedRoster) hasRestrictions() bool {
	return slices.ContainsFunc(s.participants, func(participant *storedParticipant) bool {
		return len(participant.record.Restrictions) > 0 && participant.record.LessonNumber == s.head.LessonNumber
	})
}
