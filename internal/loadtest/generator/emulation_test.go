package generator

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/loadtest/history"
	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
)

const testScenario = `
name: test
duration_s: 30
cluster:
  zones: [{name: north, role: home, forwarder_count: 1, origin_share: 1}]
  forwarder_egress_limit_mbps: 80
link_classes:
  fixed: {share: 1, downlink_kbps: 8000, uplink_kbps: 8000, rtt_ms: 40, jitter_ms: 0, loss_rate: 0, mean_loss_burst_packets: 1, queue_ms: 100}
meeting_groups:
- {name: classes, meeting_count: 40, size: [5, 20, 40], publisher_share: 0.2, layout_shares: {speaker_with_strip: 1}, arrival_cdf: [[0, 0], [1, 1]]}
- {name: assembly, meeting_count: 1, size: [2000, 2000, 2000], publisher_share: 0.001, layout_shares: {speaker_only: 1}, arrival_cdf: [[0, 0], [1, 1]]}
link_changes:
- {type: step, at_s: 10, hold_s: 5, downlink_kbps: 0}
`

func buildTestPlan(t *testing.T) *scenario.Plan {
	plan, err := history.Manifest{Scenario: scenario.Source{Text: testScenario}, Seed: 1, Scale: 1}.BuildPlan()
	require.NoError(t, err)
	return plan
}

func TestShardsAndLoopsDivideTheParticipantsEvenly(t *testing.T) {
	const shardCount, loopCount = 3, 4
	plan, counts, meetingShards := buildTestPlan(t), map[int]int{}, map[int]int{}
	for shard := range shardCount {
		participants := ListParticipants(plan, Part{shard, shardCount})
		for _, group := range distributeParticipants(participants, loopCount) {
			require.InEpsilon(t, estimateCost(participants)/loopCount, estimateCost(group), 0.2)
			for _, participant := range group {
				if previous, isSeen := meetingShards[participant.Meeting.Index]; isSeen {
					require.Equal(t, previous, shard)
				}
				meetingShards[participant.Meeting.Index] = shard
				counts[participant.Index]++
			}
		}
	}
	require.Len(t, counts, len(plan.Participants))
	for _, count := range counts {
		require.Equal(t, 1, count)
	}
}

func TestWorkersShareOneEgressLimit(t *testing.T) {
	const workerCount, packetBytes, duration = 3, 1000, 2 * time.Second
	options := Options{Plan: buildTestPlan(t), Settings: Settings{
		Worker: Part{Count: workerCount}, ForwarderNames: []string{"a", "b"}, SharedMemoryPath: filepath.Join(t.TempDir(), "queues"),
	}}
	var workers []*sharedQueues
	for range workerCount {
		queues, err := newSharedQueues(options)
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, queues.unmap()) })
		workers = append(workers, queues)
	}
	acceptedBytes := 0
	// Each worker alone offers the whole 80 Mbit/s.
	for now := time.Duration(0); now < duration; now += 100 * time.Microsecond {
		for _, queues := range workers {
			if _, isQueued := queues.egress["a"].Send(now, packetBytes); isQueued {
				acceptedBytes += packetBytes
			}
		}
	}
	require.InEpsilon(t, 80e6/8*(duration+egressQueueDuration).Seconds(), acceptedBytes, 0.002)
	require.Zero(t, workers[0].egress["b"].GetQueueDelay(duration))
}

func TestOutageLosesMediaAndStallsSignaling(t *testing.T) {
	student := buildTestPlan(t).Meetings[0].Members[1]
	media, stream := newScheduledLink(student, false, 1), newScheduledLink(student, false, 2)
	var counters history.LinkCounters
	deliveryTime, copyCount := media.passPacket(5*time.Second, 0, 1000, &counters)
	require.Equal(t, 1, copyCount)
	require.Equal(t, 5*time.Second+21*time.Millisecond, deliveryTime)
	require.Equal(t, 20*time.Millisecond, stream.getStreamDelay(5*time.Second, 100))

	_, copyCount = media.passPacket(12*time.Second, 0, 1000, &counters)
	require.Zero(t, copyCount)
	require.Equal(t, 3*time.Second+20*time.Millisecond, stream.getStreamDelay(12*time.Second, 100))

	_, copyCount = media.passPacket(16*time.Second, 0, 1000, &counters)
	require.Equal(t, 1, copyCount)
	require.Equal(t, history.LinkCounters{OfferedPacketCount: 3, LostPacketCount: 1}, counters)
}

func TestCandidatesAreRankedAcrossWorkers(t *testing.T) {
	target := scenario.Target{Kind: scenario.TargetForwarderWithMostViewers}
	var first, second, total Status
	first.addCandidate(target.String(), "a", 5)
	first.addCandidate(target.String(), "b", 3)
	second.addCandidate(target.String(), "b", 3)
	second.addCandidate(target.String(), "c", 1)
	second.addCandidate(target.String(), "c", -1)
	total.Add(first)
	total.Add(second)
	require.Equal(t, []string{"b", "a"}, total.RankCandidates(target))
}
