package roster

import (
	"cmp"
	"slices"

	"github.com/galewood-learning/galemeet/api/signaling"
)

// A recorder has a session only while the recording runs. Every pause, stop or change of the scope
// ends that session, so the forwarders enforce the consent as they enforce a removal.

var (
	errRecorderNotNeeded = &signaling.Error{Code: signaling.CodeForbidden, Message: "the lesson waits for no recorder"}
	errRecordingDisabled = &signaling.Error{Code: signaling.CodeRecordingDisabled, Message: "recording is turned off for this lesson"}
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

// IsEndingRecorderSession reports whether an unfinished commit ends the session of the recorder.
func (r *Roster) IsEndingRecorderSession() bool {
	recorder := r.FindRecorder()
	return recorder != nil && r.pending != nil && slices.ContainsFunc(r.pending.commit.Participants, func(edited *Participant) bool {
		return edited.ID == recorder.ID && !edited.HasSession(recorder.Session.ID)
	})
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
	switch moderate, recording := request.Moderate, d.head.Settings.Recording; {
	case moderate.Action == signaling.ActionPauseRecording && recording.Status == "":
		return errNoRecording
	case moderate.Action != signaling.ActionStartRecording:
	case d.isRecordingDisabled():
		return errRecordingDisabled
	case recording.Status != signaling.RecordingRunning:
		return request.RecordingRefusal
	}
	return nil
}

// isRecordingDisabled also holds before the commit that applies the schedule's policy.
func (d *draft) isRecordingDisabled() bool {
	return d.head.Lesson.IsRecordingDisabled || d.roster.schedule.policy.RecordingDisabled
}

func (d *draft) disableRecording() {
	d.head.Lesson.IsRecordingDisabled = true
	d.stopRecording(nil)
}

// PredictRecording returns the recording that a member would find who joins now.
func (r *Roster) PredictRecording() signaling.Recording {
	d, recording := &draft{roster: r, head: r.head}, r.head.Settings.Recording
	switch scope := d.getStartPolicy().Record; {
	case d.isRecordingDisabled() && recording.StartUnixMs == 0:
		return signaling.Recording{}
	case scope != "":
		return signaling.Recording{Status: signaling.RecordingWaiting, Scope: scope}
	}
	return recording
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

// stopRestoredRecording precedes a batch. After a restore of the store, a teacher may have paused, stopped or deleted the recording since the backup.
func (d *draft) stopRestoredRecording() {
	if d.roster.chat.isGapUnwritten {
		d.stopRecording(nil)
	}
}

// endRecording follows the last member's departure. Only under LessonPolicy.Record does the next join start another
// recording, with no wider scope than the policy's or this one's, and paused if this one is.
func (d *draft) endRecording() {
	d.endRecorderSession(ReasonRemoved)
	recording, policyScope := &d.head.Settings.Recording, d.roster.schedule.policy.Record
	if recording.StartUnixMs = 0; policyScope == "" || d.isRecordingDisabled() {
		*recording = signaling.Recording{}
	} else if policyScope == signaling.ScopeTeachers {
		recording.Scope = policyScope
	}
}

// updateRecording runs after a batch.
func (d *draft) updateRecording() {
	recording := &d.head.Settings.Recording
	if d.memberCount > 0 && recording.Status != "" {
		recording.StartUnixMs = cmp.Or(recording.StartUnixMs, d.unixMs)
	} else if recording.StartUnixMs != 0 {
		d.endRecording()
	} else {
		d.endRecorderSession(ReasonRemoved)
	}
	if recording.Status == signaling.RecordingRunning && !d.findRecord(signaling.RecorderID).IsMember() {
		recording.Status = signaling.RecordingWaiting
	}
	d.updateRecordedPeriod(signaling.RoleTeacher)
	d.updateRecordedPeriod(signaling.RoleStudent)
}
