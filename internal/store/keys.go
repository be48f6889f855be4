package store

import (
	"strconv"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// Key prefixes. Everything that a standby global controller mirrors is under
// ControlPrefix, so that one watch orders it against the leader key.
// Package events has the prefixes "h/" and "history/".
const (
	// ControlPrefix covers the keys that only the global leader writes.
	ControlPrefix = "c/"
	// AssignmentPrefix holds one assignment per meeting. The key's version is
	// the assignment epoch.
	AssignmentPrefix = ControlPrefix + "assignments/"
	// OwnerPrefix holds the name of each meeting's owner gateway. The key is
	// written only when the owner changes, and its version is the owner epoch.
	OwnerPrefix = ControlPrefix + "owners/"
	// MembershipPrefix covers the registrations and fences, which are read together.
	MembershipPrefix = ControlPrefix + "membership/"
	// NodePrefix holds one immutable record per incarnation. The key's revision is
	// the incarnation's.
	NodePrefix = MembershipPrefix + "nodes/"
	// NodeFencePrefix holds one key per fenced incarnation.
	NodeFencePrefix = MembershipPrefix + "node-fences/"
	// ZoneFencePrefix holds the latest fence of each zone.
	ZoneFencePrefix = MembershipPrefix + "zone-fences/"
	// CommitteePrefix holds one immutable record per committee of witnesses. The newest key is the current committee.
	CommitteePrefix = MembershipPrefix + "committees/"
	// OverflowPrefix holds the state of each overflow zone that is not stopped.
	OverflowPrefix = ControlPrefix + "overflow/"
	// DrainPrefix holds one key per node or zone that an operator drains.
	DrainPrefix = ControlPrefix + "drains/"
	// SchedulePrefix holds one key per announced lesson.
	SchedulePrefix = ControlPrefix + "schedules/"
	// RosterPrefix covers the keys that owner gateways write.
	RosterPrefix = "r/"
	// MemberCountPrefix holds each roster's member count as a decimal number. The
	// owner gateway writes it with the roster. Placement follows it to account for
	// joins that no load report includes yet.
	MemberCountPrefix = "m/"
	// RevocationPrefix holds one key per revoked token, named TOKEN_ID or MEETING_ID/TOKEN_ID, and TokenCutoffKey.
	// A token's value names the caller whose quota it uses, or is empty.
	RevocationPrefix = "k/"
	// SchoolPrefix holds one clusterpb.SchoolRecord per school, by name.
	SchoolPrefix = "schools/"
	// CoursePrefix holds the LTI deployment ID that owns each course's meeting, by meeting ID.
	CoursePrefix = "courses/"
	// UnauditedCoursePrefix holds an empty key for each key of CoursePrefix whose audit record may be missing, by meeting ID.
	UnauditedCoursePrefix = "unaudited-courses/"
	// NoncePrefix, in every group, holds the used nonces of LTI launches. They never move.
	NoncePrefix = "n/"

	// TokenCutoffKey holds a Unix second as a decimal number. Tokens that were issued before it are revoked.
	TokenCutoffKey = RevocationPrefix + "issued-before"
	// CorrectedTokenCutoffKey holds a TokenCutoff.
	CorrectedTokenCutoffKey = RevocationPrefix + "corrected-issued-before"
	// MeetingTokenCutoffKey holds a value of TokenCutoffKey, a space, and the Unix second that replaces that value for meeting tokens.
	MeetingTokenCutoffKey = RevocationPrefix + "meeting-issued-before"
	// RevocationNoticeKey, in a shard, holds the key of the latest revocation. Its watchers get every one.
	RevocationNoticeKey = "revocation-notice"
	// SchoolNoticeKey, in a shard, holds the version and the name of the latest write under SchoolPrefix. Its watchers get every one.
	SchoolNoticeKey = "school-notice"
	// LeaderKey holds the global leader's name. Its version is the leader epoch.
	LeaderKey = ControlPrefix + "leader"
	// TopologyKey holds a clusterpb.TopologyRecord. One of an earlier generation counts as absent.
	TopologyKey = MembershipPrefix + "topology"
	// RestoreHoldKey has an empty value. A restore writes it, and the leader deletes it once all earlier leases have expired.
	RestoreHoldKey = ControlPrefix + "restore-hold"
	// defragmentationKey holds the name of the member that is defragmenting.
	defragmentationKey = "defragmentation"
	// GenerationKey holds the store's format and the cluster generation: see FormatGeneration.
	GenerationKey = "generation"
	// GenerationIDKey holds Generation.ID. No other key sorts between GenerationKey and it.
	GenerationIDKey = GenerationKey + "-id"
	// BarrierKey has an empty value. It is written with every change that can falsify the
	// guards of another writer, so one comparison of its version replaces those of a whole group.
	BarrierKey = "barrier"
)

// RosterHeadSuffix names the roster key that holds the state that belongs to no participant.
const RosterHeadSuffix = "head"

// meetingIDTerminator ends the meeting ID in a roster key. Meeting IDs contain
// no control characters, so one meeting's prefix never covers another's keys.
const meetingIDTerminator = "\x00"

// GetAssignmentKey returns the key of a meeting's assignment.
func GetAssignmentKey(meetingID string) string { return AssignmentPrefix + meetingID }

// GetOwnerKey returns the key that guards a meeting's roster writes.
func GetOwnerKey(meetingID string) string { return OwnerPrefix + meetingID }

// GetScheduleKey returns the key of the schedule of the lesson with lessonKey, a lesson.FormatKey.
func GetScheduleKey(lessonKey string) string { return SchedulePrefix + lessonKey }

// GetMemberCountKey returns the key of a roster's member count.
func GetMemberCountKey(meetingID string) string { return MemberCountPrefix + meetingID }

// NewMemberCountPut returns the operation that stores a roster's member count.
func NewMemberCountPut(meetingID string, memberCount int) clientv3.Op {
	return clientv3.OpPut(GetMemberCountKey(meetingID), strconv.Itoa(memberCount))
}

// GetRosterPrefix returns the prefix of all roster keys of a meeting. The owner
// gateway chooses the suffixes. The global leader deletes the whole prefix
// together with the assignment when the meeting ends.
func GetRosterPrefix(meetingID string) string {
	return RosterPrefix + meetingID + meetingIDTerminator
}

// ParseRosterKey splits a roster key into the meeting ID and the suffix that
// follows GetRosterPrefix. It reports false for any other key.
func ParseRosterKey(key string) (meetingID, suffix string, isRosterKey bool) {
	remainder, hasPrefix := strings.CutPrefix(key, RosterPrefix)
	if !hasPrefix {
		return "", "", false
	}
	return strings.Cut(remainder, meetingIDTerminator)
}
