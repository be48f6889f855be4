package gateway_test

import (
	"bytes"
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/gateway/proxy"
	"github.com/galewood-learning/galemeet/internal/hugepages"
	"github.com/galewood-learning/galemeet/internal/lease"
	"github.com/galewood-learning/galemeet/internal/localcluster"
	"github.com/galewood-learning/galemeet/internal/localcluster/clustertest"
	"github.com/galewood-learning/galemeet/internal/node"
	"github.com/galewood-learning/galemeet/internal/pki"
	"github.com/galewood-learning/galemeet/internal/sharding"
	"github.com/galewood-learning/galemeet/internal/store"
)

var (
	joinRate       = flag.Int("joins.rate", 10_000, "joins per second of BenchmarkDurableJoins")
	joinDuration   = flag.Duration("joins.duration", 18*time.Second, "duration of BenchmarkDurableJoins")
	memberSpread   = flag.Float64("joins.spread", 1, "share of the duration over which one class arrives; with 1, all classes start in the first seconds")
	gatewayCount   = flag.Int("joins.gateways", 1, "gateways in each of the three zones of BenchmarkDurableJoins")
	forwarderCount = flag.Int("joins.forwarders", 3, "forwarders in each zone of BenchmarkDurableJoins")
	joinShardCount = flag.Int("joins.shards", 0, "shards of BenchmarkDurableJoins")
	interZoneRTT   = flag.Duration("joins.rtt", 0, "round trip between the zones of BenchmarkDurableJoins")
)

const edgeHeapBytesPerMember = 40 << 10

// benchmarkJoin is one client's connection, as the owner gateway sees it through another gateway.
type benchmarkJoin struct {
	resolveOwner  func() (*clusterpb.Node, error)
	meetingID     string
	payload       []byte
	arrivalOrder  float64
	scheduledTime time.Time
	answerOnce    sync.Once
	answers       *sync.WaitGroup
	latency       time.Duration
	isAccepted    bool
}

func (j *benchmarkJoin) Close([]byte) { j.Send(nil) }

func (j *benchmarkJoin) Send(payload []byte) {
	j.answerOnce.Do(func() {
		j.latency, j.isAccepted = time.Since(j.scheduledTime), bytes.Contains(payload, []byte(`"joined":`))
		j.answers.Done()
	})
}

// BenchmarkDurableJoins measures the control plane on real processes: placement, admission,
// the roster commit and the deltas. Its joins come from a benchmarkEdge,
// so it omits the clients' TLS and WebSockets. Arrivals are open-loop, and no join is retried.
//
//	go test ./internal/gateway -run '^$' -bench DurableJoins -benchtime 1x
func BenchmarkDurableJoins(b *testing.B) {
	var zones []localcluster.Zone
	for _, name := range []string{"north", "south", "west"} {
		zones = append(zones, localcluster.Zone{Name: name, ForwarderCount: *forwarderCount, GatewayCount: *gatewayCount})
	}
	cluster := clustertest.Start(b, localcluster.Options{Zones: zones, InterZoneRTT: *interZoneRTT, ShardCount: *joinShardCount})
	edge := newBenchmarkEdge(b, cluster)
	joins, members := planStorm(edge), connectChangingMembers(edge)
	// This process stands for all clients, so its garbage collections would be most of the latency at p99.
	hugepages.ReserveHeap(edgeHeapBytesPerMember * (len(joins) + len(members)))
	var changes sync.WaitGroup
	defer changes.Wait()
	changes.Go(func() { runChanges(b, members) })
	runStorm(edge, cluster, joins)
}

// runStorm sends joins at joinRate, and reports their latencies and the nodes' usage.
func runStorm(edge *benchmarkEdge, cluster *localcluster.Cluster, joins []*benchmarkJoin) {
	b := edge.b
	usageBefore, startTime := sumUsage(cluster), time.Now()
	var answers sync.WaitGroup
	for index, join := range joins {
		join.scheduledTime = startTime.Add(time.Duration(index) * time.Second / time.Duration(*joinRate))
		time.Sleep(time.Until(join.scheduledTime))
		edge.startJoin(join, &answers)
	}
	answers.Wait()
	elapsed := time.Since(startTime)

	acceptedCount := reportLatencies(b, joins, elapsed)
	logLatenciesBySecond(b, joins)
	for role, usage := range sumUsage(cluster) {
		b.ReportMetric((usage.CPUTime-usageBefore[role].CPUTime).Seconds()/elapsed.Seconds(), string(role)+"-cores")
		b.ReportMetric(float64(usage.ResidentBytes-usageBefore[role].ResidentBytes)/float64(acceptedCount), string(role)+"-B/member")
	}
	require.GreaterOrEqual(b, countStoredMembers(b, edge.environment), acceptedCount, "every acknowledged join is in the store")
}

// planStorm returns the joins of classes of 10 to 38, in order of arrival.
func planStorm(edge *benchmarkEdge) []*benchmarkJoin {
	var joins []*benchmarkJoin
	for meetingIndex := 0; len(joins) < *joinRate*int(joinDuration.Seconds()); meetingIndex++ {
		meetingOrder := (1 - *memberSpread) * rand.Float64()
		for _, join := range edge.planMeeting(fmt.Sprint("class-", meetingIndex), meetingIndex, 10+rand.N(15)+rand.N(15)) {
			join.arrivalOrder = meetingOrder + *memberSpread*rand.Float64()
			joins = append(joins, join)
		}
	}
	slices.SortFunc(joins, func(a, b *benchmarkJoin) int { return cmp.Compare(a.arrivalOrder, b.arrivalOrder) })
	return joins
}

// benchmarkEdge takes the place of the gateways that clients connect to.
type benchmarkEdge struct {
	b           *testing.B
	environment *node.Environment
	keyring     *auth.Keyring
	leader      clusterpb.GlobalControllerClient
	gateways    []*clusterpb.NodeStatus
	pool        *proxy.Pool
}

func newBenchmarkEdge(b *testing.B, cluster *localcluster.Cluster) *benchmarkEdge {
	environment, err := node.NewEnvironment(node.Identity{Role: pki.RoleGateway, Name: "benchmark", Zone: "north"}, cluster.Config, nil, slog.Default())
	require.NoError(b, err)
	dial := func(address string) (*grpc.ClientConn, error) {
		return environment.Network.Dial(address, pki.RoleGateway)
	}
	e := &benchmarkEdge{b: b, environment: environment, leader: clusterpb.NewGlobalControllerClient(environment.GlobalLeader),
		pool: proxy.NewPool("benchmark", dial, func(lease.Path) {}, slog.New(slog.DiscardHandler))}
	b.Cleanup(func() {
		e.pool.RetainLinks(nil)
		require.NoError(b, environment.Close())
	})
	e.keyring, err = auth.LoadClusterKeyring(environment.Secrets.Directory)
	require.NoError(b, err)
	clusterStatus, err := e.leader.GetStatus(b.Context(), &clusterpb.GetStatusRequest{})
	require.NoError(b, err)
	e.gateways = slices.DeleteFunc(clusterStatus.Nodes, func(entry *clusterpb.NodeStatus) bool { return entry.Node.Role != clusterpb.NodeRole_NODE_ROLE_GATEWAY })
	return e
}

// planMeeting returns joins that reserve no video, so that a few forwarders admit them all.
func (e *benchmarkEdge) planMeeting(meetingID string, gatewayIndex, memberCount int) []*benchmarkJoin {
	request := &clusterpb.ResolveMeetingRequest{MeetingId: meetingID, GatewayIncarnation: e.gateways[gatewayIndex%len(e.gateways)].Node.Incarnation}
	resolveOwner := sync.OnceValues(func() (*clusterpb.Node, error) {
		response, err := e.leader.ResolveMeeting(e.b.Context(), request)
		if refusal := response.GetRefusal(); refusal != nil {
			err = fmt.Errorf("refused: %s", refusal.Message)
		}
		return response.GetAssignment().GetOwner(), err
	})
	joins := make([]*benchmarkJoin, memberCount)
	for index := range joins {
		token, err := e.keyring.IssueToken(auth.Claims{ParticipantID: fmt.Sprint("student-", index), MeetingID: meetingID,
			Role: signaling.RoleStudent, Name: "A Student's Name", ExpiresAt: time.Now().Add(time.Hour)})
		require.NoError(e.b, err)
		payload, err := json.Marshal(signaling.ClientMessage{RequestID: 1, Join: &signaling.Join{Token: token, SessionID: fmt.Sprintf("%032x", rand.Uint64()), ConnectionSequence: 1}})
		require.NoError(e.b, err)
		joins[index] = &benchmarkJoin{resolveOwner: resolveOwner, meetingID: meetingID, payload: payload}
	}
	return joins
}

// startJoin adds one task to answers, which ends with the join's answer.
func (e *benchmarkEdge) startJoin(join *benchmarkJoin, answers *sync.WaitGroup) {
	join.answers = answers
	answers.Add(1)
	go func() {
		owner, err := join.resolveOwner()
		if err == nil {
			_, err = e.pool.Open(e.b.Context(), owner, &clusterpb.Assignment{MeetingId: join.meetingID}, join, join.payload, 0)
		}
		if err != nil {
			join.Close(nil)
		}
	}()
}

func reportLatencies(b *testing.B, joins []*benchmarkJoin, elapsed time.Duration) (acceptedCount int) {
	var accepted, refused []time.Duration
	for _, join := range joins {
		if join.isAccepted {
			accepted = append(accepted, join.latency)
		} else {
			refused = append(refused, join.latency)
		}
	}
	b.ReportMetric(0, "ns/op")
	for name, latencies := range map[string][]time.Duration{"accepted": accepted, "refused": refused} {
		slices.Sort(latencies)
		b.ReportMetric(float64(len(latencies))/elapsed.Seconds(), name+"/s")
		if len(latencies) > 0 {
			b.ReportMetric(latencies[len(latencies)/2].Seconds()*1000, name+"-p50-ms")
			b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, name+"-p99-ms")
		}
	}
	return len(accepted)
}

// logLatenciesBySecond separates the start of the meetings from the later joins.
func logLatenciesBySecond(b *testing.B, joins []*benchmarkJoin) {
	var percentilesMs []int64
	for second := range slices.Chunk(slices.Clone(joins), *joinRate) {
		slices.SortFunc(second, func(a, b *benchmarkJoin) int { return cmp.Compare(a.latency, b.latency) })
		percentilesMs = append(percentilesMs, second[len(second)*99/100].latency.Milliseconds())
	}
	b.Logf("p99 of each second's joins, in ms: %v", percentilesMs)
}

func sumUsage(cluster *localcluster.Cluster) map[pki.Role]localcluster.Usage {
	sums := map[pki.Role]localcluster.Usage{}
	for _, process := range cluster.Processes {
		usage, sum := process.ReadUsage(), sums[process.Role]
		sums[process.Role] = localcluster.Usage{CPUTime: sum.CPUTime + usage.CPUTime, ResidentBytes: sum.ResidentBytes + usage.ResidentBytes}
	}
	return sums
}

func countStoredMembers(b *testing.B, environment *node.Environment) (memberCount int) {
	storeClient, err := store.NewClusterClient(environment)
	require.NoError(b, err)
	defer storeClient.Close()
	shardCount, err := storeClient.GetShards().ReadCount(b.Context())
	require.NoError(b, err)
	for _, number := range sharding.ListShards(shardCount) {
		snapshot, err := storeClient.GetShards().GetClient(number).Read(b.Context(), store.MemberCountPrefix)
		require.NoError(b, err)
		for _, entry := range snapshot.Entries {
			count, err := strconv.Atoi(string(entry.Value))
			require.NoError(b, err)
			memberCount += count
		}
	}
	return memberCount
}
