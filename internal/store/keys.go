package store

import "strings"

// Key prefixes. Everything that a standby global controller mirrors is under
// ControlPrefix, so that one watch orders it against the leader key.
const (
	// ControlPrefix covers the keys that only the global leader writes.
	ControlPrefix = "c/"
	// AssignmentPrefix holds one assignment per meeting. The key's version is
	// the assignment epoch.
	AssignmentPrefix = ControlPrefix + "assignments/"
	// OwnerPrefix holds the name of each meeting's owner gateway. The key is
	// written only when the owner changes, and its version is the owner epoch.
	OwnerPrefix = ControlPrefix + "owners/"
	// NodePrefix holds the latest registration of each forwarder and gateway.
	NodePrefix = ControlPrefix + "nodes/"
	// FencePrefix holds the fences of incarnations and zones.
	FencePrefix = ControlPrefix + "fences/"
	// ZonePrefix holds the state of each overflow or draining zone.
	ZonePrefix = ControlPrefix + "zones/"
	// RosterPrefix covers the keys that owner gateways write.
	RosterPrefix = "r/"

	// LeaderKey holds the global leader's name. Its version is the leader epoch.
	LeaderKey = ControlPrefix + "leader"
	// GenerationKey holds the cluster generation as a decimal number.
	GenerationKey = "generation"
)

// meetingIDTerminator ends the meeting ID in a roster key. Meeting IDs contain
// no control characters, so one meeting's prefix never covers another's keys.
const meetingIDTerminator = "\x00"

// GetAssignmentKey returns the key of a meeting's assignment.
func GetAssignmentKey(meetingID string) string { return AssignmentPrefix + meetingID }

// GetOwnerKey returns the key that guards a meeting's roster writes.
func GetOwnerKey(meetingID string) string { return OwnerPrefix + meetingID }

// GetNodeKey returns the key of a node's registration.
func GetNodeKey(nodeName string) string { return NodePrefix + nodeName }

// GetZoneKey returns the key of a zone's state.
func GetZoneKey(zoneName string) string { return ZonePrefix + zoneName }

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
