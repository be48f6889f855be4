package roster

import (
	"cmp"
	"slices"

	"github.com/galewood-learning/galemeet/api/signaling"
)

// maxRecordedPeriodCount bounds the size of the head. Earlier periods are in the RecordingLog.
const maxRecordedPeriodCount = 8

// RecordedPeriod is an interval in which the speech of a role was recorded. It lasts from a recorder's join until
// a pause, a stop or a scope without that role, also across the replacement of the recorder.
type RecordedPeriod struct {
	// StartVersion is the least roster version in which a client sees that recorder's status.
	StartVersion uint64
	// EndVersion is the least roster version in which a client sees the end. It is zero while the period lasts, and in records of earlier builds.
	EndVersion uint64
	// EndUnixMs is zero while the period lasts.
	StartUnixMs, EndUnixMs int64
	// StartClock and EndClock are those of the owners that stored StartUnixMs and EndUnixMs.
	StartClock, EndClock ClockOffset
	// HasStoredNotices is false for a period of an earlier build, whose confirmations are not in RecordingLog.NoticeIDs.
	HasStoredNotices bool
}

// RecordedPeriods has the latest periods of a role, newest first. Unused elements are zero.
type RecordedPeriods [maxRecordedPeriodCount]RecordedPeriod

func (h *Head) getRecordedPeriods(role signaling.Role) *RecordedPeriods {
	if role == signaling.RoleTeacher {
		return &h.TeacherPeriods
	}
	return &h.StudentPeriods
}

func (l *RecordingLog) getRecordedPeriods(role signaling.Role) *[]RecordedPeriod {
	if role == signaling.RoleTeacher {
		return &l.TeacherPeriods
	}
	return &l.StudentPeriods
}

func (d *draft) updateRecordedPeriod(role signaling.Role) {
	periods, recording, recorder := d.head.getRecordedPeriods(role), d.head.Settings.Recording, d.findRecord(signaling.RecorderID)
	latest := &periods[0]
	isOpen := latest.StartVersion != 0 && latest.EndUnixMs == 0
	isIncluded := recording.StartUnixMs != 0 && recording.Status != signaling.RecordingPaused && recording.Scope.IncludesRole(role)
	if isOpen && !isIncluded {
		latest.EndVersion, latest.EndUnixMs, latest.EndClock = d.roster.version+1, d.unixMs, d.roster.readClockOffset("")
	} else if !isOpen && isIncluded && recorder.IsMember() {
		if oldest, logged := periods[len(periods)-1], d.recordingLog.getRecordedPeriods(role); oldest.StartVersion != 0 {
			*logged = append(*logged, oldest)
		}
		copy(periods[1:], periods[:])
		*latest = RecordedPeriod{StartVersion: cmp.Or(recorder.Session.JoinVersion, d.roster.version+1), StartUnixMs: recorder.Session.JoinUnixMs, HasStoredNotices: true}
		latest.StartClock = d.roster.readClockOffset("")
	}
}

// isSpeechRecorded reports whether one period of role has all speech of caption, both by the sender's roster versions and by time.
// The versions miss a change that has not reached the sender, and the times are only as exact as its estimate of the owner's clock.
// The speaker has no notice of the periods that start after noticeRevision.
func (d *draft) isSpeechRecorded(role signaling.Role, caption *signaling.Caption, noticeRevision uint64) bool {
	clock, startUnixMs := &d.roster.captionClock, d.getSpeechStart(caption)
	includesSpeech := func(period RecordedPeriod) bool {
		hasNotice := getRevision(period.StartVersion) <= noticeRevision || !period.HasStoredNotices && period.StartVersion <= clock.LoadedVersion
		if !hasNotice || !period.includesVersions(caption) {
			return false
		}
		firstUnixMs, endUnixMs := d.roster.computePeriodTimes(&period, caption)
		return startUnixMs >= firstUnixMs && (period.EndUnixMs == 0 || startUnixMs < endUnixMs && startUnixMs+caption.DurationMs <= endUnixMs)
	}
	return slices.ContainsFunc(d.head.getRecordedPeriods(role)[:], includesSpeech) || slices.ContainsFunc(*d.roster.recordingLog.getRecordedPeriods(role), includesSpeech)
}

// computePeriodTimes returns the times between which the speech of caption must be. A caption may be dated by a previous owner's
// clock or by this one's, so the times hold on each. Only a version from this owner proves that its sender had this owner's clock.
func (r *Roster) computePeriodTimes(period *RecordedPeriod, caption *signaling.Caption) (startUnixMs, endUnixMs int64) {
	startUnixMs, endUnixMs = period.StartUnixMs, period.EndUnixMs
	startLeadMs, endLeadMs := r.measureClockLead(period.StartClock, period.StartVersion), r.measureClockLead(period.EndClock, period.EndVersion)
	if caption.RosterVersion == 0 {
		startUnixMs += max(startLeadMs, 0)
	}
	if caption.EndRosterVersion <= r.captionClock.LoadedVersion {
		// These are the clocks of the owner that ended the period, of this one, and of the one that started it.
		endUnixMs += min(0, endLeadMs, endLeadMs-startLeadMs)
	}
	return r.captionClock.limitToLoadTime(startUnixMs, period.StartVersion), r.captionClock.limitToLoadTime(endUnixMs, period.EndVersion)
}

// includesVersions ignores the versions that caption omits.
func (p *RecordedPeriod) includesVersions(caption *signaling.Caption) bool {
	return p.StartVersion != 0 && (caption.RosterVersion == 0 || caption.RosterVersion >= p.StartVersion) &&
		(p.EndVersion == 0 || max(caption.RosterVersion, caption.EndRosterVersion) < p.EndVersion)
}
