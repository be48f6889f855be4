package failovertest

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/galewood-learning/galemeet/internal/globalcontroller/core"
	"github.com/galewood-learning/galemeet/internal/ordered"
	"github.com/galewood-learning/galemeet/internal/placement"
	"github.com/galewood-learning/galemeet/internal/sharding"
)

// maxShardCount is reached by additions, of which the first ones precede the first meeting.
const maxShardCount = 3

// group is one etcd group. The store has the records of all groups, and the checker rejects a write by the wrong one.
type group struct {
	*process
	number      int
	version     uint64
	leaderEpoch uint64
	// fenceVersion is that of the last write of leaderEpoch.
	fenceVersion uint64
	// shardCount is the one that the group enforces, since freezeVersion.
	shardCount    int
	freezeVersion uint64
}

func (g *group) advanceVersion() uint64 {
	g.version++
	return g.version
}

// scheduleShardAdditions creates the shards, each of which drops all messages until it has copied its meetings.
func (c *cluster) scheduleShardAdditions() {
	initialCount := c.random.IntN(maxShardCount + 1)
	for number := 1; number <= maxShardCount; number++ {
		added := &group{number: number, process: c.newProcess("", func() {})}
		added.start()
		c.store.groups = append(c.store.groups, added)
		startServing, startTime := c.isolateProcesses([]*process{added.process}, true, true), time.Duration(0)
		if number > initialCount {
			startTime = startupPeriod + c.chooseDuration(0, faultPeriod)
		}
		c.Schedule(startTime, func() { c.store.advanceAddition(added, startServing) })
	}
}

// advanceAddition does the work of the command and of the new members.
func (s *store) advanceAddition(added *group, startServing func()) {
	c := s.cluster
	if s.shardCount == added.number-1 && c.result.ShardCount == s.shardCount {
		s.shardCount, s.freezeVersion, s.leaderEpoch = added.number, s.advanceVersion(), 0
	}
	for _, sourceNumber := range sharding.ListShards(added.number - 1) {
		source := s.groups[sourceNumber]
		if source.shardCount < added.number || !source.isResponsive() {
			c.Schedule(c.chooseDuration(0, time.Second), func() { s.advanceAddition(added, startServing) })
			return
		}
		added.version = max(added.version, source.freezeVersion+1)
	}
	added.shardCount, c.result.ShardCount = added.number, added.number
	startServing()
}

// callShard sends a gateway's request by the shard count that its incarnation knows, as store.Committer does.
func (s *session) callShard(meetingID string, handle func(target *group, reply replyFunc)) {
	c, shardCount := s.node.cluster, s.shardCount
	target := c.store.groups[sharding.SelectShard(meetingID, shardCount)]
	c.network.call(s.node.process, target.process, func(reply replyFunc) {
		if storedCount := target.shardCount; storedCount > shardCount {
			reply(func() {
				s.shardCount = max(s.shardCount, storedCount)
				s.callShard(meetingID, handle)
			})
		} else {
			handle(target, reply)
		}
	})
}

// shardWriter is a term's state of one shard. fenceVersion is zero while the shard is suspended or not loaded.
type shardWriter struct {
	isLoaded     bool
	fenceVersion uint64
}

// callGroup runs apply in target, and then its result in the term. If that takes too long, handleTimeout runs instead, and apply may still run.
func (t *term) callGroup(target *group, apply func() (handleResult func(now time.Duration)), handleTimeout func(now time.Duration)) {
	isResolved := false
	resolve := func(handle func(time.Duration)) {
		if !isResolved {
			isResolved = true
			t.update(handle)
		}
	}
	t.replica.cluster.network.call(t.replica.process, target.process, func(reply replyFunc) {
		handleResult := apply()
		reply(func() { resolve(handleResult) })
	})
	t.replica.runAfter(storeTimeout, func() { resolve(handleTimeout) })
}

// fenceShard repeats the fence until target is loaded or resumed.
func (t *term) fenceShard(target *group) {
	c, writer := t.replica.cluster, &t.writers[target.number]
	t.callGroup(target, func() func(time.Duration) {
		if target.leaderEpoch > t.epoch {
			return t.end
		}
		version := target.advanceVersion()
		if target.leaderEpoch, target.fenceVersion = t.epoch, version; t.shardCount > target.shardCount {
			target.shardCount, target.freezeVersion = t.shardCount, version
		}
		c.checker.recordFence(target, t.epoch)
		state := c.store.readShard(target.number, t.shardCount)
		return func(now time.Duration) {
			if writer.isLoaded {
				t.leader.ResumeShard(target.number)
			} else {
				t.leader.LoadShard(now, target.number, state)
			}
			*writer = shardWriter{true, version}
		}
	}, func(time.Duration) { t.fenceShard(target) })
}

func (s *store) readShard(shardNumber, shardCount int) core.ShardState {
	state := core.ShardState{Attendance: map[string]placement.Attendance{}}
	for meetingID, assignment := range ordered.Entries(s.assignments) {
		if sharding.SelectShard(meetingID, shardCount) == shardNumber {
			state.Assignments = append(state.Assignments, proto.CloneOf(assignment))
			state.Attendance[meetingID] = placement.Attendance{MemberCount: len(listMembers(s.rosters[meetingID]))}
		}
	}
	return state
}

func (t *term) commitToShard(write core.Write) {
	c, writer := t.replica.cluster, &t.writers[write.ShardNumber]
	target, fenceVersion := c.store.groups[write.ShardNumber], writer.fenceVersion
	suspend := func(now time.Duration) {
		if writer.fenceVersion == fenceVersion {
			writer.fenceVersion = 0
			c.result.ShardSuspensionCount++
			t.leader.SuspendShard(now, target.number)
			t.fenceShard(target)
		}
	}
	t.callGroup(target, func() func(time.Duration) {
		if target.fenceVersion != fenceVersion {
			return suspend
		}
		if c.checker.checkWriter(target, t.epoch); c.store.leaderEpoch != t.epoch {
			c.result.DeposedWriteCount++
		}
		version := c.store.commitChange(target, write.Change)
		return func(now time.Duration) {
			if writer.fenceVersion == fenceVersion {
				t.leader.CompleteWrite(now, write, version)
			}
		}
	}, suspend)
}

func (c *cluster) stopShard(duration time.Duration) func() {
	target := chooseOne(c.random, c.store.groups[1:])
	target.pausedUntil = max(target.pausedUntil, c.GetTime()+duration)
	return func() {}
}

func (c *cluster) cutPaths(isCut func(a, b *process) bool) (heal func()) {
	return c.network.addImpairment(&impairment{lossRate: 1, matches: func(source, destination *process) bool {
		return isCut(source, destination) || isCut(destination, source)
	}})
}

func (c *cluster) cutTargetsFromShard(time.Duration) func() {
	targets, shard := c.chooseTargets(), chooseOne(c.random, c.store.groups[1:])
	return c.cutPaths(func(a, b *process) bool { return a == shard.process && slices.Contains(targets, b) })
}

// deposeLeaderWithShard leaves the leader one shard, which its successor does not reach, and no other group.
// The leader then drains a node, so that it has assignments to write.
func (c *cluster) deposeLeaderWithShard(duration time.Duration) func() {
	deposed, shard := cmp.Or(c.leader, c.globals[0]), chooseOne(c.random, c.store.groups[1:])
	c.Schedule(c.chooseDuration(0, duration), c.cutPaths(func(a, b *process) bool {
		return a == shard.process && slices.ContainsFunc(c.globals, func(other *globalController) bool { return other != deposed && other.process == b })
	}))
	c.Schedule(c.chooseDuration(0, duration), func() {
		if session := c.findOwnerGateway().session; session != nil && deposed.isResponsive() && deposed != c.leader {
			deposed.term.update(func(now time.Duration) { deposed.term.leader.DrainIncarnation(now, session.incarnation) })
		}
	})
	return c.cutPaths(func(a, b *process) bool { return a == deposed.process && b.zone == "" && b != shard.process })
}
