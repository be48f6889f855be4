package gateway

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/globalcontroller/core"
	"github.com/galewood-learning/galemeet/internal/globalcontroller/timetable"
	"github.com/galewood-learning/galemeet/internal/placement"
	"github.com/galewood-learning/galemeet/internal/roster"
	"github.com/galewood-learning/galemeet/internal/roster/rosterstore"
	"github.com/galewood-learning/galemeet/internal/roster/rostertest"
	"github.com/galewood-learning/galemeet/internal/store/commitqueue"
)

const (
	virtualMeetingID, virtualZone = "room", "north"
	virtualStoreLatency           = 10 * time.Millisecond
)

// virtualCluster connects the leader's core and the gateways' routers and meetings to an in-memory store, in a synctest bubble.
type virtualCluster struct {
	keyring   *auth.Keyring
	startTime time.Time

	// mutex guards the remaining fields, and those of the gateways and clients.
	mutex    sync.Mutex
	random   *rand.Rand
	gateways [3]*virtualGateway
	clients  []*virtualClient
	// leader is nil between terms.
	leader *core.Leader
	// Until storeFaultEndTime, a roster commit times out. Until notificationTime, no assignment is delivered.
	storeFaultEndTime, notificationTime time.Time
	isStopped                           bool

	// The remaining fields are the store.
	version      uint64
	nodes        map[uint64]*clusterpb.Node
	expiredNodes []uint64
	assignments  map[string]*clusterpb.Assignment
	schedules    *timetable.Index
	rosters      map[string]*rostertest.Store
	attendance   map[string]placement.Attendance
	events       []roster.Event
}

func startVirtualCluster(keyring *auth.Keyring, seed uint64) *virtualCluster {
	c := &virtualCluster{
		keyring: keyring, startTime: time.Now().Add(-time.Hour), random: rand.New(rand.NewPCG(seed, 1)), version: 1 << 40,
		nodes: map[uint64]*clusterpb.Node{}, assignments: map[string]*clusterpb.Assignment{}, schedules: timetable.NewIndex(),
		rosters: map[string]*rostertest.Store{}, attendance: map[string]placement.Attendance{},
	}
	c.update(func() {
		c.startTerm()
		c.registerNode(clusterpb.NodeRole_NODE_ROLE_FORWARDER, "forwarder")
		for index := range c.gateways {
			c.startGateway(index)
		}
		c.advanceLeader()
	})
	return c
}

func (c *virtualCluster) stopCluster() {
	c.update(func() {
		c.isStopped, c.leader = true, nil
		for _, g := range c.gateways {
			g.router.registry.setIncarnation(0)
		}
	})
	time.Sleep(time.Minute)
}

func (c *virtualCluster) readClock() time.Duration { return time.Since(c.startTime) }

// update runs change with the mutex, and then performs the leader's effects.
func (c *virtualCluster) update(change func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if change(); c.leader == nil {
		return
	}
	leader, effects := c.leader, c.leader.TakeEffects()
	if len(effects.Writes) > 0 {
		c.updateAfter(virtualStoreLatency, func() { c.commitWrites(leader, effects.Writes) })
	}
	for _, notification := range effects.Notifications {
		c.updateAfter(max(time.Millisecond, time.Until(c.notificationTime)), func() {
			if g := c.findGateway(notification.GatewayIncarnation); g != nil && c.leader == leader {
				g.router.registry.applyAssignment(notification.Assignment)
			}
		})
	}
}

func (c *virtualCluster) updateAfter(delay time.Duration, change func()) {
	time.AfterFunc(delay, func() {
		c.update(func() {
			if !c.isStopped {
				change()
			}
		})
	})
}

func (c *virtualCluster) advanceLeader() {
	if c.updateAfter(time.Second, c.advanceLeader); c.leader != nil {
		c.leader.AdvanceSchedules(time.Now())
		c.leader.ExpireSchedules(time.Now())
	}
}

func (c *virtualCluster) startTerm() {
	cluster := config.NewCluster()
	cluster.Zones = []config.Zone{{Name: virtualZone, Role: config.ZoneRoleHome}}
	c.leader = core.NewLeader(c.readClock(), cluster, c.random, core.State{
		Nodes: slices.Collect(maps.Values(c.nodes)), Assignments: slices.Collect(maps.Values(c.assignments)),
		Attendance: maps.Clone(c.attendance), Schedules: c.schedules.Clone(), WallTime: time.Now(),
	})
	for _, g := range c.gateways {
		if g != nil {
			snapshot := c.leader.ListOwnedAssignments(g.incarnation)
			g.router.registry.verifyUnlisted(snapshot)
			for _, assignment := range snapshot {
				g.router.registry.applyAssignment(assignment)
			}
		}
	}
	c.leader.ExpireNodes(c.readClock(), c.expiredNodes)
}

func (c *virtualCluster) registerNode(role clusterpb.NodeRole, name string) (incarnation uint64) {
	c.version++
	c.nodes[c.version] = &clusterpb.Node{Incarnation: c.version, Role: role, Name: name, Zone: virtualZone, CapacityKbps: 10_000_000}
	if c.leader != nil {
		c.leader.AddNode(c.nodes[c.version])
	}
	return c.version
}

// commitWrites stores writes unless the term of leader has ended. That term can also end before it learns the result.
func (c *virtualCluster) commitWrites(leader *core.Leader, writes []core.Write) {
	if c.leader != leader {
		return
	}
	c.version++
	version := c.version
	for _, write := range writes {
		c.applyChange(write.Change)
	}
	c.updateAfter(virtualStoreLatency, func() {
		for _, write := range writes {
			if c.leader == leader {
				leader.CompleteWrite(c.readClock(), write, version)
			}
		}
	})
}

func (c *virtualCluster) applyChange(change any) {
	switch change := change.(type) {
	case core.AssignmentChange:
		stored, key := proto.CloneOf(change.Assignment), change.Assignment.MeetingId
		if c.rosters[key] == nil {
			c.rosters[key] = rostertest.NewStore()
		}
		c.rosters[key].SetVersion(c.version)
		stored.Epoch = c.rosters[key].AdvanceEpoch(change.IsOwnerChanged)
		_, stored.OwnerEpoch = c.rosters[key].ReadState()
		c.assignments[key] = stored
	case core.MeetingDeletion:
		delete(c.assignments, change.MeetingID)
		delete(c.rosters, change.MeetingID)
		delete(c.attendance, change.MeetingID)
	case core.NodeDeletion:
		delete(c.nodes, change.Incarnation)
	case core.ScheduleChange:
		if c.schedules.Delete(change.Schedule.MeetingId, change.Schedule.LessonId); !change.IsRemoved {
			c.schedules.Put(change.Schedule)
		}
	}
}

func (c *virtualCluster) Load(key string, ownerEpoch uint64, handleResult func(roster.State, error)) {
	c.updateAfter(virtualStoreLatency, func() {
		if c.assignments[key].GetOwnerEpoch() != ownerEpoch {
			handleResult(roster.State{}, rosterstore.ErrOwnerChanged)
			return
		}
		state, _ := c.rosters[key].ReadState()
		handleResult(state, nil)
	})
}

// readAssignment fails for half of the reads during a fault of the store.
func (c *virtualCluster) readAssignment(key string, handleResult func(*clusterpb.Assignment, error)) {
	c.updateAfter(virtualStoreLatency, func() {
		if time.Now().Before(c.storeFaultEndTime) && c.random.IntN(2) == 0 {
			c.updateAfter(resolveTimeout, func() { handleResult(nil, context.DeadlineExceeded) })
		} else {
			handleResult(c.assignments[key], nil)
		}
	})
}

// RaisePriority has no effect, because the store has no queue.
func (c *virtualCluster) RaisePriority(string, commitqueue.Priority) {}

// Commit times out during a fault of the store. Such an attempt is lost, or applies before or after its timeout.
func (c *virtualCluster) Commit(key string, ownerEpoch uint64, commit *roster.Commit, handleResult func(roster.CommitStatus, uint64)) {
	const commitTimeout = 700 * time.Millisecond
	c.updateAfter(virtualStoreLatency, func() {
		if !time.Now().Before(c.storeFaultEndTime) {
			handleResult(c.applyCommit(key, ownerEpoch, commit))
			return
		}
		if c.random.IntN(2) == 0 {
			c.updateAfter(c.drawDuration(2*commitTimeout), func() { c.applyCommit(key, ownerEpoch, commit) })
		}
		c.updateAfter(commitTimeout, func() { handleResult(roster.StatusUnknown, 0) })
	})
}

func (c *virtualCluster) applyCommit(key string, ownerEpoch uint64, commit *roster.Commit) (roster.CommitStatus, uint64) {
	if c.rosters[key] == nil {
		return roster.StatusOwnerChanged, 0
	}
	c.version++
	c.rosters[key].SetVersion(c.version)
	status, version := c.rosters[key].Apply(ownerEpoch, commit)
	if version == c.version {
		c.events, c.attendance[key] = append(c.events, commit.Events...), placement.NewSettledAttendance(c.readClock(), commit.MemberCount)
		if c.leader != nil {
			c.leader.SetMemberCount(c.readClock(), key, commit.MemberCount)
		}
	}
	return status, version
}

func (c *virtualCluster) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(c.random.Int64N(int64(limit)))
}

// virtualFaults each last for at most 2.5 s.
var virtualFaults = map[string]func(*virtualCluster){
	"connection loss": func(c *virtualCluster) {
		for _, client := range c.clients {
			client.reconnectAfter(c.drawDuration(2 * time.Second))
		}
	},
	"gateway loss": func(c *virtualCluster) { c.restartGateway(c.random.IntN(len(c.gateways))) },
	"leader loss": func(c *virtualCluster) {
		c.leader = nil
		c.updateAfter(c.drawDuration(2*time.Second), c.startTerm)
	},
	"store timeouts":      func(c *virtualCluster) { c.storeFaultEndTime = time.Now().Add(c.drawDuration(2500 * time.Millisecond)) },
	"delayed assignments": func(c *virtualCluster) { c.notificationTime = time.Now().Add(2 * time.Second) },
}
