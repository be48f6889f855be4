package lesson

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
)

func TestResolveChangesLessonAtBoundary(t *testing.T) {
	const minuteMs = 60_000
	for name, test := range map[string]struct{ endMinute, nextStartMinute, expectedBoundaryMinute int64 }{
		"break":               {45, 60, 45},
		"no break":            {60, 60, 55},
		"overlap":             {90, 60, 55},
		"long break":          {45, 120, 60},
		"no end":              {0, 60, 45},
		"no end, short first": {0, 10, 5},
		"no end, long break":  {0, 180, 120},
	} {
		lessons := []Lesson{{ID: 7, EndUnixMs: test.endMinute * minuteMs}, {ID: 3, StartUnixMs: test.nextStartMinute * minuteMs}}
		boundary := test.expectedBoundaryMinute * minuteMs
		actualIDs := []int64{Resolve(lessons, -1e12), Resolve(lessons, boundary-1), Resolve(lessons, boundary), Resolve(lessons, 1e12)}
		require.Equal(t, []int64{7, 7, 3, 3}, actualIDs, name)
	}
	require.Zero(t, Resolve(nil, 1))
}

func TestParseKeyInvertsFormatKey(t *testing.T) {
	for _, expectedLessonID := range []int64{0, 1914566400000} {
		meetingID, lessonID := ParseKey(FormatKey("math-7", expectedLessonID))
		require.Equal(t, []any{"math-7", expectedLessonID}, []any{meetingID, lessonID})
	}
}

func TestDecodedLessonsAreFoundByIDAndStart(t *testing.T) {
	policy := signaling.LessonPolicy{Settings: signaling.Settings{Lobby: true, TeacherAbsence: signaling.AbsenceEnd}, BannedIDs: []string{"s1"}}
	lessons := DecodeAll([]*clusterpb.Lesson{{Id: 9, StartUnixMs: 1}, {Id: 2, Title: "Fractions", StartUnixMs: 5, EndUnixMs: 8, Policy: ConvertPolicy(policy)}})
	require.Equal(t, &Lesson{2, "Fractions", 5, 8, policy, Status{}}, Find(lessons, 2))
	require.Equal(t, Find(lessons, 2), FindNext(lessons, 1))
	require.Nil(t, FindNext(lessons, 5))
}
