package lesson

import (
	"strconv"
	"strings"
)

// KeySeparator occurs in no meeting ID.
const KeySeparator = "/"

// FormatKey returns the key of a lesson's assignment and roster, such as "math-7b/1914566400000".
// A lessonID of zero gives meetingID, the key of the meeting's unscheduled use. Users never see a key.
func FormatKey(meetingID string, lessonID int64) string {
	if lessonID == 0 {
		return meetingID
	}
	return meetingID + KeySeparator + strconv.FormatInt(lessonID, 10)
}

// ParseKey is the inverse of FormatKey. It returns any other key whole, as meetingID.
func ParseKey(key string) (meetingID string, lessonID int64) {
	if meetingID, suffix, hasSuffix := strings.Cut(key, KeySeparator); hasSuffix {
		if lessonID, err := strconv.ParseInt(suffix, 10, 64); err == nil {
			return meetingID, lessonID
		}
	}
	return key, 0
}
