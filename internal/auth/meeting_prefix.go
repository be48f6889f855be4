package auth

import "strings"

// IDSeparators has the characters of an ID that are neither letters nor digits.
const IDSeparators = "-_.:@+="

const schoolNameCharacters = "abcdefghijklmnopqrstuvwxyz0123456789-_"

// MatchesMeetingPrefix reports whether a token with prefix covers meetingID. The empty prefix covers every ID.
// Any other must end at a boundary of the ID, so that school-1 covers school-1 and school-1.math, but not school-12.
// The part of an ID before a period may name a school, so a prefix that ends within such a name does not cover school-1-b.math.
func MatchesMeetingPrefix(meetingID, prefix string) bool {
	suffix, hasPrefix := strings.CutPrefix(meetingID, prefix)
	if !hasPrefix || prefix == "" || suffix == "" {
		return hasPrefix
	}
	endsWithinSchoolName := strings.Contains(suffix, ".") && strings.Trim(meetingID[:len(prefix)+1], schoolNameCharacters) == ""
	return !endsWithinSchoolName && (isIDSeparator(prefix[len(prefix)-1]) || isIDSeparator(suffix[0]))
}

func isIDSeparator(character byte) bool { return strings.IndexByte(IDSeparators, character) >= 0 }
