package eventdb

import (
	"fmt"
	"strings"
	"time"
	"unicode"

	"github.com/galewood-learning/galemeet/internal/auth"
)

// Filter selects sessions or lessons. A field with the zero value selects all.
type Filter struct {
	MeetingID string
	// MeetingIDPrefix matches like that of an API token. If that is narrower than CallerPrefix, both must match.
	MeetingIDPrefix, CallerPrefix string
	LessonID                      int64
	ParticipantID                 string
	// From is inclusive and To exclusive. They apply to a session's join, and to a lesson's first join.
	From, To time.Time
}

// noSchoolNameCondition excludes the meeting IDs that start with a school's name and a period. It does not check the first character.
var noSchoolNameCondition = fmt.Sprintf("ltrim(substr(meeting_id, 1, %d), '%s') NOT LIKE '.%%'", auth.MaxSchoolNameBytes+1, auth.SchoolNameCharacters)

// queryArguments collects the values of a query's placeholders.
type queryArguments []any

// bindValues returns template with each %s replaced by a placeholder for one of values.
func (a *queryArguments) bindValues(template string, values ...any) string {
	placeholders := make([]any, len(values))
	for index, value := range values {
		*a = append(*a, value)
		placeholders[index] = fmt.Sprintf("$%d", len(*a))
	}
	return fmt.Sprintf(template, placeholders...)
}

// formatCondition returns the condition for the fields that sessions and lessons share, without MeetingIDPrefix.
func (f *Filter) formatCondition(arguments *queryArguments, timeColumn string) string {
	conditions := []string{"true"}
	if f.MeetingID != "" {
		conditions = append(conditions, arguments.bindValues("meeting_id = %s", f.MeetingID))
	}
	if f.CallerPrefix != "" && f.CallerPrefix != f.MeetingIDPrefix {
		callerFilter := Filter{MeetingIDPrefix: f.CallerPrefix}
		conditions = append(conditions, "("+strings.Join(callerFilter.listPrefixConditions(arguments, ""), " OR ")+")")
	}
	if f.LessonID != 0 {
		conditions = append(conditions, arguments.bindValues("lesson_id = %s", f.LessonID))
	}
	if !f.From.IsZero() {
		conditions = append(conditions, arguments.bindValues(timeColumn+" >= %s", f.From.UnixMilli()))
	}
	if !f.To.IsZero() {
		conditions = append(conditions, arguments.bindValues(timeColumn+" < %s", f.To.UnixMilli()))
	}
	return strings.Join(conditions, " AND ")
}

// listPrefixConditions returns one condition for each range of meeting IDs from minMeetingID on that MeetingIDPrefix matches.
// One range for the whole prefix would make school-1 read the index entries of school-10 to school-199.
func (f *Filter) listPrefixConditions(arguments *queryArguments, minMeetingID string) []string {
	if f.MeetingIDPrefix == "" {
		return []string{"true"}
	}
	var conditions []string
	// rangeRestriction is empty if the range from rangeStart on does not match.
	rangeStart, rangeRestriction := f.MeetingIDPrefix, "true"
	for character := '!'; character <= unicode.MaxASCII; character++ {
		meetingID, isLast, restriction := f.MeetingIDPrefix+string(character), character == unicode.MaxASCII, ""
		switch {
		case isLast:
		case auth.ValidateID("", "a"+string(character)) != nil:
			continue
		case auth.MatchesMeetingPrefix(meetingID+".", f.MeetingIDPrefix):
			restriction = "true"
		case auth.MatchesMeetingPrefix(meetingID, f.MeetingIDPrefix):
			restriction = noSchoolNameCondition
		}
		if restriction == rangeRestriction {
			continue
		}
		if rangeRestriction != "" {
			conditions = append(conditions, arguments.bindValues("meeting_id >= %s AND meeting_id < %s AND ", max(rangeStart, minMeetingID), meetingID)+rangeRestriction)
		}
		rangeStart, rangeRestriction = meetingID, restriction
	}
	return conditions
}
