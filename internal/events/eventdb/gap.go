package eventdb

import (
	"strings"
	"time"
)

// ActionGap starts the fleet's audit record of events that the database has lost and the outbox no longer has.
const ActionGap = "history_gap"

// ParseGap returns the period of the audit action "history_gap:START/END". An unknown start is the zero time.
func ParseGap(action string) (startTime, endTime time.Time, err error) {
	startText, endText, _ := strings.Cut(strings.TrimPrefix(action, ActionGap+":"), "/")
	startTime, _ = time.Parse(time.RFC3339, startText)
	endTime, err = time.Parse(time.RFC3339, endText)
	return startTime, endTime, err
}
