package eventstore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReadLogReturnsEventsOfWritersWithFastClocks(t *testing.T) {
	s := startTestStore(t, Options{HasLog: true})
	offsets := []time.Duration{0, time.Hour, 2 * time.Hour, 3 * time.Hour, day, day + time.Hour, 40 * day, 3650 * day}
	for _, offset := range offsets {
		for _, meetingID := range []string{"art", "math", "math-2"} {
			s.addCommit(meetingID, s.newLeave(friday.Add(offset)))
		}
	}
	s.flush()
	events := s.readLog("math", friday)
	require.Equal(t, len(offsets), len(events))

	// A worker with a fast clock moves some of the records to the archive.
	s.archiveAll(friday.Add(-14*day), friday.Add(50*day))
	s.archiveAll(friday.Add(-14*day), friday.Add(100*day))
	archiveKeyCount, _ := s.measurePrefix(getArchiveDayPrefix(friday.Add(40 * day)))
	require.Positive(t, archiveKeyCount)
	require.ElementsMatch(t, listIdentities(events), listIdentities(s.readLog("math", friday)))
}
