package meeting

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/lesson"
	"github.com/galewood-learning/galemeet/internal/roster"
)

const (
	// placementInterval is how long a placed recorder may take to join before another is requested.
	placementInterval = 2 * time.Second
	// startCheckTimeout bounds the calls that precede a start. It ends before a client repeats its request.
	startCheckTimeout = 1500 * time.Millisecond
)

var errRecordingDisabled = &signaling.Error{Code: signaling.CodeInvalidRequest, Message: config.ErrRecordingDisabled.Error()}

// Recorders is the cluster's fleet of recorders. Its methods block.
type Recorders interface {
	// ReserveCapacity returns the refusal for a new recording, or holds capacity briefly for its PlaceRecorder.
	ReserveCapacity(ctx context.Context, meetingID string) *signaling.Error
	// PlaceRecorder makes a recorder join a lesson, and returns its name, or an empty string after a failure.
	PlaceRecorder(ctx context.Context, meetingID string, lessonID int64, avoidedNames []string) string
}

type recorderState struct {
	// placedNames has the recorders that were placed since the last one that joined, and that one, oldest first. They may be unable to reach this lesson.
	placedNames       []string
	nextPlacementTime time.Duration
	lastMessageTime   time.Duration
	// lastCheck is the latest one that the owner has answered.
	lastCheck answeredCheck
	// failoverIndexes has the members of the next signaling.PublisherFailover.
	failoverIndexes []uint32
}

// submitToRoster is roster.Submit for a request that may start a recording, which must find capacity first.
func (m *Meeting) submitToRoster(request *roster.Request, handleError func(*signaling.Error)) {
	request.SpeakerNoticeID = m.findSpeakerNoticeID(request)
	submitWithRefusal := func(refusal *signaling.Error) {
		request.RecordingRefusal = refusal
		if err := m.roster.Submit(m.now, request); err != nil {
			handleError(err)
		}
	}
	switch {
	case request.Moderate != nil && request.Moderate.Action == signaling.ActionEnableAutomaticCaptions && m.services.Transcriber == nil:
		handleError(errTranscriptionDisabled)
	case request.Moderate == nil || request.Moderate.Action != signaling.ActionStartRecording:
		submitWithRefusal(nil)
	case m.services.Recorders == nil:
		submitWithRefusal(errRecordingDisabled)
	default:
		meetingID, _ := lesson.ParseKey(m.id)
		m.services.System.StartTask(func() {
			ctx, cancel := context.WithTimeout(m.ctx, startCheckTimeout)
			defer cancel()
			if err := m.refreshLessons(ctx); err != nil {
				m.queueTask(func() { handleError(err) })
				return
			}
			refusal := m.services.Recorders.ReserveCapacity(ctx, meetingID)
			m.queueTask(func() { submitWithRefusal(refusal) })
		})
	}
}

// getAnnouncedRecording returns the values of signaling.Lesson.Record and RecordPaused, which also reach the lobby.
func (m *Meeting) getAnnouncedRecording() (scope signaling.RecordingScope, isPaused bool) {
	recording := m.roster.PredictRecording()
	if m.services.Recorders == nil && recording.Status == signaling.RecordingWaiting {
		return "", false
	}
	return recording.Scope, recording.Status == signaling.RecordingPaused
}

// placeRecorder requests a recorder while the roster waits for one.
func (m *Meeting) placeRecorder() {
	if !m.roster.NeedsRecorder() {
		m.recorder.nextPlacementTime, m.recorder.placedNames = 0, m.recorder.placedNames[max(len(m.recorder.placedNames)-1, 0):]
		return
	}
	if m.services.Recorders == nil || m.now < m.recorder.nextPlacementTime {
		return
	}
	m.recorder.nextPlacementTime = m.now + placementInterval
	meetingID, _ := lesson.ParseKey(m.id)
	lessonID, avoidedNames := m.roster.GetLesson().ID, slices.Clone(m.recorder.placedNames)
	m.services.System.StartTask(func() {
		name := m.services.Recorders.PlaceRecorder(m.ctx, meetingID, lessonID, avoidedNames)
		m.queueTask(func() {
			m.recorder.placedNames = append(slices.DeleteFunc(m.recorder.placedNames, func(placedName string) bool { return placedName == name }), name)
		})
	})
}

// expireRecorder ends the session of a silent recorder, long before the member timeout would.
func (m *Meeting) expireRecorder() {
	recorder := m.roster.FindRecorder()
	if recorder == nil {
		m.recorder.lastMessageTime = m.now
	} else if m.now-max(m.recorder.lastMessageTime, m.services.Cluster.GetAvailableSince(m.now, m.id)) > signaling.RecorderTimeout {
		origin := roster.Origin{ParticipantID: recorder.ID, SessionID: recorder.Session.ID, ConnectionSequence: math.MaxUint32}
		// The next tick repeats a failed request.
		_ = m.roster.Submit(m.now, &roster.Request{Origin: origin, IsExpired: true})
	}
}
