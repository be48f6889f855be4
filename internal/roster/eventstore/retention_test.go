package eventstore

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/store"
)

// addLesson writes one departure at each of offsets from startTime.
func (s *testStore) addLesson(meetingID string, startTime time.Time, offsets ...time.Duration) {
	for _, offset := range offsets {
		leave := s.newLeave(startTime.Add(offset))
		leave.LessonID = startTime.UnixMilli()
		s.addCommit(meetingID, leave)
		s.flush()
	}
}

func (s *testStore) expireAll(horizon, wallTime time.Time) {
	s.archiveAll(horizon, wallTime)
	s.runPass(func(key string) (string, error) { return s.ExpireArchive(s.t.Context(), key, horizon) })
}

func TestEventsOfLessonExpireWithItsLastEvent(t *testing.T) {
	for _, retention := range []time.Duration{time.Minute, 14 * day, 90 * day} {
		for _, duration := range []time.Duration{3 * time.Hour, 16 * time.Hour, 20 * day} {
			s, endTime := startTestStore(t, Options{HasLog: true}), friday.Add(duration)
			s.addLesson("math", friday.Add(-10*time.Minute), time.Minute)
			s.addLesson("math", friday, time.Minute, duration/2, duration)
			for index := range 2 * maxStepMeetingCount {
				s.addLesson(fmt.Sprint("short-", index), friday, time.Minute)
			}
			s.expireAll(endTime, endTime.Add(retention))
			require.Len(t, s.readLog("math", endTime.Add(retention)), 3, "retention %v, duration %v", retention, duration)
			require.Empty(t, s.readLog("short-0", endTime.Add(retention)))
			if duration > 3*time.Hour {
				require.LessOrEqual(t, s.countKeys(archivePrefix), 3, "the other meetings' records are deleted")
			}
			s.expireAll(endTime.Add(time.Second), endTime.Add(retention))
			require.Empty(t, s.readLog("math", endTime.Add(retention)))
			s.expireAll(endTime.Add(day), endTime.Add(day+retention))
			require.Zero(t, s.countKeys(logPrefix)+s.countKeys(archivePrefix)+s.countKeys(lastEventPrefix))
		}
	}
}

func TestArchiveKeepsRunningLessonWithoutLaterEvents(t *testing.T) {
	s, headKey := startTestStore(t, Options{HasLog: true}), store.GetRosterPrefix("math")+store.RosterHeadSuffix
	head, err := store.EncodeRecord(&clusterpb.RosterHeadRecord{LessonId: friday.UnixMilli()})
	require.NoError(t, err)
	s.flush(clientv3.OpPut(headKey, head))
	s.addLesson("math", friday, time.Minute)
	s.expireAll(friday.Add(2*day), friday.Add(3*day))
	require.Len(t, s.readLog("math", friday.Add(3*day)), 1)
	s.flush(clientv3.OpDelete(headKey))
	s.expireAll(friday.Add(2*day), friday.Add(3*day))
	require.Zero(t, s.countKeys(archivePrefix))
}
