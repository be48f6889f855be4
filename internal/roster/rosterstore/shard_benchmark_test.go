package rosterstore

import (
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/affinity"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/localcluster"
	"github.com/galewood-learning/galemeet/internal/localcluster/clustertest"
	"github.com/galewood-learning/galemeet/internal/node"
	"github.com/galewood-learning/galemeet/internal/pki"
	"github.com/galewood-learning/galemeet/internal/roster"
	"github.com/galewood-learning/galemeet/internal/sharding"
	"github.com/galewood-learning/galemeet/internal/store"
	"github.com/galewood-learning/galemeet/internal/store/commitqueue"
)

var (
	shardCount       = flag.Int("shards.count", 1, "shards of BenchmarkShards")
	shardCPUCount    = flag.Int("shards.cpus", 0, "CPUs that the three members of each shard have to themselves (default: all processes share all)")
	committerCount   = flag.Int("shards.gateways", 15, "committers, each with its own connections")
	commitRate       = flag.Int("shards.rate", 0, "commits per second (default: as many as the shards take)")
	clusterPath      = flag.String("shards.config", "", "cluster file of running global controllers and shards (default: start them)")
	startUnixSeconds = flag.Int64("shards.start", 0, "Unix time at which the load starts, for several benchmark processes")
	commitDuration   = flag.Duration("shards.duration", 15*time.Second, "duration of the load")
)

const (
	benchmarkMeetingCount = 20_000
	// saturatingCommitCount commits in flight per shard fill the committers' windows.
	saturatingCommitCount = 2000
)

type benchmarkMeeting struct {
	id      string
	rosters *Store
	// mutex is held during a commit.
	mutex               sync.Mutex
	ownerEpoch, version uint64
}

// commitChange writes one participant. Every third commit is a join, with its event.
func (m *benchmarkMeeting) commitChange() (isApplied bool) {
	member := signaling.Member{ID: fmt.Sprint("student-", rand.N(24)), Name: "A Student's Name", Role: signaling.RoleStudent}
	commit := &roster.Commit{ExpectedVersion: m.version, MemberCount: 24, Priority: commitqueue.PriorityMembership,
		Participants: []*roster.Participant{{Member: member, Session: roster.Session{ID: fmt.Sprintf("%032x", rand.Uint64()), JoinUnixMs: time.Now().UnixMilli()}}}}
	if rand.N(3) == 0 {
		commit.Events = []roster.Event{{Kind: roster.EventJoined, UnixMs: time.Now().UnixMilli(), ParticipantID: member.ID, Name: member.Name, Role: member.Role}}
	}
	results := make(chan bool, 1)
	m.rosters.Commit(m.id, m.ownerEpoch, commit, func(status roster.CommitStatus, version uint64) {
		m.version = max(m.version, version)
		results <- status == roster.StatusApplied
	})
	return <-results
}

// BenchmarkShards measures roster commits to real store members, which the global controllers mirror.
// A tenth of the meetings gets a third of the commits. The stored versions are compared with the acknowledged ones.
//
//	go test ./internal/roster/rosterstore -run '^$' -bench Shards -benchtime 1x -shards.count 4 -shards.cpus 6
func BenchmarkShards(b *testing.B) {
	cluster := startBenchmarkCluster(b)
	meetings, shards := createBenchmarkMeetings(b, cluster)

	time.Sleep(time.Until(time.Unix(*startUnixSeconds, 0)))
	readCPUSeconds := func(shardNumber int) (seconds float64) {
		for _, member := range cluster.SelectShard(shardNumber) {
			seconds += member.ReadUsage().CPUTime.Seconds()
		}
		return seconds
	}
	globalSeconds, shardSeconds, startTime := readCPUSeconds(sharding.GlobalGroup), readCPUSeconds(1), time.Now()
	latencies, failureCount := runCommits(meetings)
	elapsedSeconds := time.Since(startTime).Seconds()
	slices.Sort(latencies)
	for unit, value := range map[string]float64{
		"ns/op": 0, "commits/s": float64(len(latencies)) / elapsedSeconds, "failures": float64(failureCount),
		"p50-ms": latencies[len(latencies)/2].Seconds() * 1000, "p99-ms": latencies[len(latencies)*99/100].Seconds() * 1000,
		"global-cores": (readCPUSeconds(sharding.GlobalGroup) - globalSeconds) / elapsedSeconds, "cores/shard": (readCPUSeconds(1) - shardSeconds) / elapsedSeconds,
	} {
		b.ReportMetric(value, unit)
	}
	storedVersions := map[string]uint64{}
	for _, number := range sharding.ListShards(*shardCount) {
		snapshot, err := shards.GetClient(number).Read(b.Context(), store.MemberCountPrefix)
		require.NoError(b, err)
		for _, entry := range snapshot.Entries {
			storedVersions[entry.Key] = entry.Version
		}
	}
	for _, meeting := range meetings {
		require.GreaterOrEqual(b, storedVersions[store.GetMemberCountKey(meeting.id)], meeting.version)
	}
}

func startBenchmarkCluster(b *testing.B) *localcluster.Cluster {
	if *clusterPath != "" {
		settings, err := config.Load(*clusterPath)
		require.NoError(b, err)
		*shardCount = len(settings.Shards)
		return &localcluster.Cluster{Config: settings}
	}
	cpus := affinity.ListCPUs()
	sharedCPUs := cpus[*shardCount**shardCPUCount:]
	cluster := clustertest.Start(b, localcluster.Options{Zones: []localcluster.Zone{{Name: "north"}}, DeferredShardCount: *shardCount, ControlCPUs: sharedCPUs})
	for _, member := range cluster.Select(func(process *localcluster.Process) bool { return process.ShardNumber > 0 && *shardCPUCount > 0 }) {
		member.CPUs = cpus[(member.ShardNumber-1)**shardCPUCount:][:*shardCPUCount]
	}
	require.NoError(b, cluster.AddShards(b.Context(), *shardCount))
	affinity.PinProcess(sharedCPUs)
	b.Cleanup(func() { affinity.PinProcess(cpus) })
	return cluster
}

func createBenchmarkMeetings(b *testing.B, cluster *localcluster.Cluster) (meetings []*benchmarkMeeting, shards *store.Shards) {
	environment, err := node.NewEnvironment(node.Identity{Role: pki.RoleOperator}, cluster.Config, nil, slog.Default())
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, environment.Close()) })
	var committers []*store.Committer
	for range *committerCount {
		client, err := store.NewClusterClient(environment)
		require.NoError(b, err)
		committer := store.NewCommitter(client, store.CommitterOptions{})
		b.Cleanup(func() { committer.Close(); require.NoError(b, client.Close()) })
		committers, shards = append(committers, committer), client.GetShards()
		for number := range *shardCount + 1 {
			_, err := shards.ReadGroupCount(b.Context(), number)
			require.NoError(b, err)
		}
	}
	schoolID := rand.Uint32()
	var creations errgroup.Group
	creations.SetLimit(saturatingCommitCount / 10)
	for index := range benchmarkMeetingCount {
		committer, id := committers[index%len(committers)], fmt.Sprint(schoolID, ".class-", index)
		meeting := &benchmarkMeeting{id: id, rosters: New(committer)}
		meetings = append(meetings, meeting)
		creations.Go(func() error {
			result, err := committer.Commit(b.Context(), store.Transaction{LessonKey: id, ConflictKey: id, Operations: []clientv3.Op{clientv3.OpPut(store.GetOwnerKey(id), "gateway")}})
			meeting.ownerEpoch = result.Version
			return err
		})
	}
	require.NoError(b, creations.Wait())
	return meetings, shards
}

// runCommits returns the latencies of the applied commits. With commitRate, they count from the scheduled times.
func runCommits(meetings []*benchmarkMeeting) (latencies []time.Duration, failureCount int) {
	var mutex sync.Mutex
	var workers sync.WaitGroup
	arrivals := make(chan time.Time)
	// With common workers, the slowest shard would hold most of them.
	meetingsByShard := make([][]*benchmarkMeeting, *shardCount)
	for _, meeting := range meetings {
		index := sharding.SelectShard(meeting.id, *shardCount) - 1
		meetingsByShard[index] = append(meetingsByShard[index], meeting)
	}
	for index := range saturatingCommitCount * *shardCount {
		meetings := meetingsByShard[index%*shardCount]
		workers.Go(func() {
			for arrivalTime := range arrivals {
				var meeting *benchmarkMeeting
				for meeting == nil || !meeting.mutex.TryLock() {
					share := rand.Float64()
					meeting = meetings[int(share*share*float64(len(meetings)))]
				}
				isApplied := meeting.commitChange()
				meeting.mutex.Unlock()
				mutex.Lock()
				if isApplied {
					latencies = append(latencies, time.Since(arrivalTime))
				} else {
					failureCount++
				}
				mutex.Unlock()
			}
		})
	}
	for index, startTime := 0, time.Now(); time.Since(startTime) < *commitDuration; index++ {
		arrivalTime := time.Now()
		if *commitRate > 0 {
			arrivalTime = startTime.Add(time.Duration(index) * time.Second / time.Duration(*commitRate))
			time.Sleep(time.Until(arrivalTime))
		}
		arrivals <- arrivalTime
	}
	close(arrivals)
	workers.Wait()
	return latencies, failureCount
}
