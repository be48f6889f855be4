package admin

import (
	"errors"
	"fmt"
	"sort"
	"time"
	_ "time/tzdata" // A container may have no time zone files.

	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/events/eventdb"
)

// AttendanceQuery is an eventdb.Filter as a caller types it.
type AttendanceQuery struct {
	MeetingID, MeetingIDPrefix, ParticipantID string
	LessonID                                  int64
	// From and To are times of RFC 3339, or dates in TimeZone, which defaults to UTC. A date includes its whole day.
	From, To, TimeZone string
}

// ParseFilter validates the query.
func (q AttendanceQuery) ParseFilter() (filter eventdb.Filter, err error) {
	filter = eventdb.Filter{MeetingID: q.MeetingID, MeetingIDPrefix: q.MeetingIDPrefix, ParticipantID: q.ParticipantID, LessonID: q.LessonID}
	for name, id := range map[string]string{"meeting ID": q.MeetingID, "meeting prefix": q.MeetingIDPrefix, "participant ID": q.ParticipantID} {
		if err := auth.ValidateID(name, id); id != "" && err != nil {
			return filter, RejectInput(err)
		}
	}
	if q.LessonID != 0 && q.MeetingID == "" {
		return filter, RejectInput(errors.New("a lesson ID needs its meeting ID"))
	}
	filter.From, filter.To, err = parseTimeRange(q.From, q.To, q.TimeZone)
	return filter, err
}

// parseTimeRange returns a half-open interval. An empty text gives the zero time.
func parseTimeRange(fromText, toText, timeZone string) (from, to time.Time, err error) {
	location, err := time.LoadLocation(timeZone)
	if err != nil {
		return from, to, RejectInput(fmt.Errorf("the time zone is %.40q; expected a name such as Europe/Berlin", timeZone))
	}
	if from, err = parseTimeOrDate("from", fromText, location, 0); err == nil {
		to, err = parseTimeOrDate("to", toText, location, 1)
	}
	if err == nil && toText != "" && !to.After(from) {
		err = RejectInput(fmt.Errorf("to is %s; expected a time after from", toText))
	}
	return from, to, err
}

// parseTimeOrDate returns the zero time for an empty text, and for a date the start of the day that is dayOffset days later.
func parseTimeOrDate(name, text string, location *time.Location, dayOffset int) (time.Time, error) {
	if date, err := time.Parse(time.DateOnly, text); err == nil {
		return findDayStart(date.AddDate(0, 0, dayOffset), location), nil
	}
	parsed, err := time.Parse(time.RFC3339, text)
	if err != nil && text != "" {
		return parsed, RejectInput(fmt.Errorf("%s is %.40q; expected a date such as 2030-09-02, or a time such as 2030-09-02T08:00:00+02:00", name, text))
	}
	return parsed, nil
}

// findDayStart returns the first instant in location whose date is at least that of the UTC midnight date.
// time.Date returns an unspecified one if a change of the offset skips or repeats that midnight.
func findDayStart(date time.Time, location *time.Location) time.Time {
	const day = 24 * time.Hour
	getTime := func(minuteCount int) time.Time {
		return date.Add(time.Duration(minuteCount)*time.Minute - day).In(location)
	}
	return getTime(sort.Search(int(2*day/time.Minute), func(minuteCount int) bool {
		at := getTime(minuteCount)
		_, offsetSeconds := at.Zone()
		return at.Unix()+int64(offsetSeconds) >= date.Unix()
	}))
}
