package admin

import (
	"encoding/csv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAttendanceCSVNeutralizesFormulas(t *testing.T) {
	joinedAt := time.Date(2030, 9, 2, 8, 0, 0, 900e6, time.UTC)
	for name, expectedCell := range map[string]string{
		`Anne-Marie "Mia", Jr.`: `Anne-Marie "Mia", Jr.`,
		"=1+1":                  "'=1+1",
		"  @SUM(A1)":            "'  @SUM(A1)",
		"-2":                    "'-2",
		"a;+3":                  "a;'+3",
		`a;"=4"`:                `a;'"=4"`,
	} {
		var output strings.Builder
		require.NoError(t, WriteAttendanceCSV(&output, []Attendance{{"p", name, "student", joinedAt, joinedAt.Add(89200 * time.Millisecond), "left", 7, ""}}, false))
		require.True(t, strings.HasPrefix(output.String(), "\xef\xbb\xbfparticipant_id,"))
		rows, err := csv.NewReader(strings.NewReader(output.String())).ReadAll()
		require.NoError(t, err)
		require.Equal(t, []string{"p", expectedCell, "student", "2030-09-02T08:00:00Z", "2030-09-02T08:01:30Z", "90", "left", "7"}, rows[1])
	}
}
