package auth

import (
	"slices"
	"strings"
)

// IDSeparators has the characters of an ID that are neither letters nor digits.
const IDSeparators = "-_.:@+="

// The syntax of a school's name. It excludes the period, so that no school's meeting ID prefix covers another's.
const (
	SchoolNameCharacters = "abcdefghijklmnopqrstuvwxyz0123456789-_"
	MaxSchoolNameBytes   = 32
)

// IsValidSchoolName reports whether name has 1 to MaxSchoolNameBytes of SchoolNameCharacters, and does not start with a separator.
func IsValidSchoolName(name string) bool {
	return name != "" && len(name) <= MaxSchoolNameBytes && !isIDSeparator(name[0]) && strings.Trim(name, SchoolNameCharacters) == ""
}

// MatchesMeetingPrefix reports whether a token with prefix covers meetingID. The empty prefix covers every ID.
// Any other must end at a boundary of the ID, so that school-1 covers school-1 and school-1.math, but not school-12.
func MatchesMeetingPrefix(meetingID, prefix string) bool {
	suffix, hasPrefix := strings.CutPrefix(meetingID, prefix)
	return hasPrefix && (prefix == "" || suffix == "" || isIDSeparator(prefix[len(prefix)-1]) || isIDSeparator(suffix[0]))
}

// ListNestedNamePrefixes returns the starts of the school names that are longer than prefix, and that it matches.
// A token with prefix does not cover the meetings of a registered school with such a name.
func ListNestedNamePrefixes(prefix string) []string {
	switch {
	case !IsValidSchoolName(prefix):
		return nil
	case isIDSeparator(prefix[len(prefix)-1]):
		return []string{prefix}
	}
	return []string{prefix + "-", prefix + "_"}
}

// ParseSchoolName returns the part of meetingID before its first period, or "" unless that is a valid name.
func ParseSchoolName(meetingID string) string {
	if name, _, hasPeriod := strings.Cut(meetingID, "."); hasPeriod && IsValidSchoolName(name) {
		return name
	}
	return ""
}

// IsSchoolMeeting reports whether meetingID belongs to one of sortedNames.
func IsSchoolMeeting(meetingID string, sortedNames []string) bool {
	if len(sortedNames) == 0 {
		return false
	}
	_, isFound := slices.BinarySearch(sortedNames, ParseSchoolName(meetingID))
	return isFound
}

func isIDSeparator(character byte) bool { return strings.IndexByte(IDSeparators, character) >= 0 }

// IsInNestedName reports whether a token with prefix, which must match meetingID, covers it only while its school's name is unregistered.
func IsInNestedName(meetingID, prefix string) bool {
	return prefix != "" && len(ParseSchoolName(meetingID)) > len(prefix)
}
