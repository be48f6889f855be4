package eventstore

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/roster"
	"github.com/galewood-learning/galemeet/internal/store"
	"github.com/galewood-learning/galemeet/internal/store/storetest"
)

const day = 24 * time.Hour

var friday = time.Date(2030, 1, 4, 9, 30, 0, 0, time.UTC)

// testStore writes events as roster commits do.
type testStore struct {
	*Store
	t       testing.TB
	member  *store.Member
	options Options
	random  *rand.Rand
	pending []clientv3.Op
	// commitCount makes the commit IDs unique.
	commitCount int64
}

func startTestStore(t testing.TB, options Options) *testStore {
	member := storetest.StartMember(t)
	return &testStore{Store: New(storetest.Connect(t, member)), t: t, member: member, options: options, random: rand.New(rand.NewPCG(1, 2))}
}

// newLeave returns the end of a session of about 45 minutes. IDs and names are random letters, which compress worse than real ones.
func (s *testStore) newLeave(wallTime time.Time) roster.Event {
	createWord := func(length int) string {
		letters := make([]byte, length)
		for index := range letters {
			letters[index] = byte('a' + s.random.IntN(26))
		}
		return string(letters)
	}
	lessonID := wallTime.Add(-45 * time.Minute).Truncate(time.Minute).UnixMilli()
	return roster.Event{
		Kind: roster.EventLeft, UnixMs: wallTime.UnixMilli(), JoinUnixMs: lessonID + s.random.Int64N(90_000), LessonID: lessonID, Role: signaling.RoleStudent, Detail: "left",
		ParticipantID: fmt.Sprintf("student-%08d", s.random.IntN(1e8)), Name: createWord(7) + " " + createWord(9),
	}
}

func (s *testStore) addCommit(meetingID string, events ...roster.Event) {
	s.commitCount++
	s.options.AddRecords(meetingID, store.NewVersion(store.FirstGeneration, s.commitCount), events, time.Time{}, func(key string, record proto.Message) {
		value, err := store.EncodeRecord(record)
		require.NoError(s.t, err)
		if slices.ContainsFunc(s.pending, func(put clientv3.Op) bool { return string(put.KeyBytes()) == key }) {
			s.flush() // A transaction may write a key only once.
		}
		s.pending = append(s.pending, clientv3.OpPut(key, value))
	})
	if len(s.pending) >= 200 {
		s.flush()
	}
}

func (s *testStore) flush(operations ...clientv3.Op) {
	require.NoError(s.t, s.member.GetClient().Attempt(s.t.Context(), func(ctx context.Context, etcd *clientv3.Client) error {
		_, err := etcd.Txn(ctx).Then(append(s.pending, operations...)...).Commit()
		return err
	}))
	s.pending = nil
}

// runPass calls runStep until it has no more work.
func (s *testStore) runPass(runStep func(startKey string) (string, error)) {
	for key, err := runStep(""); assert.NoError(s.t, err) && key != ""; key, err = runStep(key) {
	}
}

func (s *testStore) archiveAll(horizon, wallTime time.Time) {
	s.runPass(func(key string) (string, error) { return s.ArchiveLog(s.t.Context(), key, horizon, wallTime) })
}

func (s *testStore) queueAll() {
	s.runPass(func(key string) (string, error) { return s.QueueOutbox(s.t.Context(), key) })
}

func (s *testStore) readLog(meetingID string, wallTime time.Time) []Event {
	events, err := s.ReadLog(s.t.Context(), meetingID, wallTime)
	require.NoError(s.t, err)
	return events
}

func (s *testStore) listBacklog() (events []Event) {
	for sequenceNumber := uint64(0); ; {
		page, err := s.ReadBacklog(s.t.Context(), sequenceNumber)
		require.NoError(s.t, err)
		if len(page.Events) == 0 {
			require.EqualValues(s.t, len(events), page.BacklogCount)
			return events
		}
		events, sequenceNumber = append(events, page.Events...), page.SequenceNumber+uint64(len(page.Events))
	}
}

func (s *testStore) measurePrefix(prefix string) (keyCount, byteCount int) {
	snapshot, err := s.client.Read(s.t.Context(), prefix)
	require.NoError(s.t, err)
	for _, entry := range snapshot.Entries {
		byteCount += len(entry.Key) + len(entry.Value)
	}
	return len(snapshot.Entries), byteCount
}

func runTwiceAtOnce(run func()) {
	var workers sync.WaitGroup
	workers.Go(run)
	workers.Go(run)
	workers.Wait()
}

func TestArchiveKeepsEveryEventUntilItExpires(t *testing.T) {
	s, monday := startTestStore(t, Options{HasLog: true}), friday.Add(3*day)
	// The first two IDs share a bucket.
	meetingIDs := []string{"math", "", "assembly", FleetID}
	for index := 0; meetingIDs[1] == ""; index++ {
		if candidate := fmt.Sprint("math-", index); getArchiveKey("", candidate) == getArchiveKey("", "math") {
			meetingIDs[1] = candidate
		}
	}
	for _, wallTime := range []time.Time{friday, friday.Add(time.Hour), friday.Add(14*time.Hour + 29*time.Minute), friday.Add(15 * time.Hour), monday} {
		for index := range 50 {
			s.addCommit(fmt.Sprint("tutoring-", index), s.newLeave(wallTime))
			s.addCommit(meetingIDs[index%2], s.newLeave(wallTime), s.newLeave(wallTime))
			s.addCommit("assembly", slices.Collect(func(yield func(roster.Event) bool) {
				for range 30 {
					yield(s.newLeave(wallTime))
				}
			})...)
		}
		s.flush()
		_, err := s.AddChanges(t.Context(), []Event{{MeetingID: FleetID, TokenID: "token", Event: roster.Event{Kind: KindChanged, UnixMs: wallTime.UnixMilli()}}})
		require.NoError(t, err)
	}
	expected := map[string][]Event{}
	for _, meetingID := range meetingIDs {
		expected[meetingID] = s.readLog(meetingID, monday)
	}
	require.Len(t, expected["math"], 5*50)

	runTwiceAtOnce(func() { s.archiveAll(monday.Add(-14*day), monday) })
	logKeyCount, _ := s.measurePrefix(logPrefix)
	require.Equal(t, 3*50+1, logKeyCount, "only the present hour stays in the log")
	assemblyKeyCount, _ := s.measurePrefix(getArchiveKey("2030-01-04", "assembly"))
	require.Greater(t, assemblyKeyCount, 1, "a full record moves to a key of its own")
	for meetingID, events := range expected {
		require.ElementsMatch(t, listIdentities(events), listIdentities(s.readLog(meetingID, monday)))
	}
	require.Equal(t, expected[FleetID], s.readLog(FleetID, monday))
	require.Subset(t, s.readLog("math", monday), expected["math"])

	horizon := friday.Add(15 * time.Hour)
	s.archiveAll(horizon, monday)
	require.Len(t, s.readLog("math", monday), 2*50, "the reader takes the retention time from the store")
	deletedCount, err := s.DeleteArchive(t.Context(), horizon)
	require.NoError(t, err)
	require.Positive(t, deletedCount)
	fridayKeyCount, _ := s.measurePrefix(archivePrefix + "2030-01-04")
	require.Zero(t, fridayKeyCount)
	require.Len(t, s.readLog("math", monday), 2*50)
}

// listIdentities returns one string per hundred events, which compare faster than the events.
func listIdentities(events []Event) (digests []string) {
	lines := make([]string, len(events))
	for index, event := range events {
		lines[index] = fmt.Sprint(event)
	}
	slices.Sort(lines)
	for chunk := range slices.Chunk(lines, 100) {
		digests = append(digests, fmt.Sprint(chunk))
	}
	return digests
}

func TestDefaultRetentionFitsHalfOfQuota(t *testing.T) {
	const lessonCount, lessonSize, sessionsPerDay = 200, 20, 2_400_000
	s := startTestStore(t, Options{HasLog: true, HasOutbox: true})
	for index := range lessonCount * lessonSize {
		leave := s.newLeave(friday.Add(time.Duration(index) * 7 * time.Millisecond))
		s.addCommit(fmt.Sprintf("school-%04d-math-7b", index%lessonCount), leave)
	}
	s.flush()
	s.archiveAll(time.Time{}, friday.Add(day))
	s.queueAll()
	_, archiveBytes := s.measurePrefix(archivePrefix)
	_, queueBytes := s.measurePrefix(queuePrefix)
	// A session has two events in the queue, which keeps 3 days. The database's pages add up to a third.
	totalBytes := int64(14*archiveBytes+3*2*queueBytes) * sessionsPerDay / (lessonCount * lessonSize) * 4 / 3
	t.Logf("%d bytes per archived session, %d per queued event, %d MB in all", archiveBytes/(lessonCount*lessonSize), queueBytes/(lessonCount*lessonSize), totalBytes>>20)
	require.Less(t, totalBytes, int64(store.QuotaBytes/2))
}

func TestEventKeepsItsIdentityInLogQueueAndRestore(t *testing.T) {
	s := startTestStore(t, Options{HasLog: true, HasOutbox: true})
	s.addCommit("math", roster.Event{Kind: roster.EventJoined, UnixMs: friday.UnixMilli()}, s.newLeave(friday))
	s.flush()
	expected := s.readLog("math", friday)
	require.Equal(t, []int{1, store.FirstGeneration}, []int{expected[0].Index, int(store.GetGeneration(expected[0].RosterVersion))})

	s.flush(clientv3.OpPut(store.GenerationKey, store.FormatGeneration(5)))
	require.Equal(t, expected, s.readLog("math", friday))
	s.queueAll()
	require.Equal(t, expected, s.listBacklog()[1:])
}

func TestQueueKeepsEventsUntilDeliveredAndReplaysThem(t *testing.T) {
	const eventCount = 3*queueRecordEventCount + 70
	s := startTestStore(t, Options{HasOutbox: true})
	getTime := func(index int) time.Time { return friday.Add(time.Duration(index) * time.Minute) }
	for index := range eventCount {
		if s.addCommit("math", s.newLeave(getTime(index))); index%450 == 0 {
			s.flush()
			runTwiceAtOnce(s.queueAll)
		}
	}
	s.flush()
	s.queueAll()
	all := s.listBacklog()
	require.Len(t, all, eventCount)
	for index, event := range all {
		require.Equal(t, getTime(index).UnixMilli(), event.UnixMs)
	}
	expire := func(deliveredHorizon, undeliveredHorizon time.Time) (totalDroppedCount uint64) {
		for {
			isDeleted, droppedCount, err := s.ExpireQueue(t.Context(), deliveredHorizon, undeliveredHorizon)
			require.NoError(t, err)
			if totalDroppedCount += droppedCount; !isDeleted {
				return totalDroppedCount
			}
		}
	}
	require.Zero(t, expire(getTime(eventCount), friday))

	for _, sinceIndex := range []int{0, 2, 500, 501, 502, 777, 1400} {
		require.NoError(t, s.ConfirmDelivery(t.Context(), store.FirstGeneration, uint64(eventCount-len(s.listBacklog())), len(s.listBacklog())-100))
		backlogCount, err := s.Replay(t.Context(), getTime(sinceIndex))
		require.NoError(t, err)
		// replayLeadTime adds one event.
		require.Equal(t, all[max(0, sinceIndex-1):], s.listBacklog())
		require.EqualValues(t, eventCount-max(0, sinceIndex-1), backlogCount)
	}
	require.NoError(t, s.ConfirmDelivery(t.Context(), store.FirstGeneration, 1470, 50))
	_, err := s.Replay(t.Context(), getTime(eventCount))
	require.NoError(t, err)
	require.Equal(t, all[1399:], s.listBacklog(), "neither a stale confirmation nor a replay skips an event")

	require.Zero(t, expire(getTime(eventCount), friday))
	_, err = s.Replay(t.Context(), friday)
	require.NoError(t, err)
	require.Equal(t, all[2*queueRecordEventCount:], s.listBacklog())
	require.EqualValues(t, queueRecordEventCount+70, expire(friday, getTime(eventCount)))
	s.addCommit("math", s.newLeave(getTime(eventCount)))
	s.flush()
	s.queueAll()
	require.Len(t, s.listBacklog(), 1)
}
