package globalcontroller

import (
	"fmt"
	"time"

	"google.golang.org/grpc"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/clusternet"
	"github.com/galewood-learning/galemeet/internal/globalcontroller/core"
)

// watcher is one gateway's assignment stream. The term's mutex protects pending and needsSnapshot.
type watcher struct {
	// pending is the next message. It grows only while a send blocks, which the
	// connection's keepalive bounds.
	pending *clusterpb.AssignmentUpdate
	// needsSnapshot is set until a message has had all of the gateway's assignments.
	needsSnapshot bool
	wakeups       chan struct{}
}

func (w *watcher) wake() {
	select {
	case w.wakeups <- struct{}{}:
	default:
	}
}

func (t *term) notifyWatchers(effects core.Effects) {
	for _, notification := range effects.Notifications {
		for target := range t.watchers[notification.GatewayIncarnation] {
			target.pending.Assignments = append(target.pending.Assignments, notification.Assignment)
			target.wake()
		}
	}
	if !effects.AreGatewaysChanged {
		return
	}
	gateways := t.leader.ListGateways()
	for _, targets := range t.watchers {
		for target := range targets {
			target.pending.Gateways = gateways
			target.wake()
		}
	}
}

// repeatSnapshots follows the load of a shard, whose meetings the earlier snapshots lacked.
func (t *term) repeatSnapshots() {
	for _, targets := range t.watchers {
		for target := range targets {
			target.needsSnapshot = true
			target.wake()
		}
	}
}

func (t *term) setProbeTargets(incarnations []uint64) {
	t.update(func(time.Duration) { t.probeTargets = t.leader.ListRegistrations(incarnations) })
}

// formatClockName returns AssignmentUpdate.leader_name. Its suffix is the wall clock at the host's boot, in seconds, which only a step changes.
func formatClockName(nodeName string, unixMs int64, bootTime time.Duration) string {
	return fmt.Sprintf("%s@%d", nodeName, time.UnixMilli(unixMs).Add(-bootTime).Unix())
}

// streamAssignments sends a gateway's assignments until the stream or the term ends.
func (t *term) streamAssignments(gatewayIncarnation uint64, stream grpc.ServerStreamingServer[clusterpb.AssignmentUpdate]) error {
	current := &watcher{needsSnapshot: true, wakeups: make(chan struct{}, 1)}
	t.update(func(time.Duration) {
		current.pending = &clusterpb.AssignmentUpdate{Gateways: t.leader.ListGateways()}
		if t.watchers[gatewayIncarnation] == nil {
			t.watchers[gatewayIncarnation] = map[*watcher]struct{}{}
		}
		t.watchers[gatewayIncarnation][current] = struct{}{}
	})
	defer t.update(func(time.Duration) {
		if delete(t.watchers[gatewayIncarnation], current); len(t.watchers[gatewayIncarnation]) == 0 {
			delete(t.watchers, gatewayIncarnation)
		}
	})
	heartbeats := time.NewTicker(clusternet.LeaderHeartbeatInterval)
	defer heartbeats.Stop()
	for {
		var message *clusterpb.AssignmentUpdate
		t.update(func(now time.Duration) {
			message, current.pending = current.pending, &clusterpb.AssignmentUpdate{}
			if current.needsSnapshot && !t.leader.IsRestoring() {
				message.Snapshot, message.Assignments = true, append(message.Assignments, t.leader.ListOwnedAssignments(gatewayIncarnation)...)
				current.needsSnapshot = false
			}
			message.ProbeTargets, message.ShardAvailability = t.probeTargets, t.leader.ListShardAvailability()
			message.HasRefusingGateway, message.LeaderUnixMs = t.leader.HasRefusingGateway(now), time.Now().UnixMilli()
			message.LeaderName = formatClockName(t.replica.environment.Name, message.LeaderUnixMs, clock.ReadBootTime())
		})
		if message == nil {
			return errNotLeader
		}
		if err := stream.Send(message); err != nil {
			return err
		}
		select {
		case <-t.ctx.Done():
		case <-current.wakeups:
		case <-heartbeats.C:
		}
	}
}
