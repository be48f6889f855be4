package meeting

import (
	"context"
	"maps"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
)

var errTimetableUnknown = &signaling.Error{Code: signaling.CodeUnavailable, Message: "the store is unavailable, so the lesson's schedule cannot be read"}

// timetableReads holds each new session until a read of the stored assignment has finished that started after its join, and after its wait in the lobby.
// The global leader stores the assignment before it acknowledges a schedule, but its notification can be late or lost.
// One read is in flight at a time.
type timetableReads struct {
	// readNumbers has the number of the read that each held client needs.
	readNumbers  map[*Client]uint64
	startedCount uint64
	isInFlight   bool
}

// holdJoin calls bindJoin once the lessons have every schedule that has been acknowledged by now.
func (m *Meeting) holdJoin(client *Client) {
	if m.reads.readNumbers == nil {
		m.reads.readNumbers = map[*Client]uint64{}
	}
	if m.reads.readNumbers[client] == 0 {
		m.reads.readNumbers[client] = m.reads.startedCount + 1
	}
	m.startTimetableRead()
}

func (m *Meeting) startTimetableRead() {
	if m.reads.isInFlight || len(m.reads.readNumbers) == 0 {
		return
	}
	m.reads.isInFlight = true
	m.reads.startedCount++
	m.services.ReadAssignment(m.id, func(stored *clusterpb.Assignment, err error) {
		m.queueTask(func() { m.finishTimetableRead(stored, err) })
	})
}

// refreshLessons blocks until the tasks that are queued after its return have every schedule that was acknowledged before its call.
// It must not run in a task.
func (m *Meeting) refreshLessons(ctx context.Context) *signaling.Error {
	if m.services.ReadAssignment == nil {
		return nil
	}
	results := make(chan error, 1)
	m.services.ReadAssignment(m.id, func(stored *clusterpb.Assignment, err error) {
		m.SetStoredLessons(stored)
		results <- err
	})
	select {
	case err := <-results:
		if err == nil {
			return nil
		}
	case <-ctx.Done():
	}
	return errTimetableUnknown
}

// SetStoredLessons takes only the lessons from stored, which may be nil, unless the meeting has newer ones.
func (m *Meeting) SetStoredLessons(stored *clusterpb.Assignment) {
	m.queueTask(func() { m.applyStoredLessons(stored) })
}

func (m *Meeting) applyStoredLessons(stored *clusterpb.Assignment) {
	if stored.GetEpoch() <= m.lessons.Load().epoch {
		return
	}
	if m.lessons.Store(decodeLessons(stored)); m.roster != nil {
		m.applySchedule()
		m.reviewLobby()
	}
}

// finishTimetableRead gets a nil stored if the meeting was deleted.
func (m *Meeting) finishTimetableRead(stored *clusterpb.Assignment, err error) {
	m.applyStoredLessons(stored)
	released := maps.Clone(m.reads.readNumbers)
	maps.DeleteFunc(released, func(_ *Client, readNumber uint64) bool { return readNumber > m.reads.startedCount })
	for client := range sortClients(released) {
		delete(m.reads.readNumbers, client)
		switch isNew := m.findSession(client) == nil; {
		case client.isClosed || client.join == nil:
		case isNew && err != nil:
			m.refuseJoin(client, errTimetableUnknown)
		case err != nil && m.lobby.byParticipant[client.origin.ParticipantID] == m.findSession(client):
			// The next tick's reviewLobby repeats the read.
		case isNew && client.routingEpoch != 0 && client.routingEpoch != m.lessons.Load().epoch && !m.isOpen():
			m.redirectClient(client)
		default:
			client.routingEpoch = 0
			m.bindJoin(client)
		}
	}
	m.reads.isInFlight = false
	m.startTimetableRead()
}
