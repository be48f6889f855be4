package roster

import (
	"cmp"

	"github.com/galewood-learning/galemeet/api/signaling"
)

// RecordedPeriod is the latest interval in which the speech of a role was recorded. It lasts from a recorder's join until
// a pause, a stop or a scope without that role, also across the replacement of the recorder.
type RecordedPeriod struct {
	// StartVersion is the least roster version in which a client sees that recorder's status.
	StartVersion uint64
	// EndUnixMs is zero while the period lasts.
	StartUnixMs, EndUnixMs int64
}

func (h *Head) getRecordedPeriod(role signaling.Role) *RecordedPeriod {
	if role == signaling.RoleTeacher {
		return &h.TeacherPeriod
	}
	return &h.StudentPeriod
}

func (d *draft) updateRecordedPeriod(role signaling.Role) {
	period, recording, recorder := d.head.getRecordedPeriod(role), d.head.Settings.Recording, d.findRecord(signaling.RecorderID)
	isOpen := period.StartVersion != 0 && period.EndUnixMs == 0
	isIncluded := recording.StartUnixMs != 0 && recording.Status != signaling.RecordingPaused && recording.Scope.IncludesRole(role)
	if isOpen && !isIncluded {
		period.EndUnixMs = d.unixMs
	} else if !isOpen && isIncluded && recorder.IsMember() {
		*period = RecordedPeriod{StartVersion: cmp.Or(recorder.Session.JoinVersion, d.roster.version+1), StartUnixMs: recorder.Session.JoinUnixMs}
	}
}

// includesSpeech reports whether all speech of caption was recorded. seenVersion is its signaling.Caption.RosterVersion.
func (p *RecordedPeriod) includesSpeech(caption *signaling.CaptionMessage, seenVersion uint64) bool {
	return p.StartVersion != 0 && caption.Room == signaling.MainRoom && (seenVersion == 0 || seenVersion >= p.StartVersion) &&
		caption.StartUnixMs >= p.StartUnixMs && (p.EndUnixMs == 0 || caption.StartUnixMs < p.EndUnixMs && caption.StartUnixMs+caption.DurationMs <= p.EndUnixMs)
}
