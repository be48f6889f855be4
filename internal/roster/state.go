// Package roster is the state machine of one lesson's roster, run by its only writer.
//
// It does no I/O. The caller submits requests, asks [Roster.BeginCommit] for the next
// guarded write, performs it, and reports the result to [Roster.FinishCommit]. Only
// then do the changes become visible and the requests get their outcomes. At most one
// commit is in flight; the requests that arrive meanwhile share the next one.
package roster

import (
	"slices"

	"github.com/galewood-learning/galemeet/api/signaling"
)

// maxEndedSessionCount is how many earlier sessions of a participant are recognized.
// A delayed request would have to outlast that many rejoins to be mistaken for a new one.
const maxEndedSessionCount = 4

// State is the durable content of a roster. The zero State is a new meeting.
type State struct {
	// Version is the store version of the last commit.
	Version      uint64
	Head         Head
	Participants []*Participant
	// Chat has the running lesson's batches, in the order of their commits.
	Chat []*ChatBatch
	// Polls and Ballots are those of the running lesson, in the order of their commits.
	Polls   []*Poll
	Ballots []Ballot
	// Captions has the recent captions, in the order of their commits.
	Captions []Caption
	// RecordingLog is that of the running lesson.
	RecordingLog RecordingLog
	// MayLackChat is set if the head was written before a restore of the store, or by a version that stored no chat.
	MayLackChat bool
}

// Head is the state that belongs to no participant.
type Head struct {
	Settings signaling.Settings
	Lesson   Lesson
	Rooms    signaling.Rooms
	// LessonNumber counts the ends of lessons. Decisions in a record with a lower one are void.
	LessonNumber uint32
	// ClosedLessonID is the last lesson that signaling.ActionEnd has ended.
	ClosedLessonID int64
	// CloseUnixMs is the time of the last signaling.ActionEnd.
	CloseUnixMs int64
	// IndexLimit is at least every member index that was ever committed.
	IndexLimit uint32
	// LastHandOrder is at least every Member.HandOrder.
	LastHandOrder uint32
	// IsEnded makes students and viewers wait until a teacher joins.
	IsEnded bool
	// EmptySinceUnixMs is when the last member left. It is zero while there is one.
	EmptySinceUnixMs int64
	// UnusedSinceUnixMs is when the roster last had a member or a waiting participant. It is zero while it has one.
	UnusedSinceUnixMs int64
	// CancelledSinceUnixMs is since when participants have waited for a lesson that is cancelled. It is zero otherwise.
	CancelledSinceUnixMs int64
	Continuation         Continuation
	// AdmitAllVersion is the Request.LobbyVersion of an admit_all whose records exceed one commit, until it is finished.
	AdmitAllVersion uint64
	// Stops has the actions on all participants but the teachers.
	Stops StopVersions
	// TeacherPeriods and StudentPeriods select the captions for the recording. Viewers count as students.
	TeacherPeriods, StudentPeriods RecordedPeriods
	// HasUnenforcedRestriction is set from a commit that may restrict media until every forwarder has confirmed it.
	HasUnenforcedRestriction bool
	// PrunedVersion is the newest version of any deleted record. No delta can start before it.
	PrunedVersion uint64
	// Version is the version of the commit that last wrote the head.
	Version uint64
}

// Participant is the record of one participant ID. It stays after the participant
// leaves, so that retries and bans are recognized. A committed record is immutable.
type Participant struct {
	signaling.Member
	// Session has an empty ID while the participant is not a member.
	Session Session
	// EndedSessions has the latest sessions that ended, oldest first.
	EndedSessions []Session
	// IsAdmitted lets the participant pass the lobby and the lock.
	IsAdmitted bool
	// Restrictions is indexed by RestrictionKind.
	Restrictions [RestrictionKindCount]Restriction
	LobbyEntry   LobbyEntry
	JoinFence    JoinFence
	// RoomMoves has the latest changes of Room, oldest first. Records share the array, so a change copies it.
	RoomMoves []RoomMove
	// Stops has the actions on this participant.
	Stops StopVersions
	// LessonNumber is the Head.LessonNumber to which IsAdmitted, Restrictions, Permission and the rooms belong.
	LessonNumber uint32
	// Version is the version of the commit that last wrote the record.
	Version uint64
}

// Session is one stay of a participant in the roster.
type Session struct {
	ID string
	// ConnectionSequence is that of the last committed request.
	ConnectionSequence uint32
	JoinVersion        uint64
	JoinUnixMs         int64
	// JoinLeadMs is how far Roster.computeOrderedTime has put JoinUnixMs ahead of the owner's clock.
	JoinLeadMs int64
	// LessonID is the session's only lesson. Token has started the session, and is zero after its end. Earlier releases stored neither.
	LessonID int64
	Token    Token
	// LastRequestID is the highest applied request ID, and LastRequestVersion is its commit.
	// The join does not count: a renewed one has a higher ID than the requests queued behind it.
	LastRequestID      uint64
	LastRequestVersion uint64
	// Refusal is the last refused Change or Moderate.
	Refusal Refusal
	// RefusedChatRequestID is that of the last refused Chat, and DeletedChatRequestID the highest one
	// of a message that the lesson's history no longer has.
	RefusedChatRequestID, DeletedChatRequestID uint64
	ChatRefusal                                ChatRefusal
	// DeletedChatVersion and LastCaptionVersion are the commits of DeletedChatRequestID and LastCaptionRequestID.
	DeletedChatVersion, LastCaptionVersion uint64
	// LastCaptionRequestID is that of the last applied or refused Caption.
	LastCaptionRequestID uint64
	CaptionOutcome       CaptionOutcome
	// SlotLayers and HasMedia let a new owner restore the member's reservation.
	SlotLayers []uint32
	HasMedia   bool
	// EndReason is empty until the session ends.
	EndReason EndReason
}

// Token has the claims by which a token is revoked. IssueUnixMs is zero without an iat claim.
type Token struct {
	ID          string
	IssueUnixMs int64
	IssuerID    string
	// RequiresUnregisteredSchool is auth.Claims.RequiresUnregisteredSchool.
	RequiresUnregisteredSchool bool
}

// Refusal is the final answer to a request that was not applied. Its retry gets the same one.
type Refusal struct {
	RequestID uint64
	Code      signaling.ErrorCode
	Message   string
}

// EndReason says why a session ended.
type EndReason string

// The end reasons.
const (
	ReasonLeft         EndReason = "left"
	ReasonExpired      EndReason = "expired"
	ReasonReplaced     EndReason = "replaced"
	ReasonRemoved      EndReason = "removed"
	ReasonBanned       EndReason = "banned"
	ReasonMeetingEnded EndReason = "meeting_ended"
)

// ToError returns what the client of an ended session is told.
func (r EndReason) ToError() *signaling.Error {
	switch r {
	case ReasonReplaced:
		return &signaling.Error{Code: signaling.CodeSessionReplaced, Message: "the participant joined with a newer session"}
	case ReasonRemoved:
		return &signaling.Error{Code: signaling.CodeRemoved, Message: "a teacher removed the participant"}
	case ReasonBanned:
		return &signaling.Error{Code: signaling.CodeBanned, Message: "a teacher banned the participant from this lesson"}
	case ReasonMeetingEnded:
		return &signaling.Error{Code: signaling.CodeMeetingEnded, Message: "the lesson has ended"}
	default:
		return &signaling.Error{Code: signaling.CodeSessionEnded, Message: "the session is not in the roster"}
	}
}

// IsMember reports whether the participant is in the roster. p may be nil.
func (p *Participant) IsMember() bool { return p != nil && p.Session.ID != "" }

// HasSession reports whether the participant is in the roster with sessionID. p may be nil.
func (p *Participant) HasSession(sessionID string) bool {
	return p.IsMember() && p.Session.ID == sessionID
}

// FindEndedSession returns the ended session with sessionID, or nil. p may be nil.
func (p *Participant) FindEndedSession(sessionID string) *Session {
	if p == nil {
		return nil
	}
	index := slices.IndexFunc(p.EndedSessions, func(session Session) bool { return session.ID == sessionID })
	if index < 0 {
		return nil
	}
	return &p.EndedSessions[index]
}

// hasRenewalOf reports whether the client of sessionID has given that session up for a later one. p may be nil.
func (p *Participant) hasRenewalOf(sessionID string) bool {
	isRenewal := func(session Session) bool { return signaling.IsRenewalOf(session.ID, sessionID) }
	return p != nil && (isRenewal(p.Session) || slices.ContainsFunc(p.EndedSessions, isRenewal))
}

// SetVersion records the commit that wrote p. Until that version is known, the fields
// that refer to the commit are zero, also in the store.
func (p *Participant) SetVersion(version uint64) {
	p.Version = version
	if p.IsMember() {
		p.Session.setVersion(version)
	}
	for index := range p.EndedSessions {
		p.EndedSessions[index].setVersion(version)
	}
}

func (s *Session) setVersion(version uint64) {
	if s.JoinVersion == 0 {
		s.JoinVersion = version
	}
	if s.LastRequestVersion == 0 {
		s.LastRequestVersion = version
	}
	if s.LastCaptionVersion == 0 && s.LastCaptionRequestID != 0 {
		s.LastCaptionVersion = version
	}
}

// moveToLesson clears the decisions of an earlier lesson than lessonNumber.
func (p *Participant) moveToLesson(lessonNumber uint32) {
	if p.LessonNumber < lessonNumber {
		p.IsAdmitted, p.Permission, p.LessonNumber = false, "", lessonNumber
		p.Room, p.RoomMoves, p.Captioner = signaling.MainRoom, nil, false
		clear(p.Restrictions[:])
		if !p.IsMember() {
			p.Role = ""
		}
	}
}

func (p *Participant) isTeacher() bool { return p.IsMember() && p.Role == signaling.RoleTeacher }

func (p *Participant) isStudentOrViewer() bool {
	return p.IsMember() && (p.Role == signaling.RoleStudent || p.Role == signaling.RoleViewer)
}

// restrictState turns off the sources that the member may not use.
func restrictState(member *signaling.Member, settings signaling.Settings) signaling.MemberState {
	return signaling.MemberState{
		Microphone: member.Microphone && member.CanSpeak(settings),
		Camera:     member.Camera && member.CanUseCamera(settings),
		Screen:     member.Screen && member.CanShareScreen(settings),
	}
}
