package failovertest

import (
	"cmp"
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
	// unansweredSince has, by path, the first request after the last answer. requestedAt has the latest.
	unansweredSince, requestedAt                          map[lease.Path]time.Duration
	leaderAnsweredAt, followerAnsweredAt, storeAnsweredAt time.Duration
	probeTargets                                          []*clusterpb.Node
}

func newPathMonitor(now time.Duration) pathMonitor {
	return pathMonitor{unansweredSince: map[lease.Path]time.Duration{}, requestedAt: map[lease.Path]time.Duration{}, leaderAnsweredAt: now, storeAnsweredAt: now}
}

// callForwarder runs handle on target, and records whether that answers.
func (s *session) callForwarder(kind lease.PathKind, target *clusterpb.Node, handle func(forwarder *node, reply replyFunc)) {
	paths, path, forwarder := &s.paths, lease.Path{Kind: kind, Target: target.Incarnation}, s.node.cluster.findNode(target)
	if paths.requestedAt[path] = s.node.readClock(); paths.unansweredSince[path] == 0 {
		paths.unansweredSince[path] = s.node.readClock()
	}
	s.node.cluster.network.call(s.node.process, forwarder.process, func(reply replyFunc) {
		reply(func() { delete(paths.unansweredSince, path) })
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
		s.callForwarder(lease.PathProbe, target, func(*node, replyFunc) {})
	}
	s.paths.probeTargets = nil
}

// listFailedPaths returns the failed paths of a gateway's lease request.
func (s *session) listFailedPaths(now time.Duration) (failed []lease.Path) {
	paths := &s.paths
	if now-paths.leaderAnsweredAt > leaderSilenceTimeout {
		if failed = append(failed, lease.Path{Kind: lease.PathLeader}); now-paths.followerAnsweredAt < globalCount*time.Second {
			failed = append(failed, lease.Path{Kind: lease.PathLeaderOnly})
		}
	} else if now-paths.storeAnsweredAt > storeSilenceTimeout {
		failed = append(failed, lease.Path{Kind: lease.PathStore})
	}
	for path, since := range ordered.SortEntries(paths.unansweredSince, comparePaths) {
		if now-paths.requestedAt[path] > forwarderSilenceTimeout {
			delete(paths.unansweredSince, path)
		} else if now-since > forwarderSilenceTimeout {
			failed = append(failed, path)
		}
	}
	return failed[:min(len(failed), lease.MaxFailedPathCount)]
}

func comparePaths(a, b lease.Path) int {
	return cmp.Or(cmp.Compare(b.Kind, a.Kind), cmp.Compare(a.Target, b.Target))
}
