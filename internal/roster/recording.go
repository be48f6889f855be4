package roster

import (
	"cmp"

	"github.com/galewood-learning/galemeet/api/signaling"
)

// A recorder has a session only while the recording runs. Every pause, stop or change of the scope
// ends that session, so the forwarders enforce the consent as they enforce a removal.

var (
	errRecorderNotNeeded = &signaling.Error{Code: signaling.CodeForbidden, Message: "the lesson waits for no recorder"}
	errNoRecording       = &signaling.Error{Code: signaling.CodeInvalidRequest, Message: "action pause_recording requires a started recording"}
)

// IsListed reports whether the participant is a member other than the recorder. p may be nil.
func (p *Participant) IsListed() bool { return p.IsMember() && p.ID != signaling.RecorderID }

// FindRecorder returns the committed record of the recorder, or nil if it has no session.
func (r *Roster) FindRecorder() *Participant {
	if recorder := r.FindParticipant(signaling.RecorderID); recorder.IsMember() {
		return recorder
	}
	return nil
}

// NeedsRecorder reports whether the committed state admits a recorder.
func (r *Roster) NeedsRecorder() bool { return r.head.needsRecorder() }

func (h *Head) needsRecorder() bool {
	return h.Settings.Recording.Status == signaling.RecordingWaiting && h.Settings.Recording.StartUnixMs != 0
}

func (d *draft) checkRecorderJoin() *signaling.Error {
	if !d.head.needsRecorder() {
		return errRecorderNotNeeded
	}
	return nil
}

func (d *draft) addRecorder(request *Request) {
	join, recorder := request.Join, d.editRecord(signaling.RecorderID)
	recorder.Member = signaling.Member{ID: signaling.RecorderID, Index: join.Member.Index, Role: signaling.RoleRecorder}
	recorder.Session = Session{ID: request.SessionID, ConnectionSequence: request.ConnectionSequence, JoinUnixMs: d.unixMs, SlotLayers: join.SlotLayers, HasMedia: join.HasMedia}
	d.head.IndexLimit = max(d.head.IndexLimit, recorder.Index)
	d.head.Settings.Recording.Status = signaling.RecordingRunning
}

func (d *draft) endRecorderSession(reason EndReason) {
	if d.findRecord(signaling.RecorderID).IsMember() {
		d.endSession(d.editRecord(signaling.RecorderID), reason)
	}
}

func (d *draft) checkRecordingAction(request *Request) *signaling.Error {
	switch status := d.head.Settings.Recording.Status; {
	case request.Moderate.Action == signaling.ActionPauseRecording && status == "":
		return errNoRecording
	case status != signaling.RecordingRunning:
		return request.RecordingRefusal
	}
	return nil
}

func (d *draft) startRecording(request *Request) {
	recording := &d.head.Settings.Recording
	scope := cmp.Or(request.Moderate.Scope, recording.Scope, signaling.ScopeTeachers)
	if recording.Status != signaling.RecordingRunning || scope != recording.Scope {
		d.endRecorderSession(ReasonRemoved)
		recording.Status, recording.Scope = signaling.RecordingWaiting, scope
	}
}

func (d *draft) pauseRecording(*Request) {
	d.endRecorderSession(ReasonRemoved)
	d.head.Settings.Recording.Status = signaling.RecordingPaused
}

func (d *draft) stopRecording(*Request) {
	d.endRecorderSession(ReasonRemoved)
	d.head.Settings.Recording = signaling.Recording{}
}

// updateRecording runs after a batch. The last member's departure ends the recording, and the next join starts another.
func (d *draft) updateRecording() {
	recording := &d.head.Settings.Recording
	if d.memberCount == 0 {
		d.endRecorderSession(ReasonRemoved)
		recording.StartUnixMs = 0
	} else if recording.Status != "" {
		recording.StartUnixMs = cmp.Or(recording.StartUnixMs, d.unixMs)
	}
	if recording.Status == signaling.RecordingRunning && !d.findRecord(signaling.RecorderID).IsMember() {
		recording.Status = signaling.RecordingWaiting
	}
}
