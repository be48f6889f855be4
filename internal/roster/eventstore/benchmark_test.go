package eventstore

import (
	"context"
	"flag"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/store"
)

var (
	retentionDayCount = flag.Int("events.days", 14, "archived days of 2.4 million sessions")
	backlogEventCount = flag.Int("events.backlog", 4_800_000, "records in the outbox")
)

// BenchmarkCommitLatency logs the latency of commits while each background step runs on a store with a full retention period.
func BenchmarkCommitLatency(b *testing.B) {
	const sessionsPerHour, lessonSize, stepInterval = 400_000, 20, 25 * time.Millisecond
	s := startTestStore(b, Options{HasLog: true})
	committer := store.NewCommitter(s.client, store.CommitterOptions{})
	defer committer.Close()
	measure := func(label string, duration time.Duration, runStep func(context.Context) bool) {
		ctx, cancel := context.WithTimeout(b.Context(), duration)
		defer cancel()
		var worker sync.WaitGroup
		stepCount, startTime := 0, time.Now()
		worker.Go(func() {
			for ; runStep(b.Context()) && clock.Sleep(ctx, stepInterval); stepCount++ {
			}
			cancel()
		})
		var latencies []time.Duration
		for clock.Sleep(ctx, 11*time.Millisecond) {
			commitTime := time.Now()
			_, err := committer.Commit(b.Context(), store.Transaction{Operations: []clientv3.Op{clientv3.OpPut(store.GetRosterPrefix("m"), "value")}})
			require.NoError(b, err)
			latencies = append(latencies, time.Since(commitTime))
		}
		worker.Wait()
		slices.Sort(latencies)
		_, usedBytes := s.member.GetSize()
		fmt.Printf("%s: %d steps in %.0f s; %d commits, p50 %v, p99 %v, max %v; %d MB in use\n", label, stepCount, time.Since(startTime).Seconds(),
			len(latencies), latencies[len(latencies)/2], latencies[len(latencies)*99/100], latencies[len(latencies)-1], usedBytes>>20)
	}
	idle := func(context.Context) bool { return true }
	measure("empty", 5*time.Second, idle)

	s.fillArchive(2_400_000/lessonSize, lessonSize)
	measure("full, with compactions", 130*time.Second, idle)
	var key string
	for index := range sessionsPerHour {
		s.addCommit(fmt.Sprintf("school-%d-math-7b", index%(sessionsPerHour/lessonSize)), s.newLeave(friday.Add(time.Duration(index)*time.Millisecond)))
	}
	s.flush()
	measure("archiving an hour", time.Minute, func(ctx context.Context) bool {
		var err error
		key, err = s.ArchiveLog(ctx, key, friday.Add(-14*day), friday.Add(2*time.Hour))
		return err == nil && key != ""
	})
	readTime := time.Now()
	fmt.Printf("reading a meeting: %d sessions in %v\n", len(s.readLog("school-1-math-7b", friday)), time.Since(readTime))
	measure("deleting a day", time.Minute, func(ctx context.Context) bool {
		deletedCount, err := s.DeleteArchive(ctx, friday.AddDate(0, 0, 2-*retentionDayCount))
		return err == nil && deletedCount > 0
	})

	s.options, key = Options{HasOutbox: true}, ""
	for index := range *backlogEventCount {
		s.addCommit(fmt.Sprintf("school-%d-math-7b", index%6000), s.newLeave(friday.Add(time.Duration(index)*time.Millisecond)))
	}
	s.flush()
	measure("draining the outbox", time.Minute, func(ctx context.Context) bool {
		var queueErr error
		key, queueErr = s.QueueOutbox(ctx, key)
		page, err := s.ReadBacklog(ctx, 0)
		return queueErr == nil && err == nil && key != "" && s.ConfirmDelivery(ctx, page.Generation, page.SequenceNumber, len(page.Events)) == nil
	})
}

// fillArchive stores the same lessons on each of the days up to friday.
func (s *testStore) fillArchive(lessonCount, lessonSize int) {
	records := map[string]*clusterpb.ArchiveRecord{}
	for lessonIndex := range lessonCount {
		meetingID, events := fmt.Sprintf("school-%d-math-7b", lessonIndex), make([]Event, lessonSize)
		for index := range events {
			events[index] = Event{Event: s.newLeave(friday.Add(time.Duration(s.random.IntN(30_000)) * time.Millisecond)), RosterVersion: 1<<40 + s.random.Uint64N(10_000)}
		}
		block, err := encodeBlock(meetingID, events)
		require.NoError(s.t, err)
		bucket := strings.TrimPrefix(getArchiveKey("", meetingID), archivePrefix)
		records[bucket] = &clusterpb.ArchiveRecord{Blocks: append(records[bucket].GetBlocks(), block)}
	}
	for dayIndex := range *retentionDayCount {
		for bucket, record := range records {
			value, err := store.EncodeRecord(record)
			require.NoError(s.t, err)
			if s.pending = append(s.pending, clientv3.OpPut(archivePrefix+friday.AddDate(0, 0, -dayIndex).Format(time.DateOnly)+bucket, value)); len(s.pending) == 200 {
				s.flush()
			}
		}
	}
	s.flush()
}
