package engine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
)

func TestOnlyTheOutagesOfARecordedUplinkAreReported(t *testing.T) {
	for name, test := range map[string]struct {
		isStudent, isMuted, isLossless, recordsEveryone bool
		duration                                        time.Duration
		expectedReportCount                             int
	}{
		"short loss":                 {duration: 300 * time.Millisecond},
		"long loss":                  {duration: time.Second, expectedReportCount: 1},
		"lossless stall":             {duration: 3 * time.Second, isLossless: true},
		"long silence":               {duration: 7700 * time.Millisecond, isLossless: true, expectedReportCount: 3},
		"student":                    {duration: 8 * time.Second, isStudent: true},
		"recorded student's loss":    {duration: time.Second, isStudent: true, recordsEveryone: true, expectedReportCount: 1},
		"recorded student's silence": {duration: 7700 * time.Millisecond, isLossless: true, isStudent: true, recordsEveryone: true, expectedReportCount: 3},
		"muted teacher":              {duration: 8 * time.Second, isMuted: true},
	} {
		m := newWireMeeting(t, 1)
		microphone := m.addPublisher(signaling.SourceMicrophone, 1)
		microphone.client.isTeacher, m.recordsEveryone = !test.isStudent, test.recordsEveryone
		m.syncRoutes()
		m.advanceTime(5 * time.Second)
		microphone.setEnabled(!test.isMuted)
		reportCount, endTime := 0, m.now+test.duration
		microphone.client.getSession().meeting.state.EmitEvent = func(event *clusterpb.Event) {
			if m.handleEvent(event); event.GetUplinkOutage() != nil {
				reportCount++
			}
		}
		microphone.computeDelay = func(wireStamp, bool) time.Duration {
			if m.now < endTime && !test.isLossless {
				return lostDelay
			}
			return max(endTime-m.now, 0)
		}
		m.advanceTime(test.duration + 2*time.Second)
		require.Equal(t, test.expectedReportCount, reportCount, name)
	}
}
