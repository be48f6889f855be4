package failovertest

import (
	"cmp"
	"math/rand/v2"
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/failover"
	"github.com/galewood-learning/galemeet/internal/globalcontroller/core"
	"github.com/galewood-learning/galemeet/internal/sharding"
)

const (
	failoverTickInterval = 10 * time.Millisecond
	// storeTimeout is the time after which a caller treats a store request's outcome as unknown.
	storeTimeout = time.Second
)

// globalController is one replica. A deposed leader keeps its term until a write fails.
type globalController struct {
	*process
	cluster *cluster
	// term is nil unless the replica believes that it leads.
	term *term
	// fenceTimes has, by incarnation, when this boot first had each fence.
	fenceTimes map[uint64]time.Duration
}

type term struct {
	replica  *globalController
	epoch    uint64
	leader   *core.Leader
	failover *failover.Machine
	// directory is nil before the first snapshot. waitingPolls are answered from it or a newer one.
	directory    *failover.Directory
	waitingPolls []waitingPoll
	probeTargets []*clusterpb.Node
	shardCount   int
	// writers is indexed by shard number.
	writers [maxShardCount + 1]shardWriter
}

func newGlobalController(c *cluster, zone string) *globalController {
	replica := &globalController{cluster: c}
	replica.process = c.newProcess(zone, func() {
		replica.term, replica.fenceTimes = nil, map[uint64]time.Duration{}
		replica.runPeriodically(electionPollInterval, func() {
			replica.replicateFences()
			replica.startTermIfElected()
		})
		replica.runPeriodically(core.TickInterval, func() {
			replica.term.update(func(now time.Duration) {
				replica.term.leader.AdvanceClock(now)
				replica.term.failover.SetDraining(replica.term.leader.ListDraining())
			})
		})
		replica.runPeriodically(failoverTickInterval, func() { replica.term.update(func(time.Duration) {}) })
	})
	return replica
}

func (g *globalController) replicateFences() {
	c := g.cluster
	for _, record := range c.store.nodes {
		if incarnation := record.registration.Incarnation; record.fencedVersion != 0 && !c.network.isPartitioned(c.store.process, g.process) {
			g.fenceTimes[incarnation] = cmp.Or(g.fenceTimes[incarnation], g.readClock())
		}
	}
}

func (g *globalController) startTermIfElected() {
	c := g.cluster
	if c.leader != g || g.term != nil {
		return
	}
	c.network.call(g.process, c.store.process, func(reply replyFunc) {
		if c.leader != g {
			return
		}
		epoch, state := c.store.startTerm()
		reply(func() {
			if g.term != nil && g.term.epoch > epoch {
				return
			}
			g.term = &term{
				replica: g, epoch: epoch, shardCount: state.ShardCount, failover: failover.NewMachine(g.readClock(), c.leaseConfig),
				leader: core.NewLeader(g.readClock(), c.config, rand.New(rand.NewPCG(c.random.Uint64(), 0)), state),
			}
			for _, shard := range c.store.groups[1 : 1+state.ShardCount] {
				g.term.fenceShard(shard)
			}
		})
	})
}

// callLeader calls a replica that believes it leads: usually the elected one.
func (c *cluster) callLeader(source *process, handle func(current *term, reply replyFunc)) {
	replica := chooseOne(c.random, c.globals)
	if replica.term == nil && c.leader != nil {
		replica = c.leader
	}
	c.network.call(source, replica.process, func(reply replyFunc) {
		current := replica.term
		current.update(func(time.Duration) { handle(current, reply) })
	})
}

// update calls change and performs the effects, unless the term is nil or has ended.
func (t *term) update(change func(now time.Duration)) {
	if t == nil || t.replica.term != t {
		return
	}
	c, now := t.replica.cluster, t.replica.readClock()
	change(now)
	t.applyFailoverEffects(now, t.failover.AdvanceClock(now))
	effects := t.leader.TakeEffects()
	c.result.PlannedMoveCount += len(effects.Moves)
	for _, write := range effects.Writes {
		if write.ShardNumber != sharding.GlobalGroup {
			t.commitToShard(write)
			continue
		}
		var version uint64
		t.commit(func() { version = c.store.commitChange(c.store.group, write.Change) }, func(now time.Duration) {
			t.failover.NotifyRegistryChange()
			t.leader.CompleteWrite(now, write, version)
		}, t.end)
	}
	for _, notification := range effects.Notifications {
		for _, gateway := range c.nodes {
			if session := gateway.session; session != nil && session.incarnation == notification.GatewayIncarnation {
				c.network.call(t.replica.process, gateway.process, func(replyFunc) { session.applyAssignment(notification.Assignment) })
			}
		}
	}
}

func (t *term) end(time.Duration) { t.replica.term = nil }

// commit runs apply in the store under the leader epoch. Then either handleCommit
// runs or, with the outcome unknown, handleTimeout. A replaced epoch ends the term.
func (t *term) commit(apply func(), handleCommit, handleTimeout func(now time.Duration)) {
	global := t.replica.cluster.store.group
	t.callGroup(global, func() func(time.Duration) {
		if global.leaderEpoch != t.epoch {
			return t.end
		}
		apply()
		return handleCommit
	}, handleTimeout)
}

func (t *term) applyFailoverEffects(now time.Duration, effects failover.Effects) {
	c := t.replica.cluster
	if request := effects.StoreRequest; request != nil {
		var snapshot failover.Snapshot
		t.commit(func() {
			if request.Fence != nil {
				c.store.commitFence(*request.Fence)
			}
			snapshot = c.store.readSnapshot()
		}, func(now time.Duration) {
			for index, member := range snapshot.Members {
				if member.FencedVersion != 0 {
					snapshot.Members[index].FenceReplicatedAt = t.replica.fenceTimes[member.Incarnation]
				}
			}
			t.failover.CompleteStoreRequest(now, snapshot)
		}, t.failover.FailStoreRequest)
	}
	for _, query := range effects.Queries {
		controller := c.controllers[query.Controller]
		c.network.call(t.replica.process, controller.process, func(reply replyFunc) { controller.handleQuery(t, query, reply) })
	}
	t.directory = cmp.Or(effects.Directory, t.directory)
	t.answerPolls(now)
	if effects.Unavailable != nil {
		t.leader.SetUnavailable(effects.Unavailable)
	}
	if effects.QuarantinedNames != nil {
		t.leader.SetQuarantinedNames(effects.QuarantinedNames)
	}
	if effects.UnresponsiveNodes != nil {
		t.leader.SetUnresponsiveNodes(effects.UnresponsiveNodes)
	}
	if effects.FailedPaths != nil {
		t.leader.SetFailedPaths(now, effects.FailedPaths)
	}
	t.leader.AbandonNodes(now, append(effects.AwaitingLeaseExpiry, effects.Demoted...))
	if effects.ProbeTargets != nil {
		t.probeTargets = t.leader.ListRegistrations(effects.ProbeTargets)
	}
	if effects.ResignationCause != nil {
		c.network.call(t.replica.process, c.store.process, func(reply replyFunc) {
			c.store.transferLeadership(t.replica)
			reply(func() { t.update(t.end) })
		})
	}
	if len(effects.Expired) > 0 {
		c.checker.recordExpired(effects.Expired)
		t.leader.ExpireNodes(now, effects.Expired)
	}
}

func (t *term) registerNode(description *clusterpb.Node, requestID uint64, respond func(incarnation uint64)) {
	var registration *clusterpb.Node
	var isNew bool
	t.commit(func() { registration, isNew = t.replica.cluster.store.registerNode(description, requestID) }, func(time.Duration) {
		if isNew {
			t.leader.AddUnleasedNode(registration)
		}
		t.failover.NotifyRegistryChange()
		respond(registration.Incarnation)
	}, t.end)
}
