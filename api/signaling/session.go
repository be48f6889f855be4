package signaling

import (
	"strconv"
	"strings"
)

// renewalSeparator is followed by a decimal renewal count at the end of a session ID.
const renewalSeparator = "+"

// RenewSessionID returns the ID with which a client continues after giving up a join whose
// outcome stays unknown. Once the roster has seen it, that join can no longer be applied.
// The IDs are OLD_ID+1, then OLD_ID+2, each with a new request ID. A meeting forgets its sessions when it ends, at least
// UncertainJoinLifetime after its last member has gone.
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

// IsRenewed reports whether sessionID is a result of RenewSessionID.
func IsRenewed(sessionID string) bool {
	_, renewalCount := splitSessionID(sessionID)
	return renewalCount > 0
}

func splitSessionID(sessionID string) (base string, renewalCount uint64) {
	base, suffix, _ := strings.Cut(sessionID, renewalSeparator)
	renewalCount, err := strconv.ParseUint(suffix, 10, 32)
	if err != nil {
		return sessionID, 0
	}
	return base, renewalCount
}
