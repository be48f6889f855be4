package gateway_test

import (
	"bytes"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/gateway/proxy"
	"github.com/galewood-learning/galemeet/internal/localcluster"
	"github.com/galewood-learning/galemeet/internal/localcluster/clustertest"
	"github.com/galewood-learning/galemeet/internal/pki"
)

var (
	chatClassCount  = flag.Int("chat.classes", 1000, "classes that chat in BenchmarkJoinsBesideChat")
	chatWriterCount = flag.Int("chat.writers", 10, "members of each such class")
	chatBytes       = flag.Int("chat.bytes", signaling.MaxChatBytes, "length of each message")
	chatDuration    = flag.Duration("chat.duration", time.Minute, "duration of the chat before the joins start")
	chatInterval    = flag.Duration("chat.interval", 500*time.Millisecond, "time between a member's messages; the default is the shortest permitted")
)

// chatWriter is a member that repeats a message until it is acknowledged, and then sends the next one.
type chatWriter struct {
	upstream        proxy.Upstream
	isJoined        atomic.Bool
	isWaiting       atomic.Bool
	acceptedCount   atomic.Int64
	nextAttemptTime atomic.Int64
}

func (w *chatWriter) Close([]byte) { w.isJoined.Store(false) }

func (w *chatWriter) Send(payload []byte) {
	if !bytes.HasPrefix(payload, []byte(`{"request_id":`)) {
		return
	}
	var retryAfterMs int64
	if _, rest, isRefusal := bytes.Cut(payload, []byte(`"retry_after_ms":`)); isRefusal {
		_, _ = fmt.Sscanf(string(rest), "%d", &retryAfterMs)
	} else if w.isJoined.Swap(true) {
		w.acceptedCount.Add(1)
	}
	w.nextAttemptTime.Store(time.Now().UnixMilli() + retryAfterMs)
	w.isWaiting.Store(false)
}

// BenchmarkJoinsBesideChat measures the joins of BenchmarkDurableJoins, and the store's size, while
// all members of other classes chat as fast as they may. It then measures a takeover of their chat.
//
//	go test ./internal/gateway -run '^$' -bench JoinsBesideChat -benchtime 1x -joins.rate 1000 -joins.duration 10s
func BenchmarkJoinsBesideChat(b *testing.B) {
	cluster := clustertest.Start(b, localcluster.Options{Zones: []localcluster.Zone{{Name: "north", ForwarderCount: 16, GatewayCount: 3 * *gatewayCount}}})
	edge := newBenchmarkEdge(b, cluster)
	writers, joins := connectWriters(edge), planStorm(edge)

	var chatter sync.WaitGroup
	chatter.Go(func() { sendChat(writers, *chatDuration+*joinDuration) })
	time.Sleep(*chatDuration)
	runStorm(edge, cluster, joins)
	chatter.Wait()

	var acceptedCount int64
	for _, writer := range writers {
		require.True(b, writer.isJoined.Load())
		acceptedCount += writer.acceptedCount.Load()
	}
	b.ReportMetric(float64(acceptedCount)/(*chatDuration+*joinDuration).Seconds(), "chat/s")
	controller := cluster.Select(func(p *localcluster.Process) bool { return p.Role == pki.RoleGlobalController })[0]
	database, err := os.Stat(filepath.Join(controller.DataDirectory, "member", "snap", "db"))
	require.NoError(b, err)
	b.ReportMetric(float64(database.Size())/1e6, "store-MB")
	b.ReportMetric(measureTakeover(edge, cluster).Seconds(), "takeover-s")
}

// measureTakeover kills a gateway, and returns the time until each class that has chatted accepts a join.
func measureTakeover(edge *benchmarkEdge, cluster *localcluster.Cluster) time.Duration {
	killed := cluster.SelectRole(pki.RoleGateway)[0]
	killed.Kill()
	edge.gateways = slices.DeleteFunc(edge.gateways, func(entry *clusterpb.NodeStatus) bool { return entry.Node.Name == killed.Name })
	startTime := time.Now()
	var classes sync.WaitGroup
	for classIndex := range *chatClassCount {
		classes.Go(func() {
			for ; time.Since(startTime) < stepTimeout; time.Sleep(100 * time.Millisecond) {
				var answer sync.WaitGroup
				join := edge.planMeeting(fmt.Sprint("chat-", classIndex), classIndex, 1)[0]
				edge.startJoin(join, &answer)
				if answer.Wait(); join.isAccepted {
					return
				}
			}
		})
	}
	classes.Wait()
	return time.Since(startTime)
}

func connectWriters(edge *benchmarkEdge) (writers []*chatWriter) {
	for classIndex := range *chatClassCount {
		for _, join := range edge.planMeeting(fmt.Sprint("chat-", classIndex), classIndex, *chatWriterCount) {
			owner, err := join.resolveOwner()
			require.NoError(edge.b, err)
			writer := &chatWriter{}
			writer.upstream, err = edge.pool.Open(edge.b.Context(), owner, &clusterpb.Assignment{MeetingId: join.meetingID}, writer, join.payload, 0)
			require.NoError(edge.b, err)
			writers = append(writers, writer)
		}
	}
	for _, writer := range writers {
		require.Eventually(edge.b, writer.isJoined.Load, stepTimeout, time.Microsecond)
	}
	return writers
}

func sendChat(writers []*chatWriter, duration time.Duration) {
	startTime, text := time.Now(), strings.Repeat("x", *chatBytes)
	for index := range len(writers) * int(duration / *chatInterval) {
		time.Sleep(time.Until(startTime.Add(time.Duration(index) * *chatInterval / time.Duration(len(writers)))))
		if w := writers[index%len(writers)]; time.Now().UnixMilli() >= w.nextAttemptTime.Load() && !w.isWaiting.Swap(true) {
			w.upstream.Deliver(fmt.Appendf(nil, `{"request_id":%d,"chat":{"text":"%s"}}`, 2+w.acceptedCount.Load(), text))
		}
	}
}
