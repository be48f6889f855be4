package admin

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDateIncludesExactlyItsDayAtMidnightTransitions(t *testing.T) {
	for _, timeZone := range []string{"America/Santiago", "America/Havana", "Asia/Beirut", "Africa/Cairo", "Atlantic/Azores", "Europe/Berlin", "Asia/Amman"} {
		location, err := time.LoadLocation(timeZone)
		require.NoError(t, err)
		formatDate := func(at time.Time) string { return at.In(location).Format(time.DateOnly) }
		for day := time.Date(2021, 1, 1, 0, 0, 0, 0, time.UTC); day.Year() < 2028; day = day.AddDate(0, 0, 1) {
			date := day.Format(time.DateOnly)
			from, to, err := parseTimeRange(date, date, timeZone)
			require.NoError(t, err)
			require.Equal(t, []string{day.AddDate(0, 0, -1).Format(time.DateOnly), date, date, day.AddDate(0, 0, 1).Format(time.DateOnly)},
				[]string{formatDate(from.Add(-1)), formatDate(from), formatDate(to.Add(-1)), formatDate(to)}, timeZone)
		}
	}
}
