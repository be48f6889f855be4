package signaling

import (
	"strconv"
	"strings"
)

// renewalSeparator is followed by a decimal renewal count at the end of a session ID.
const renewalSeparator = "+"

// RenewSessionID returns the ID with which a client continues after giving up a join whose
// outcome stays unknown. Once the roster has seen it, that join can no longer be applied.
func RenewSessionID(sessionID string) string {
	base, count := splitSessionID(sessionID)
	return base + renewalSeparator + strconv.FormatUint(count+1, 10)
}

// IsRenewalOf reports whether sessionID results from one or more renewals of earlierID.
func IsRenewalOf(sessionID, earlierID string) bool {
	base, count := splitSessionID(sessionID)
	earlierBase, earlierCount := splitSessionID(earlierID)
	return base == earlierBase && count > earlierCount
}

func splitSessionID(sessionID string) (base string, renewalCount uint64) {
	base, suffix, _ := strings.Cut(sessionID, renewalSeparator)
	renewalCount, err := strconv.ParseUint(suffix, 10, 32)
	if err != nil {
		return sessionID, 0
	}
	return base, renewalCount
}
