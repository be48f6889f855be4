package auth

import "strings"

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
// The part of an ID before a period may name a school, so a prefix that ends within such a name does not cover school-1-b.math.
func MatchesMeetingPrefix(meetingID, prefix string) bool {
	suffix, hasPrefix := strings.CutPrefix(meetingID, prefix)
	if !hasPrefix || prefix == "" || suffix == "" {
		return hasPrefix
	}
	name, _, hasPeriod := strings.Cut(meetingID, ".")
	endsWithinSchoolName := hasPeriod && len(prefix) < len(name) && IsValidSchoolName(name)
	return !endsWithinSchoolName && (isIDSeparator(prefix[len(prefix)-1]) || isIDSeparator(suffix[0]))
}

func isIDSeparator(character byte) bool { return strings.IndexByte(IDSeparators, character) >= 0 }
