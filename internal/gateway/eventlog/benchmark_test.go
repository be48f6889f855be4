package eventlog

import (
	"flag"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/roster"
	"github.com/galewood-learning/galemeet/internal/roster/eventstore"
	"github.com/galewood-learning/galemeet/internal/store"
)

var receiverDelay = flag.Duration("webhook.delay", 50*time.Millisecond, "time in which the receiver answers")

// BenchmarkWebhookInJoinStorm commits 180,000 joins and as many leaves in 90 s, and reports when the receiver has the last.
func BenchmarkWebhookInJoinStorm(b *testing.B) {
	const eventCount, stormDuration = 360_000, 90 * time.Second
	receiver := &limitedReceiver{delay: *receiverDelay}
	receiver.maxBodyBytes.Store(100_000)
	worker, client, _ := newTestWorker(b, receiver)
	committer := store.NewCommitter(client, store.CommitterOptions{})
	b.Cleanup(committer.Close)
	var runner sync.WaitGroup
	b.Cleanup(runner.Wait)
	runner.Go(func() { worker.Run(b.Context(), func() bool { return true }) })

	startTime := time.Now()
	for index := range eventCount {
		time.Sleep(time.Until(startTime.Add(stormDuration / eventCount * time.Duration(index))))
		unixMs, meetingID := time.Now().UnixMilli(), fmt.Sprintf("school-%d-math-7b", index%9000)
		event := roster.Event{
			Kind: roster.EventJoined, UnixMs: unixMs, JoinUnixMs: unixMs, LessonID: unixMs,
			ParticipantID: fmt.Sprintf("student-%08d", index), Name: "Alexandra Fernández", Role: signaling.RoleStudent,
		}
		if index%2 == 1 {
			event.Kind, event.Detail = roster.EventLeft, string(roster.ReasonLeft)
		}
		eventstore.Options{HasOutbox: true}.AddRecords(meetingID, store.NewVersion(store.FirstGeneration, int64(index+1)), []roster.Event{event}, time.Time{}, func(key string, record proto.Message) {
			value, err := store.EncodeRecord(record)
			require.NoError(b, err)
			transaction := store.Transaction{ConflictKey: meetingID, Operations: []clientv3.Op{clientv3.OpPut(key, value)}}
			require.NoError(b, committer.Submit(transaction, func(_ store.Result, err error) { assert.NoError(b, err) }))
		})
	}
	require.Eventually(b, func() bool { return receiver.eventCount.Load() == eventCount }, time.Hour, 10*time.Millisecond)
	b.ReportMetric((time.Since(startTime) - stormDuration).Seconds(), "s-after-storm")
	b.ReportMetric(eventCount/time.Since(startTime).Seconds(), "events/s")
}
