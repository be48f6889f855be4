package failovertest

import (
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/lease"
	"github.com/galewood-learning/galemeet/internal/ordered"
)

// These are the timeouts of package gateway.
const (
	forwarderSilenceTimeout = 500 * time.Millisecond
	leaderSilenceTimeout    = 2 * time.Second
	storeSilenceTimeout     = 3 * time.Second
)

// pathMonitor finds the peers that a gateway's incarnation does not reach.
type pathMonitor struct {
	// unansweredSince has, by forwarder incarnation, the first request after the last answer. requestedAt has the latest.
	unansweredSince, requestedAt                          map[uint64]time.Duration
	leaderAnsweredAt, followerAnsweredAt, storeAnsweredAt time.Duration
	probeTargets                                          []*clusterpb.Node
}

func newPathMonitor(now time.Duration) pathMonitor {
	return pathMonitor{unansweredSince: map[uint64]time.Duration{}, requestedAt: map[uint64]time.Duration{}, leaderAnsweredAt: now, storeAnsweredAt: now}
}

// callForwarder runs handle on target, and records whether that answers.
func (s *session) callForwarder(target *clusterpb.Node, handle func(forwarder *node, reply replyFunc)) {
	paths, forwarder := &s.paths, s.node.cluster.findNode(target)
	if paths.requestedAt[target.Incarnation] = s.node.readClock(); paths.unansweredSince[target.Incarnation] == 0 {
		paths.unansweredSince[target.Incarnation] = s.node.readClock()
	}
	s.node.cluster.network.call(s.node.process, forwarder.process, func(reply replyFunc) {
		reply(func() { delete(paths.unansweredSince, target.Incarnation) })
		handle(forwarder, reply)
	})
}

// probePeers calls the store, one global controller and the leader's probe targets.
func (s *session) probePeers() {
	n, c := s.node, s.node.cluster
	c.network.call(n.process, c.store.process, func(reply replyFunc) { reply(func() { s.paths.storeAnsweredAt = n.readClock() }) })
	replica := chooseOne(c.random, c.globals)
	c.network.call(n.process, replica.process, func(reply replyFunc) {
		if replica.term == nil {
			reply(func() { s.paths.followerAnsweredAt = n.readClock() })
		}
	})
	for _, target := range s.paths.probeTargets {
		s.callForwarder(target, func(*node, replyFunc) {})
	}
	s.paths.probeTargets = nil
}

// listSuspects returns the complaints of a gateway's lease request.
func (s *session) listSuspects(now time.Duration) (suspects []uint64) {
	paths := &s.paths
	if now-paths.leaderAnsweredAt > leaderSilenceTimeout {
		if suspects = append(suspects, s.incarnation); now-paths.followerAnsweredAt < globalCount*time.Second {
			suspects = append(suspects, lease.LeaderSuspect)
		}
	} else if now-paths.storeAnsweredAt > storeSilenceTimeout {
		suspects = append(suspects, lease.StoreSuspect)
	}
	for incarnation, since := range ordered.Entries(paths.unansweredSince) {
		if now-paths.requestedAt[incarnation] > forwarderSilenceTimeout {
			delete(paths.unansweredSince, incarnation)
		} else if now-since > forwarderSilenceTimeout {
			suspects = append(suspects, incarnation)
		}
	}
	return suspects[:min(len(suspects), lease.MaxSuspectCount)]
}
