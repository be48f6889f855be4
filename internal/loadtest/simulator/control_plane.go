package simulator

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"google.golang.org/grpc"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/globalcontroller/core"
	"github.com/galewood-learning/galemeet/internal/ordered"
	"github.com/galewood-learning/galemeet/internal/sharding"
	"github.com/galewood-learning/galemeet/internal/store/commitqueue"
)

const (
	// leaderLatency is the one-way delay between a node and the global leader.
	leaderLatency    = 10 * time.Millisecond
	electionDuration = 800 * time.Millisecond
	// These follow the committer of a term.
	leaderGroupInterval, leaderWriteTimeout = 2 * time.Millisecond, 5 * time.Second
	// operationsPerWrite is the number of guards of a leader's write.
	operationsPerWrite = 2
)

var errNoLeader = errors.New("no global controller is the leader")

// controlPlane performs the effects of the real leader.
type controlPlane struct {
	*cluster
	// leader is nil during an election. electionTime is the end of the last one.
	leader       *core.Leader
	electionTime time.Duration
	// fenced, silent and expired are the failure detector's findings, which a new leader learns again. fenced includes silent.
	fenced, silent map[uint64]bool
	expired        []uint64
	// openCalls fail if the term ends before their reply.
	openCalls  map[uint64]core.Reply
	lastCallID uint64
	// committer belongs to the current term. lastBatchID numbers its transactions.
	committer   *committer
	lastBatchID int
	// thread delays the leader's effects by its modelled work. realTiming and realTakeover are what it really computed.
	thread       serialThread
	realTiming   callTiming
	realTakeover time.Duration
}

func newControlPlane(c *cluster) *controlPlane {
	p := &controlPlane{cluster: c, fenced: map[uint64]bool{}, silent: map[uint64]bool{}, openCalls: map[uint64]core.Reply{}}
	c.Repeat(core.TickInterval, func() { p.updateLeader(func(now time.Duration, leader *core.Leader) { leader.AdvanceClock(now) }) })
	return p
}

func (p *controlPlane) electLeader() {
	shards, startTime := p.store.readShards(), time.Now()
	p.electionTime = p.GetTime()
	p.leader = core.NewLeader(p.ReadClock(), p.config, rand.New(rand.NewPCG(p.Uint64(), 0)), core.State{
		Nodes: slices.Collect(maps.Values(p.store.nodes)), Assignments: shards[sharding.GlobalGroup].Assignments, ShardCount: p.store.getShardCount(),
		LeaderEpoch: p.store.version, Attendance: p.store.attendance, Overflow: maps.Clone(p.store.overflow),
	})
	for index, state := range shards[1:] {
		p.leader.LoadShard(p.ReadClock(), index+1, state)
	}
	p.realTakeover, p.committer = max(p.realTakeover, time.Since(startTime)), p.store.newCommitter(p.Process, leaderGroupInterval, leaderWriteTimeout)
	p.chargeLeader(time.Duration(len(p.store.nodes))*restoredNodeCost+time.Duration(len(p.store.assignments))*copiedMeetingCost, p.leader.TakeWork())
	p.updateLeader(func(now time.Duration, leader *core.Leader) {
		leader.SetUnavailable(maps.Clone(p.fenced))
		leader.SetUnresponsiveNodes(maps.Clone(p.silent))
		leader.RunAfterRestoration(now, func(now time.Duration) { leader.ExpireNodes(now, p.expired) })
	})
	p.continueRestoration()
	for _, running := range ordered.Entries(p.nodes) {
		running.NoteInput()
	}
}

// continueRestoration restores the meetings in steps that queue behind the leader's other work. The gateways' snapshots follow the last.
func (p *controlPlane) continueRestoration() {
	if leader := p.leader; leader.IsRestoring() {
		p.Schedule(p.thread.getDelay(p.GetTime()), func() {
			if p.leader == leader {
				p.updateLeader(func(now time.Duration, leader *core.Leader) { leader.RestoreMeetings(now) })
				p.continueRestoration()
			}
		})
		return
	}
	for _, assignment := range ordered.Entries(p.store.assignments) {
		p.notifyGateway(assignment.Owner.GetIncarnation(), assignment)
	}
}

// endTerm loses the writes in flight. The next term starts after downtime.
func (p *controlPlane) endTerm(downtime time.Duration) {
	if p.leader == nil {
		return
	}
	p.leader = nil
	for _, reply := range ordered.Entries(p.openCalls) {
		reply(nil, errNoLeader)
	}
	p.Schedule(downtime, p.fenceShards)
}

// fenceShards starts a term once every shard has stored its epoch.
func (p *controlPlane) fenceShards() {
	if p.store.getShardCount() == 0 {
		p.electLeader()
		return
	}
	var delay time.Duration
	for _, shardNumber := range sharding.ListShards(p.store.getShardCount()) {
		delay = max(delay, p.store.chargeGroup(shardNumber, operationsPerWrite))
	}
	p.Schedule(delay, p.electLeader)
}

// updateLeader calls change if there is a leader, and performs the effects.
func (p *controlPlane) updateLeader(change func(now time.Duration, leader *core.Leader)) {
	leader := p.leader
	if leader == nil {
		return
	}
	startTime := time.Now()
	change(p.ReadClock(), leader)
	effects := leader.TakeEffects()
	p.realTiming.addCall(p.GetTime(), time.Since(startTime))
	p.chargeLeader(leaderCallCost+time.Duration(len(effects.Writes))*leaderWriteCost, leader.TakeWork())
	for _, writes := range batchWrites(effects.Writes) {
		p.runAfterLeaderWork(func() { p.submitWrites(leader, writes) })
	}
	for _, notification := range effects.Notifications {
		p.notifyGateway(notification.GatewayIncarnation, notification.Assignment)
	}
	for _, action := range effects.ZoneActions {
		p.Schedule(0, func() {
			err := p.findZone(action.Zone).runAction(action)
			if p.leader == leader {
				p.continueTerm(leaderLatency, func(now time.Duration, leader *core.Leader) { leader.CompleteZoneAction(now, action, err) })
			}
		})
	}
	for _, move := range effects.Moves {
		p.counters.moveCounts[move.MeetingID]++
		p.traceEvent("%s leaves %v: %s", move.MeetingID, move.LeavingNames, move.Reason)
	}
}

// batchWrites divides writes into transactions that each fit a group of one shard.
func batchWrites(writes []core.Write) (batches [][]core.Write) {
	slices.SortStableFunc(writes, func(a, b core.Write) int { return a.ShardNumber - b.ShardNumber })
	for index, write := range writes {
		if index == 0 || write.ShardNumber != writes[index-1].ShardNumber || len(batches[len(batches)-1]) == commitqueue.MaxGroupOperationCount/operationsPerWrite {
			batches = append(batches, nil)
		}
		batches[len(batches)-1] = append(batches[len(batches)-1], write)
	}
	return batches
}

// continueTerm calls updateLeader after delay, unless the current term has ended by then.
func (p *controlPlane) continueTerm(delay time.Duration, change func(time.Duration, *core.Leader)) {
	leader := p.leader
	p.Schedule(delay, func() {
		if p.leader == leader {
			p.updateLeader(change)
		}
	})
}

// runAfterLeaderWork calls run once the leader has done the work that was charged so far.
func (p *controlPlane) runAfterLeaderWork(run func()) {
	if delay := p.thread.getDelay(p.GetTime()); delay > 0 {
		p.Schedule(delay, run)
	} else {
		run()
	}
}

// submitWrites commits writes unless the term of leader ends first. A refusal ends it.
func (p *controlPlane) submitWrites(leader *core.Leader, writes []core.Write) {
	p.lastBatchID++
	p.committer.shards[writes[0].ShardNumber].submitTransaction(strconv.Itoa(p.lastBatchID), commitqueue.PriorityControl, operationsPerWrite*len(writes), func(isSubmitted bool) {
		switch {
		case p.leader != leader:
		case isSubmitted:
			p.updateLeader(func(now time.Duration, leader *core.Leader) { p.commitWrites(now, leader, writes) })
		default:
			p.endTerm(0)
		}
	})
}

func (p *controlPlane) commitWrites(now time.Duration, leader *core.Leader, writes []core.Write) {
	version := p.store.advanceVersion()
	p.counters.writeCount += len(writes)
	for _, write := range writes {
		p.store.applyChange(write.Change)
		leader.CompleteWrite(now, write, version)
	}
}

func (p *controlPlane) notifyGateway(incarnation uint64, assignment *clusterpb.Assignment) {
	if n := p.nodes[incarnation]; n != nil {
		n.Post(leaderLatency+p.thread.getDelay(p.GetTime()), func() { n.gateway.applyAssignment(assignment) })
	}
}

func (p *controlPlane) registerNode(registration *clusterpb.Node) {
	p.store.nodes[registration.Incarnation] = registration
	p.updateLeader(func(_ time.Duration, leader *core.Leader) { leader.AddNode(registration) })
}

// fenceNodes reports incarnations as unavailable, and as expired once their remainingLease has passed.
func (p *controlPlane) fenceNodes(incarnations []uint64, remainingLease time.Duration) {
	for _, incarnation := range incarnations {
		p.fenced[incarnation] = true
	}
	p.updateLeader(func(_ time.Duration, leader *core.Leader) { leader.SetUnavailable(maps.Clone(p.fenced)) })
	p.Schedule(max(remainingLease, commitLatency), func() {
		p.expired = append(p.expired, incarnations...)
		p.updateLeader(func(now time.Duration, leader *core.Leader) {
			leader.RunAfterRestoration(now, func(now time.Duration) { leader.ExpireNodes(now, incarnations) })
		})
	})
}

// fenceZone is fenceNodes for all nodes of a zone, which are silent until they expire.
func (p *controlPlane) fenceZone(incarnations []uint64, remainingLease time.Duration) {
	p.fenceNodes(incarnations, remainingLease)
	for _, incarnation := range incarnations {
		p.silent[incarnation] = true
	}
	p.updateLeader(func(_ time.Duration, leader *core.Leader) { leader.SetUnresponsiveNodes(maps.Clone(p.silent)) })
}

func (p *controlPlane) forgetNode(incarnation uint64) {
	delete(p.silent, incarnation)
	delete(p.fenced, incarnation)
	p.expired = slices.DeleteFunc(slices.Clone(p.expired), func(expired uint64) bool { return expired == incarnation })
}

// sendRequest makes a call of caller, which gets the reply in an event.
func (p *controlPlane) sendRequest(caller *node, call func(time.Duration, *core.Leader, core.Reply), handleReply core.Reply) {
	p.Schedule(leaderLatency, func() {
		p.lastCallID++
		id := p.lastCallID
		reply := func(response *clusterpb.AssignmentResponse, err error) {
			delete(p.openCalls, id)
			caller.Post(leaderLatency+p.thread.getDelay(p.GetTime()), func() { handleReply(response, err) })
		}
		if p.leader == nil {
			reply(nil, errNoLeader)
			return
		}
		p.openCalls[id] = reply
		p.updateLeader(func(now time.Duration, leader *core.Leader) { call(now, leader, reply) })
	})
}

// leaderClient has the calls that a meeting makes. Each blocks the calling task.
type leaderClient struct {
	clusterpb.GlobalControllerClient
	caller *node
}

func (c leaderClient) callLeader(call func(time.Duration, *core.Leader, core.Reply)) (response *clusterpb.AssignmentResponse, err error) {
	task := c.caller.GetCurrentTask()
	c.caller.cluster.control.sendRequest(c.caller, call, func(replied *clusterpb.AssignmentResponse, failure error) {
		response, err = replied, failure
		task.Resume()
	})
	task.Suspend()
	return response, err
}

func (c leaderClient) ResolveMeeting(_ context.Context, request *clusterpb.ResolveMeetingRequest, _ ...grpc.CallOption) (*clusterpb.AssignmentResponse, error) {
	return c.callLeader(func(now time.Duration, leader *core.Leader, reply core.Reply) {
		leader.ResolveMeeting(now, request, reply)
	})
}

func (c leaderClient) ExtendAssignment(_ context.Context, request *clusterpb.ExtendAssignmentRequest, _ ...grpc.CallOption) (*clusterpb.AssignmentResponse, error) {
	return c.callLeader(func(now time.Duration, leader *core.Leader, reply core.Reply) {
		leader.ExtendAssignment(now, request, reply)
	})
}

func (c leaderClient) ConfirmStopped(_ context.Context, request *clusterpb.ConfirmStoppedRequest, _ ...grpc.CallOption) (*clusterpb.AssignmentResponse, error) {
	return c.callLeader(func(now time.Duration, leader *core.Leader, reply core.Reply) {
		leader.ConfirmStopped(now, request, reply)
	})
}

func (c leaderClient) EndMeeting(_ context.Context, request *clusterpb.EndMeetingRequest, _ ...grpc.CallOption) (*clusterpb.EndMeetingResponse, error) {
	_, err := c.callLeader(func(_ time.Duration, leader *core.Leader, reply core.Reply) {
		leader.EndMeeting(request, func(err error) { reply(nil, err) })
	})
	return &clusterpb.EndMeetingResponse{}, err
}
