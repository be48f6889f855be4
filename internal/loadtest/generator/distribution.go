package generator

import (
	"iter"
	"math"
	"slices"

	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
)

const (
	// chunkSize is the number of consecutive participants that share a loop. Chunks keep a
	// history writer's meetings few, and still spread an assembly over all loops.
	chunkSize = 8

	// Costs are in packets per second, or the CPU equivalent.
	sessionCost   = 15
	publisherCost = 600
	mainTileCost  = 300
	thumbnailCost = 30
	// firstFrameCost is for the second in which all such sessions re-home.
	firstFrameCost = 100
	// membersPerCost accounts for the roster deltas of a large meeting.
	membersPerCost = 20
	// dedicatedSocketFactor is the cost of a socket per client, relative to shared sockets.
	dedicatedSocketFactor = 4
	// loopCapacity loads a loop to about a third of a core, which leaves room for bursts.
	loopCapacity = 100_000

	// The heap holds what a full-media session allocates in a join and a failover, because a garbage
	// collection takes a quarter of the processors from busy loops.
	sessionHeapBytes   = 200 << 10
	viewerHeapBytes    = 400 << 10
	publisherHeapBytes = 2 << 20
	// memberHeapBytes is for each entry of a session's roster.
	memberHeapBytes = 400
	// dedicatedHeapFactor covers the allocation of each datagram of a dedicated socket for about 10 minutes (journal/separate-machines.md).
	dedicatedHeapFactor = 6
)

// ListParticipants returns the participants of the shard's meetings. Shards have nearly equal cost.
func ListParticipants(plan *scenario.Plan, shard Part) []*scenario.Participant {
	if shard.getCount() == 1 {
		return plan.Participants
	}
	var meetings [][]*scenario.Participant
	for _, meeting := range plan.Meetings {
		meetings = append(meetings, meeting.Members)
	}
	slices.SortStableFunc(meetings, func(a, b []*scenario.Participant) int { return estimateCost(b) - estimateCost(a) })
	return distributeChunks(slices.Values(meetings), shard.Count)[shard.Index]
}

// EstimateLoopCount returns how many event loops the participants need, given enough cores.
func (s Settings) EstimateLoopCount(participants []*scenario.Participant) int {
	cost := estimateCost(participants)
	if !s.UsesSharedSockets() {
		cost *= dedicatedSocketFactor
	}
	return max(1, int(math.Ceil(float64(cost)/loopCapacity)))
}

// EstimateHeapBytes returns the heap size that a generator of the participants should reserve.
func (s Settings) EstimateHeapBytes(participants []*scenario.Participant) int64 {
	byteCount := sessionHeapBytes * int64(len(participants))
	for _, participant := range participants {
		byteCount += memberHeapBytes * int64(len(participant.Meeting.Members))
		if participant.Meeting.Group.MediaMode == scenario.MediaFull {
			byteCount += viewerHeapBytes * int64(len(participant.Sessions))
			if len(participant.Camera) > 0 {
				byteCount += publisherHeapBytes
			}
		}
	}
	if !s.UsesSharedSockets() {
		byteCount *= dedicatedHeapFactor
	}
	return byteCount
}

func estimateCost(participants []*scenario.Participant) int {
	cost := sessionCost * len(participants)
	for _, participant := range participants {
		cost += len(participant.Meeting.Members) / membersPerCost
		if meeting := participant.Meeting; meeting.Group.MediaMode == scenario.MediaFull {
			cost += mainTileCost + thumbnailCost*min(participant.Layout.ThumbnailCount, len(meeting.Publishers)-1)
			if len(participant.Camera) > 0 {
				cost += publisherCost
			}
		} else if meeting.Group.MediaMode == scenario.MediaFirstFrame {
			cost += firstFrameCost
		}
	}
	return cost
}

// distributeParticipants divides participants into groupCount groups of nearly equal cost. Every
// worker computes the same division.
func distributeParticipants(participants []*scenario.Participant, groupCount int) [][]*scenario.Participant {
	return distributeChunks(slices.Chunk(participants, chunkSize), groupCount)
}

// distributeChunks adds each chunk to the group that is cheapest so far.
func distributeChunks(chunks iter.Seq[[]*scenario.Participant], groupCount int) [][]*scenario.Participant {
	groups, costs := make([][]*scenario.Participant, groupCount), make([]int, groupCount)
	for chunk := range chunks {
		cheapest := slices.Index(costs, slices.Min(costs))
		groups[cheapest] = append(groups[cheapest], chunk...)
		costs[cheapest] += estimateCost(chunk)
	}
	return groups
}
