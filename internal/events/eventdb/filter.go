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
	// MeetingIDPrefix matches like auth.MatchesMeetingPrefix.
	MeetingIDPrefix string
	// ExcludedSchoolNames has the schools whose meetings are omitted.
	ExcludedSchoolNames []string
	LessonID            int64
	ParticipantID       string
	// From is inclusive and To exclusive. They apply to a session's join, and to a lesson's first join.
	From, To time.Time
}

// schoolPrefixExpression is the meeting ID up to its first character that no school's name has, which is the period for a school's meeting.
const schoolPrefixExpression = "substr(meeting_id, 1, length(meeting_id) - length(ltrim(meeting_id, '" + auth.SchoolNameCharacters + "')) + 1)"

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
	if len(f.ExcludedSchoolNames) > 0 {
		placeholders := make([]string, len(f.ExcludedSchoolNames))
		for index, name := range f.ExcludedSchoolNames {
			placeholders[index] = arguments.bindValues("%s", name+".")
		}
		conditions = append(conditions, schoolPrefixExpression+" NOT IN ("+strings.Join(placeholders, ", ")+")")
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
	rangeStart := f.MeetingIDPrefix
	for character := '!'; character <= unicode.MaxASCII; character++ {
		meetingID, isLast := f.MeetingIDPrefix+string(character), character == unicode.MaxASCII
		if !isLast && auth.ValidateID("", "a"+string(character)) != nil {
			continue
		}
		if isMatch := !isLast && auth.MatchesMeetingPrefix(meetingID, f.MeetingIDPrefix); isMatch && rangeStart == "" {
			rangeStart = meetingID
		} else if !isMatch && rangeStart != "" {
			conditions, rangeStart = append(conditions, arguments.bindValues("meeting_id >= %s AND meeting_id < %s", max(rangeStart, minMeetingID), meetingID)), ""
		}
	}
	return conditions
}
