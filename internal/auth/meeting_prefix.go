package auth

import "strings"

// IDSeparators has the characters of an ID that are neither letters nor digits.
const IDSeparators = "-_.:@+="

// MatchesMeetingPrefix reports whether a token with prefix covers meetingID. The empty prefix covers every ID.
// Any other must end at a boundary of the ID, so that school-1 covers school-1 and school-1.math, but not school-12.
func MatchesMeetingPrefix(meetingID, prefix string) bool {
	suffix, hasPrefix := strings.CutPrefix(meetingID, prefix)
	return hasPrefix && (prefix == "" || suffix == "" || isIDSeparator(prefix[len(prefix)-1]) || isIDSeparator(suffix[0]))
}

func isIDSeparator(character byte) bool { return strings.IndexByte(IDSeparators, character) >= 0 }
