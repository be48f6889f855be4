package admin

import (
	"fmt"

	"github.com/galewood-learning/galemeet/internal/auth"
)

// MaxRevocationCount is the quota of one school. Every gateway keeps every revocation in memory.
const MaxRevocationCount = 100_000

// getRevoker returns the zero value for the operator and the scope fleet, which can therefore always revoke.
func getRevoker(caller *auth.Caller) revoker {
	if caller.TokenID == "" || caller.HasScope(auth.ScopeFleet) {
		return revoker{}
	}
	return revoker{getCallerKey(caller), caller.TokenID}
}

// CheckQuota returns an error if the revocation of token would exceed the quota of caller, which must have passed CheckToken.
// It counts in this gateway's copy, so the requests in flight can exceed the quota.
func (r *Revocations) CheckQuota(caller *auth.Caller, token auth.TokenReference) error {
	source, revoked := getRevoker(caller), r.current.Load().revoked
	if source == (revoker{}) || revoked.countRevocations(source.callerKey) < MaxRevocationCount || revoked.hasRevocation(revocation{token.MeetingID, token.ID}) {
		return nil
	}
	return RejectInput(fmt.Errorf("the caller has made %d revocations, which is the limit; ban the participant, or ask the operator to run galemeet token revoke", MaxRevocationCount))
}
