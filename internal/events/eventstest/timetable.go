package eventstest

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/galewood-learning/galemeet/internal/events"
	"github.com/galewood-learning/galemeet/internal/lesson"
	"github.com/galewood-learning/galemeet/internal/roster"
	"github.com/galewood-learning/galemeet/internal/store"
)

const (
	// BellSessionCount is the number of sessions that begin within 90 s.
	BellSessionCount = 180_000
	// CohortCount groups of BellSessionCount students have their lessons in turn.
	CohortCount = 3
	// subjectCount is the number of meeting IDs of one class.
	subjectCount = 8
)

// GenerateBell returns the joins and the leaves of the lessons that start together, each in the order of their times.
// Bells are an hour apart. Most lessons have 2 to 40 members, and one in 2,000 has 3,000.
func GenerateBell(bellIndex int) (joins, leaves []events.StoredEvent) {
	cohortIndex, startTime := bellIndex%CohortCount, time.Date(2026, 1, 1, bellIndex, 0, 0, 0, time.UTC)
	classRandom, timeRandom := rand.New(rand.NewPCG(uint64(cohortIndex), 0)), rand.New(rand.NewPCG(uint64(bellIndex), 1))
	for classIndex := 0; len(joins) < BellSessionCount; classIndex++ {
		memberCount := 2 + classRandom.IntN(39)
		if classIndex%2000 == 0 {
			memberCount = 3000
		}
		meetingID := fmt.Sprintf("school-%d.class-%d-%d.%d", classIndex%500, cohortIndex, classIndex/500, bellIndex/CohortCount%subjectCount)
		rosterKey := lesson.FormatKey(meetingID, startTime.UnixMilli())
		for range min(memberCount, BellSessionCount-len(joins)) {
			joinTime := startTime.Add(time.Duration(timeRandom.IntN(90_000)) * time.Millisecond)
			session := NewSession(startTime.UnixMilli(), fmt.Sprintf("s%012x", classRandom.Uint64()>>16), joinTime, 45*time.Minute)
			joins, leaves = append(joins, events.StoredEvent{RosterKey: rosterKey, Event: session[0]}), append(leaves, events.StoredEvent{RosterKey: rosterKey, Event: session[1]})
		}
	}
	for _, generated := range [][]events.StoredEvent{joins, leaves} {
		slices.SortFunc(generated, func(a, b events.StoredEvent) int { return int(a.UnixMs - b.UnixMs) })
	}
	return joins, leaves
}

// CommitInGroups writes store transactions of groupSize events, with one commit for each roster, evenly over duration.
func CommitInGroups(t testing.TB, client *store.Client, committed []events.StoredEvent, groupSize int, duration time.Duration) {
	startTime := time.Now()
	for firstIndex := 0; firstIndex < len(committed); firstIndex += groupSize {
		time.Sleep(time.Until(startTime.Add(duration * time.Duration(firstIndex) / time.Duration(len(committed)))))
		commits := map[string][]roster.Event{}
		for _, event := range committed[firstIndex:min(firstIndex+groupSize, len(committed))] {
			commits[event.RosterKey] = append(commits[event.RosterKey], event.Event)
		}
		var operations []clientv3.Op
		for rosterKey, commit := range commits {
			operations = append(operations, NewPut(t, store.FirstGeneration, rosterKey, commit...))
		}
		ApplyOperations(t, client, operations...)
	}
}
