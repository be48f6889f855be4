package generator

import (
	"maps"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
)

// Status is the clients' view of a run in progress.
type Status struct {
	// StartedCount and JoinedCount are the sessions that are running, and those of them that were admitted.
	StartedCount, JoinedCount int
	// These counts are cumulative.
	PictureCount, ReceivedPacketCount, ReceivedBytes, SocketDropCount int64
	// SchedulingDelay is the highest 99th percentile of any loop in its last second.
	SchedulingDelay time.Duration
	// SignalingDelay is the same for TCP connects and writes.
	SignalingDelay time.Duration
	// Candidates maps a fault target, as a scenario spells it, to a count per node name: viewers,
	// hosts or meetings.
	Candidates map[string]map[string]int
}

// Add adds the counts of other.
func (s *Status) Add(other Status) {
	s.StartedCount += other.StartedCount
	s.JoinedCount += other.JoinedCount
	s.PictureCount += other.PictureCount
	s.ReceivedPacketCount += other.ReceivedPacketCount
	s.ReceivedBytes += other.ReceivedBytes
	s.SocketDropCount += other.SocketDropCount
	s.SchedulingDelay = max(s.SchedulingDelay, other.SchedulingDelay)
	s.SignalingDelay = max(s.SignalingDelay, other.SignalingDelay)
	for target, counts := range other.Candidates {
		for name, count := range counts {
			s.addCandidate(target, name, count)
		}
	}
}

func (s *Status) addCandidate(target, name string, count int) {
	if name == "" {
		return
	}
	if s.Candidates == nil {
		s.Candidates = map[string]map[string]int{}
	}
	if s.Candidates[target] == nil {
		s.Candidates[target] = map[string]int{}
	}
	if s.Candidates[target][name] += count; s.Candidates[target][name] == 0 {
		delete(s.Candidates[target], name)
	}
}

// RankCandidates returns the names of the nodes that qualify for target, the highest count first.
func (s *Status) RankCandidates(target scenario.Target) []string {
	counts := s.Candidates[target.String()]
	names := slices.Sorted(maps.Keys(counts))
	slices.SortStableFunc(names, func(a, b string) int { return counts[b] - counts[a] })
	return names
}
