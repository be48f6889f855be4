// Package meeting runs one assignment at its owner gateway: a scheduled lesson, or the unscheduled use of a meeting ID.
// It connects the clients to two
// state machines: the roster, which decides who is a member, and the forwarding
// coordinator, which decides where each member's media flows.
//
// Every input becomes a task in the meeting's queue. One goroutine at a time runs a batch
// of tasks and then the resulting I/O, so the state needs no lock, and requests that arrive
// together share a commit and a broadcast.
package meeting

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/gateway/forwarding"
	"github.com/galewood-learning/galemeet/internal/quality"
	"github.com/galewood-learning/galemeet/internal/roster"
	"github.com/galewood-learning/galemeet/internal/roster/rosterstore"
)

const (
	// tickInterval is the resolution of the timeouts.
	tickInterval = 500 * time.Millisecond
	// storeRetryInterval separates attempts while the store has no leader.
	storeRetryInterval = 50 * time.Millisecond
)

// Meeting is one meeting during one owner epoch. It matches the clients' sessions with the roster, and
// leaves the other jobs to its parts. Its exported methods are safe for concurrent use and do not block.
type Meeting struct {
	*executor
	services   *Services
	id         string
	ownerEpoch uint64
	logger     *slog.Logger
	// ctx ends the calls to the global leader when the meeting stops.
	ctx    context.Context
	cancel context.CancelFunc
	onStop func(*Meeting)
	// isRejecting is set once the meeting ends or stops.
	isRejecting atomic.Bool
	// runningID is the committed roster.Lesson.ID.
	runningID  atomic.Int64
	hasMembers atomic.Bool
	lessons    atomic.Pointer[assignedLessons]
	// loaded is closed when the roster is loaded.
	loaded chan struct{}

	// The remaining fields belong to the tasks.
	assignment *clusterpb.Assignment
	// These parts are nil until the roster is loaded.
	roster     *roster.Roster
	media      *forwarding.Coordinator
	forwarders *forwarderDriver
	broadcast  *broadcaster
	chat       *chatRelay

	// clients has every attached client, and unjoined those that are not joined.
	clients, unjoined map[*Client]struct{}
	// outdatedClients has at least the joined clients with an unsentAssignment.
	outdatedClients []*Client
	// attachCount numbers the clients.
	attachCount uint64
	// newestClients has each participant's most recently opened connection.
	newestClients map[string]*Client
	// participantClients has each participant's entries of clients, in order of their number.
	participantClients map[string][]*Client
	sessions           sessionTable
	lobby              lobbyState
	timetable          timetableState
	reads              timetableReads
	ending             endingState
	limiter            identityLimiter
	recorder           recorderState
	notices            noticeState
	captions           captionState
	capacityRefusal    capacityRefusal
	// gatewayCount is the length of Cluster.GetGatewayURLs at the last tick, or at the start.
	gatewayCount int
	// disconnectedIndexes is what the members were last told.
	disconnectedIndexes []uint32
	// isEnforcing is what the teachers were last told.
	isEnforcing bool
}

// Start loads the roster of a meeting that assignment gives to this gateway. With isNew, the
// roster is known to be empty, which saves the first join a round trip to the store.
// onStop is called once, when the meeting has stopped for any reason.
func Start(services *Services, assignment *clusterpb.Assignment, isNew bool, onStop func(*Meeting)) *Meeting {
	m := &Meeting{
		services:   services,
		id:         assignment.MeetingId,
		ownerEpoch: assignment.OwnerEpoch,
		logger:     services.Logger.With("owner_epoch", assignment.OwnerEpoch),
		onStop:     onStop,
		clients:    map[*Client]struct{}{},
		unjoined:   map[*Client]struct{}{},
		sessions:   newSessionTable(),

		newestClients:      map[string]*Client{},
		participantClients: map[string][]*Client{},
		loaded:             make(chan struct{}),
	}
	m.setAssignment(assignment)
	m.ctx, m.cancel = context.WithCancel(context.Background())
	m.executor = newExecutor(services, m.flush, m.stopAfterPanic)
	if isNew {
		m.queueTask(func() { m.restoreState(roster.State{}) })
	} else {
		m.queueTask(m.loadRoster)
	}
	m.postAfter(tickInterval, m.tick)
	return m
}

// GetID returns the assignment's key.
func (m *Meeting) GetID() string { return m.id }

// GetOwnerEpoch returns the owner epoch with which the meeting started.
func (m *Meeting) GetOwnerEpoch() uint64 { return m.ownerEpoch }

// Stop closes the connections and discards the state. Media and the stored roster stay.
func (m *Meeting) Stop() {
	m.isRejecting.Store(true)
	m.queueTask(m.stop)
}

// VerifyOwnership stops the meeting if the store no longer accepts its owner epoch.
func (m *Meeting) VerifyOwnership() {
	m.queueTask(func() {
		if m.roster != nil {
			m.submitOwnershipCheck()
		}
	})
}

func (m *Meeting) submitOwnershipCheck() {
	// A full queue has commits that verify the same guard.
	_ = m.roster.Submit(m.now, &roster.Request{})
}

// flush starts the I/O that the tasks have made necessary.
func (m *Meeting) flush() {
	if m.roster == nil {
		return
	}
	m.media.SetRecordingScope(m.roster.GetSettings().Recording.Scope)
	m.forwarders.flush()
	m.flushAssignment()
	if !m.media.IsEnforcing() {
		m.roster.ConfirmEnforcement(m.now)
	}
	m.flushNotices()
	m.beginCommit()
	m.flushPublisherFailovers()
	m.broadcast.flush()
	m.flushLobby()
	m.announceEnforcement()
	m.placeRecorder()
	m.requestEnd()
}

func (m *Meeting) loadRoster() {
	m.services.Rosters.Load(m.id, m.ownerEpoch, func(state roster.State, err error) {
		switch {
		case err == nil:
			m.queueTask(func() { m.restoreState(state) })
		case errors.Is(err, rosterstore.ErrOwnerChanged):
			m.Stop()
		default:
			m.logger.Debug("cannot load the roster", "error", err)
			m.postAfter(2*storeRetryInterval, m.loadRoster)
		}
	})
}

func (m *Meeting) restoreState(state roster.State) {
	m.roster = roster.New(state, m.services.RosterOptions, m.now)
	m.runningID.Store(state.Head.Lesson.ID)
	m.hasMembers.Store(m.roster.GetMemberCount() > 0)
	close(m.loaded)
	m.announceGateways()
	var members []forwarding.Member
	for participant := range m.roster.ListMembers() {
		m.sessions.add(&session{key: getSessionKey(participant), index: participant.Index, isCommitted: true})
		members = append(members, describeMember(participant))
	}
	m.services.Observer.AddMembers(len(members))
	if recorder := m.roster.FindRecorder(); recorder != nil {
		m.sessions.add(&session{key: getSessionKey(recorder), index: recorder.Index, isCommitted: true})
		members = append(members, describeMember(recorder))
		m.recorder.lastMessageTime = m.now
	}
	m.media = forwarding.New(m.now, m.assignment, members)
	m.forwarders = &forwarderDriver{executor: m.executor, ctx: m.ctx, services: m.services, media: m.media, listener: m}
	m.forwarders.updateChannels(m.assignment)
	m.chat = newChatRelay(m.services, m.id, m.roster)
	m.broadcast = &broadcaster{executor: m.executor, services: m.services, roster: m.roster, clients: m.clients, chat: m.chat, speakers: map[uint8]speakerHistory{}}
	if len(members) > 0 {
		// The previous owner may have committed a moderation that no forwarder has confirmed.
		m.beginEnforcement(m.roster.HasUnenforcedRestriction())
		m.recordQualityEvent(quality.KindTakeover, m.services.GatewayName, 0)
	}
	m.restoreTimeouts()
	m.applySchedule()
	for client := range sortClients(m.unjoined) {
		if client.join != nil {
			m.startJoin(client)
		}
	}
}

func (m *Meeting) tick() {
	m.postAfter(tickInterval, m.tick)
	m.enforceRevocations()
	m.expireUnjoinedClients()
	m.limiter.pruneBuckets(m.services.System.ReadWallClock())
	if m.roster == nil {
		return
	}
	m.deliverOutcomes(m.roster.Tick(m.now, m.services.Cluster.GetAvailableSince(m.now, m.id)))
	m.media.Tick(m.now)
	m.redirectMinority()
	m.announceTimetable()
	m.announceGateways()
	m.announceDisconnections()
	m.redirectLobby()
	m.reviewLobby()
	m.expireRecorder()
	m.checkEmptiness()
}

func (m *Meeting) stop() {
	m.isRejecting.Store(true)
	m.closeClients()
	m.isStopped = true
	m.cancel()
	if m.roster != nil {
		m.forwarders.closeChannels()
		m.chat.setCommitCount(0)
		m.services.Observer.AddMembers(-m.roster.GetMemberCount())
	}
	m.onStop(m)
}
