package quality

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
)

type metrics = signaling.QualityMetrics

// newClass returns a teacher p1 and five students who watch p1, each with 30 unimpaired periods of 10 s.
func newClass() []Session {
	sessions := make([]Session, 6)
	for index := range sessions {
		sessions[index] = Session{ParticipantID: fmt.Sprint("p", index+1), Role: "student", MemberIndex: uint32(index + 1)}
		for periodIndex := range int64(30) {
			sessions[index].Periods = append(sessions[index].Periods, Period{periodIndex * 10_000, metrics{DurationMs: 10_000, WatchedIndex: uint32(min(index, 1)), RoundTripMs: 40}, "f1"})
		}
	}
	sessions[0].Role = "teacher"
	return sessions
}

// impairSessions sets the metrics from 100 s until endSeconds.
func impairSessions(sessions []Session, endSeconds int, impaired metrics) {
	for _, session := range sessions {
		for index := 10; index < endSeconds/10; index++ {
			period := &session.Periods[index]
			impaired.DurationMs, impaired.WatchedIndex = period.DurationMs, period.WatchedIndex
			period.QualityMetrics = impaired
		}
	}
}

func addEvents(sessions []Session, kind Kind) {
	for index := range sessions {
		sessions[index].Events = []Event{{105_000, kind, "f1"}}
	}
}

func TestDiagnoseLesson(t *testing.T) {
	lossy := metrics{DownlinkLossPermille: 80, FreezeMs: 1000}
	for name, test := range map[string]struct {
		impairClass func([]Session)
		// expected has "KIND SUBJECT START_S-END_S AFFECTED_COUNT FREEZE_MS".
		expected []string
	}{
		"unimpaired": {func(s []Session) {
			impairSessions(s, 300, metrics{DownlinkLossPermille: 10, UplinkDeficitPermille: 300, RoundTripMs: 600})
		}, nil},
		"one sample": {func(s []Session) { s[1].Periods[0].DurationMs, s[1].Periods[0].DownlinkDeficitPermille = 5000, 900 }, nil},
		"teacher's uplink": {func(s []Session) {
			impairSessions(s[:1], 160, metrics{UplinkDeficitPermille: 850, RoundTripMs: 900})
			impairSessions(s[1:], 110, metrics{FreezeMs: 2000})
		}, []string{"uplink p1 100-160 6 10000"}},
		"uplink that nobody watches": {func(s []Session) {
			impairSessions(s[1:2], 160, metrics{UplinkLossPermille: 100})
			impairSessions(s[2:3], 130, metrics{FreezeMs: 3000})
		}, []string{"unknown  100-130 1 9000", "uplink p2 100-160 1 0"}},
		"two downlinks": {func(s []Session) { impairSessions(s[1:3], 120, lossy) }, []string{"downlink p2 100-120 1 2000", "downlink p3 100-120 1 2000"}},
		"most downlinks, and one that stays lossy": {func(s []Session) {
			impairSessions(s[1:], 140, lossy)
			impairSessions(s[5:], 300, metrics{DownlinkLossPermille: 50})
		}, []string{"shared_path f1 100-140 4 16000", "downlink p6 100-300 1 0"}},
		"half of the downlinks, before the others report": {func(s []Session) {
			impairSessions(s[3:], 120, lossy)
			for index := range 3 {
				s[index].Periods = s[index].Periods[:2]
			}
		}, []string{"downlink p4 100-120 1 2000", "downlink p5 100-120 1 2000", "downlink p6 100-120 1 2000"}},
		"teacher's CPU": {func(s []Session) {
			impairSessions(s[:1], 120, metrics{CPULimitPermille: 1000})
			impairSessions(s[1:2], 110, metrics{FreezeMs: 500})
		}, []string{"cpu p1 100-120 2 500"}},
		"round trip":           {func(s []Session) { impairSessions(s[1:2], 120, metrics{RoundTripMs: 1500}) }, []string{"round_trip p2 100-120 1 0"}},
		"failover":             {func(s []Session) { addEvents(s, KindFailover); impairSessions(s[1:3], 120, lossy) }, []string{"failover f1 105-105 6 4000"}},
		"publisher's failover": {func(s []Session) { addEvents(s[:1], KindFailover); impairSessions(s[1:], 110, metrics{FreezeMs: 900}) }, []string{"failover f1 105-105 6 4500"}},
		"move without freezes": {func(s []Session) { addEvents(s, KindMove) }, nil},
		"takeover":             {func(s []Session) { addEvents(s, KindTakeover); impairSessions(s[1:], 110, metrics{FreezeMs: 900}) }, []string{"takeover f1 105-105 6 4500"}},
	} {
		t.Run(name, func(t *testing.T) {
			sessions := newClass()
			test.impairClass(sessions)
			var labels []string
			for _, c := range DiagnoseLesson(sessions) {
				labels = append(labels, fmt.Sprintf("%s %s %d-%d %d %d", c.Kind, c.ParticipantID+c.Server, c.StartUnixMs/1000, c.EndUnixMs/1000, c.AffectedCount, c.FreezeMs))
				require.Contains(t, c.Description, c.ParticipantID+c.Server)
			}
			require.Equal(t, test.expected, labels)
		})
	}
}
