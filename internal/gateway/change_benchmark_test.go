package gateway_test

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/gateway/proxy"
)

var changeRate = flag.Int("joins.changes", 0, "hand changes per second that members of running classes make during BenchmarkDurableJoins")

// changeInterval separates the changes of one member.
const changeInterval = 3 * time.Second

// changingMember is a meeting.Connection that reports whether each request was accepted.
type changingMember struct {
	upstream proxy.Upstream
	answers  chan bool
}

func (m *changingMember) Close([]byte) {}

func (m *changingMember) Send(payload []byte) {
	if bytes.HasPrefix(payload, []byte(`{"request_id":`)) {
		m.answers <- !bytes.Contains(payload, []byte(`"error":`))
	}
}

// connectChangingMembers joins classes of 24, and returns their members in random order.
func connectChangingMembers(edge *benchmarkEdge) (members []*changingMember) {
	var joins errgroup.Group
	joins.SetLimit(200)
	for index := 0; len(members) < *changeRate*int(changeInterval.Seconds()); index++ {
		for _, join := range edge.planMeeting(fmt.Sprint("running-", index), index, 24) {
			member := &changingMember{answers: make(chan bool, 1)}
			members = append(members, member)
			joins.Go(func() error {
				owner, err := join.resolveOwner()
				if err == nil {
					member.upstream, err = edge.pool.Open(edge.b.Context(), owner, &clusterpb.Assignment{MeetingId: join.meetingID}, member, join.payload, 0)
				}
				if err == nil && !<-member.answers {
					return fmt.Errorf("a join of %s was refused", join.meetingID)
				}
				return err
			})
		}
	}
	require.NoError(edge.b, joins.Wait())
	rand.Shuffle(len(members), func(a, b int) { members[a], members[b] = members[b], members[a] })
	return members
}

// runChanges sends changeRate changes per second for joinDuration, and reports their latencies from the scheduled times.
func runChanges(b *testing.B, members []*changingMember) {
	roundCount, startTime := int(*joinDuration/changeInterval), time.Now()
	latencies := make([]time.Duration, roundCount*len(members))
	var refusalCount atomic.Int64
	var workers sync.WaitGroup
	for index, member := range members {
		workers.Go(func() {
			for round := range roundCount {
				changeIndex := round*len(members) + index
				scheduledTime := startTime.Add(time.Duration(changeIndex) * time.Second / time.Duration(*changeRate))
				time.Sleep(time.Until(scheduledTime))
				member.upstream.Deliver(fmt.Appendf(nil, `{"request_id":%d,"change":{"hand":%t}}`, 2+round, round%2 == 0))
				select {
				case isAccepted := <-member.answers:
					if !isAccepted {
						refusalCount.Add(1)
					}
				case <-time.After(2 * changeInterval):
					refusalCount.Add(1)
				}
				latencies[changeIndex] = time.Since(scheduledTime)
			}
		})
	}
	workers.Wait()
	if slices.Sort(latencies); len(latencies) > 0 {
		b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, "change-p99-ms")
		b.ReportMetric(float64(refusalCount.Load()), "failed-changes")
	}
}
