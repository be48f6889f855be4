package lease

import "time"

// slowPathHoldTime exceeds pathReportTimeout by the wait of a report for the next renewal.
const slowPathHoldTime = pathReportTimeout + time.Second

// SlowPathFilter omits the reports of a path that is only slow. A voter counts reports that are up to pathReportTimeout
// apart as one failure, so two late answers of an overloaded node would confirm one. After an answer, the filter
// therefore passes no report until the voter has forgotten the previous one.
//
// The zero value is ready for use. It is not safe for concurrent use.
type SlowPathFilter struct {
	lastReportTime time.Time
	// hasAnswer means that the path has worked since lastReportTime.
	hasAnswer bool
}

// RecordAnswer records that the path has delivered a message, however late.
func (f *SlowPathFilter) RecordAnswer() { f.hasAnswer = true }

// AllowReport reports whether the caller may report the path as failed at now, and then records that report.
func (f *SlowPathFilter) AllowReport(now time.Time) bool {
	if f.hasAnswer && now.Sub(f.lastReportTime) < slowPathHoldTime {
		return false
	}
	f.lastReportTime, f.hasAnswer = now, false
	return true
}
