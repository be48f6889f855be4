package quality

import (
	"cmp"
	"slices"

	"github.com/galewood-learning/galemeet/internal/events/eventdb"
)

// maxListedCount bounds the lists of a Report. The diagnosis uses all sessions.
const maxListedCount = 100

// Report is the diagnosis of a lesson with its evidence.
type Report struct {
	// Causes and Sessions start with the worst, and may be shorter than their counts.
	CauseCount   int             `json:"cause_count"`
	Causes       []Cause         `json:"causes"`
	SessionCount int             `json:"session_count"`
	Sessions     []SessionReport `json:"sessions"`
}

// SessionReport is the timeline of one session.
type SessionReport struct {
	Session
	// Periods replaces that of Session.
	Periods    []RatedPeriod `json:"periods"`
	FreezeMs   int64         `json:"freeze_ms"`
	ImpairedMs int64         `json:"impaired_ms"`
}

// RatedPeriod is a Period with the conditions of the link and device that held in it.
type RatedPeriod struct {
	Period
	Conditions []Kind `json:"conditions,omitempty"`
}

// BuildReport diagnoses the result of eventdb.Tables.ListQuality. Unless participantID is empty, it lists only that participant's sessions.
func BuildReport(rows []eventdb.QualityRow, participantID string) (Report, error) {
	var sessions []Session
	for _, row := range rows {
		summary, err := decodeSummary(row.SummaryJSON, row.CreatedUnixMs)
		if err != nil {
			return Report{}, err
		}
		if count := len(sessions); count == 0 || sessions[count-1].MemberIndex != row.MemberIndex || sessions[count-1].ParticipantID != row.ParticipantID {
			sessions = append(sessions, Session{ParticipantID: row.ParticipantID, Name: row.Name, Role: row.Role, MemberIndex: row.MemberIndex})
		}
		last := &sessions[len(sessions)-1]
		last.Periods, last.Events = append(last.Periods, summary.Periods...), append(last.Events, summary.Events...)
	}
	causes, listed := DiagnoseLesson(sessions), []SessionReport{}
	for _, session := range sessions {
		if participantID == "" || session.ParticipantID == participantID {
			listed = append(listed, rateSession(session))
		}
	}
	slices.SortStableFunc(listed, func(a, b SessionReport) int {
		return cmp.Compare(freezeWeight*b.FreezeMs+b.ImpairedMs, freezeWeight*a.FreezeMs+a.ImpairedMs)
	})
	return Report{len(causes), causes[:min(len(causes), maxListedCount)], len(listed), listed[:min(len(listed), maxListedCount)]}, nil
}

func rateSession(session Session) SessionReport {
	report := SessionReport{Session: session, Periods: make([]RatedPeriod, len(session.Periods))}
	for index, period := range session.Periods {
		rated := RatedPeriod{Period: period}
		for _, kind := range participantKinds {
			if period.hasCondition(kind) {
				rated.Conditions = append(rated.Conditions, kind)
			}
		}
		if rated.Conditions != nil {
			report.ImpairedMs += int64(period.DurationMs)
		}
		report.FreezeMs += int64(period.FreezeMs)
		report.Periods[index] = rated
	}
	return report
}
