package globalcontroller

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/failover"
	"github.com/galewood-learning/galemeet/internal/fairslots"
	"github.com/galewood-learning/galemeet/internal/globalcontroller/core"
	"github.com/galewood-learning/galemeet/internal/node"
	"github.com/galewood-learning/galemeet/internal/placement"
	"github.com/galewood-learning/galemeet/internal/provision"
	"github.com/galewood-learning/galemeet/internal/sharding"
	"github.com/galewood-learning/galemeet/internal/store"
)

const (
	// leaderGroupInterval is shorter than the default because it adds to failover time.
	leaderGroupInterval = 2 * time.Millisecond
	// leaderQueueLength holds the reassignments of a whole fleet. The core sheds new meetings long before.
	leaderQueueLength = 1 << 20
)

var (
	errLeadershipLost = errors.New("the store has another leader")
	errEpochReplaced  = errors.New("another replica replaced the leader epoch")

	errUnreadableRecords = errors.New("this replica cannot read the control records")
)

// term connects one core.Leader to the store, the gateways and the failover driver.
type term struct {
	replica *replica
	// ctx ends with the term. Its cause says why.
	ctx   context.Context
	end   context.CancelCauseFunc
	epoch uint64
	// servingTime is when the term began to answer calls.
	servingTime time.Time
	guards      []clientv3.Cmp
	committer   *store.Committer
	// shardRecords has the entries of store.ShardPrefix. It does not change after start.
	shardRecords  []store.Entry
	isAddingShard atomic.Bool
	// committedShardCount omits a shard whose addition was cancelable at start.
	committedShardCount int
	driver              *failover.Driver
	tasks               sync.WaitGroup
	topology            *topologyEditor
	// restoreHold is nil once the term serves assignments. The mutex protects its fields.
	restoreHold atomic.Pointer[restoreHold]
	// scheduleSearchSlots serializes the searches by prefix. A slot is acquired before mutex.
	scheduleSearchSlots *fairslots.Slots

	mutex  sync.Mutex
	leader *core.Leader
	// writers is indexed by shard number.
	writers map[int]*shardWriter
	// nodeKeys maps each registered incarnation to its store key.
	nodeKeys map[uint64]string
	// watchers holds the open assignment streams of each gateway incarnation.
	watchers   map[uint64]map[*watcher]struct{}
	events     eventLog
	writeOrder writeOrder
	// probeTargets is sent to every gateway. It is replaced, never modified.
	probeTargets []*clusterpb.Node
	// actionCancelFuncs cancels the latest call of each action.
	actionCancelFuncs map[provision.Action]context.CancelFunc
}

// runTerm leads until ctx ends, the member loses leadership or a write to the global group fails, and returns the cause.
func (r *replica) runTerm(ctx context.Context) error {
	current := &term{replica: r, watchers: map[uint64]map[*watcher]struct{}{}, actionCancelFuncs: map[provision.Action]context.CancelFunc{}}
	current.scheduleSearchSlots = fairslots.New(1, 1)
	current.ctx, current.end = context.WithCancelCause(ctx)
	current.committer = newLeaderCommitter(r.member.GetClient())
	defer current.stop()
	current.tasks.Go(func() {
		if r.member.WaitForLeadership(current.ctx, false) == nil {
			current.end(errLeadershipLost)
		}
	})
	if err := current.start(); err != nil {
		r.termStartErr.Store(&err)
		return err
	}
	r.termStartErr.Store(nil)
	current.servingTime = time.Now()
	r.term.Store(current)
	r.environment.SetStatus(node.Status{Ready: true, Leader: true})
	defer r.environment.SetStatus(node.Status{Ready: true})
	defer r.term.Store(nil)
	r.environment.Logger.Info("leader term started", "epoch", current.epoch)

	ticker := time.NewTicker(core.TickInterval)
	defer ticker.Stop()
	watchdog := time.AfterFunc(termStallTimeout, func() { r.resignLeadership(errTermStalled) })
	defer watchdog.Stop()
	for {
		watchdog.Reset(termStallTimeout)
		current.update(func(now time.Duration) {
			if !current.advanceRestoreHold(now) {
				current.leader.AdvanceSchedules(time.Now())
				current.leader.AdvanceClock(now)
			}
		})
		select {
		case <-current.ctx.Done():
			return context.Cause(current.ctx)
		case <-ticker.C:
		}
	}
}

// start takes the leader epoch, which invalidates every write of earlier terms, and
// builds the core from the records that precede it.
func (t *term) start() error {
	environment := t.replica.environment
	takeover := newTransaction(store.LeaderKey, clientv3.OpPut(store.LeaderKey, environment.Name))
	takeover.RaisesBarrier = true
	result, err := t.committer.Commit(t.ctx, takeover)
	if err != nil {
		return fmt.Errorf("write the leader key: %w", err)
	}
	t.epoch, t.guards = result.Version, store.GuardVersion(store.LeaderKey, result.Version)
	t.writers = map[int]*shardWriter{sharding.GlobalGroup: {t.ctx, t.end, t.committer, t.guards, t.epoch}}
	t.events.add(&clusterpb.ClusterEvent{Kind: eventLeaderElected, Subject: environment.Name})
	if t.topology, err = newTopologyEditor(t); err != nil {
		return err
	}
	t.driver = failover.NewDriver(environment, (*registry)(t), failover.Callbacks{
		OnUnavailable: func(incarnations map[uint64]bool) {
			t.update(func(time.Duration) { t.leader.SetUnavailable(incarnations) })
		},
		OnQuarantined: func(names map[string]bool) {
			t.update(func(time.Duration) { t.leader.SetQuarantinedNames(names) })
		},
		OnUnresponsiveNodes: func(incarnations map[uint64]bool) {
			t.update(func(time.Duration) { t.leader.SetUnresponsiveNodes(incarnations) })
		},
		OnFailedPaths: func(paths []failover.FailedPath) {
			t.update(func(now time.Duration) { t.leader.SetFailedPaths(now, paths) })
		},
		OnAwaitingLeaseExpiry: t.abandonNodes,
		OnExpired:             t.expireNodes,
		OnRetired:             t.topology.retiredVersion.Store,
		OnProbeTargets:        t.setProbeTargets,
		OnResignation:         func(cause error) { t.tasks.Go(func() { t.replica.resignLeadership(cause) }) },
		ListDraining: func() (incarnations map[uint64]bool) {
			t.update(func(time.Duration) { incarnations = t.leader.ListDraining() })
			return incarnations
		},
		OnLoad: t.applyLoads,
	})
	if err := t.replica.mirror.subscribe(t.ctx, t.epoch, t.restoreLeader); err != nil {
		return err
	}
	if err := t.replica.shards.AddRecords(t.shardRecords); err != nil {
		return err
	}
	t.startRestoration()
	t.startShards()
	t.tasks.Go(func() { t.end(t.driver.Run(t.ctx)) })
	t.tasks.Go(t.topology.run)
	return nil
}

// restoreLeader runs with the mirror's mutex held.
func (t *term) restoreLeader(entries map[string]store.Entry, attendance map[string]placement.Attendance) (func(string, int), error) {
	state, nodeKeys, err := t.replica.mirror.decodeState(entries)
	if err != nil {
		return nil, err
	}
	state.LeaderEpoch, state.Attendance, t.nodeKeys = t.epoch, attendance, nodeKeys
	for index := range state.ShardCount {
		t.shardRecords = append(t.shardRecords, entries[store.GetShardKey(index+1)])
	}
	t.isAddingShard.Store(entries[store.ShardAdditionKey].Version != 0)
	t.committedShardCount = store.ShardLayout{Records: t.shardRecords, AdditionState: string(entries[store.ShardAdditionKey].Value)}.GetCommittedCount()
	_, isRestorePending := entries[store.RestoreHoldKey]
	topology, generation := t.replica.environment.GetTopology(), store.GetGeneration(t.epoch)
	if hold := newRestoreHold(clock.ReadBootTime(), topology.GetLongestLease(), generation, state.Nodes, isRestorePending); hold != nil {
		hold.addZones(generation, topology.Zones)
		t.restoreHold.Store(hold)
	}
	random := rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))
	state.WallTime = time.Now()
	t.leader = core.NewLeader(clock.ReadBootTime(), t.replica.environment.GetCluster(), random, state)
	return t.setMemberCount, nil
}

func (t *term) setMemberCount(meetingID string, memberCount int) {
	t.update(func(now time.Duration) { t.leader.SetMemberCount(now, meetingID, memberCount) })
}

func (t *term) stop() {
	t.end(context.Canceled)
	t.update(nil) // Waits for an update in progress, which may start a task.
	t.committer.Close()
	t.tasks.Wait()
	for _, source := range append(t.replica.shardMirrors[:], t.replica.mirror) {
		source.unsubscribe()
	}
}

// update calls change with exclusive access to the core, then performs the effects.
// It does nothing once the term has ended.
func (t *term) update(change func(now time.Duration)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.ctx.Err() != nil {
		return
	}
	change(clock.ReadBootTime())
	if t.restoreHold.Load() != nil {
		return
	}
	effects := t.leader.TakeEffects()
	for _, write := range effects.Writes {
		t.submitWrite(write)
	}
	t.notifyWatchers(effects)
	t.applyZoneActions(effects)
	for _, move := range effects.Moves {
		t.replica.metrics.moves.WithLabelValues(string(move.Reason)).Inc()
		t.replica.environment.Logger.Info("planned move started", "meeting", move.MeetingID, "reason", move.Reason, "leaving", move.LeavingNames)
	}
}

func (t *term) submitWrite(write core.Write) {
	writer := t.writers[write.ShardNumber]
	transaction, err := encodeChange(write.Change, t.nodeKeys)
	if err == nil {
		transaction.Guards, transaction.VerifiedVersion = writer.guards, writer.verifiedVersion
		submittedAt := time.Now()
		err = writer.committer.Submit(transaction, func(result store.Result, err error) {
			t.replica.metrics.commitDuration.Observe(time.Since(submittedAt).Seconds())
			writer.checkResult(result, err)
			t.completeWrite(writer, write, result)
		})
	}
	if err != nil {
		writer.fail(err)
	}
}

func (t *term) completeWrite(writer *shardWriter, write core.Write, result store.Result) {
	t.update(func(now time.Duration) {
		// After a failure, later writes stay pending too, so that their repetition keeps the order.
		if writer.ctx.Err() != nil {
			return
		}
		writer.verifiedVersion = max(writer.verifiedVersion, result.Version)
		switch change := write.Change.(type) {
		case core.NodeDeletion:
			delete(t.nodeKeys, change.Incarnation)
			t.driver.NotifyRegistryChange()
		case provision.Transition:
			t.replica.environment.Logger.Info("overflow zone changed state", "zone", change.Zone, "state", change.State)
			t.events.add(&clusterpb.ClusterEvent{Kind: eventZoneState, Subject: change.Zone, State: string(change.State)})
		}
		t.leader.CompleteWrite(now, write, result.Version)
	})
}

// abandonNodes does nothing during a restore hold, whose end expires the nodes.
func (t *term) abandonNodes(incarnations []uint64) {
	t.updateAfterRestoration(func(now time.Duration) {
		if t.restoreHold.Load() == nil {
			t.leader.AbandonNodes(now, incarnations)
		}
	})
}

func (t *term) expireNodes(incarnations []uint64) {
	t.replica.environment.Logger.Info("reassigning the meetings of expired nodes", "node_count", len(incarnations))
	t.replica.metrics.expiredNodes.Add(float64(len(incarnations)))
	t.updateAfterRestoration(func(now time.Duration) {
		t.events.addFailover(t.leader, incarnations)
		if hold := t.restoreHold.Load(); hold != nil {
			hold.addExpired(now, incarnations)
		} else {
			t.leader.ExpireNodes(now, incarnations)
		}
	})
}

func (t *term) applyLoads(loads []*clusterpb.NodeLoad) {
	t.update(func(now time.Duration) {
		for _, load := range loads {
			t.leader.ApplyLoad(now, load.Incarnation, time.Duration(load.AgeMs)*time.Millisecond, load.Report)
		}
	})
}

// getTermAge returns zero without a term.
func (r *replica) getTermAge() time.Duration {
	if current := r.term.Load(); current != nil {
		return time.Since(current.servingTime)
	}
	return 0
}
