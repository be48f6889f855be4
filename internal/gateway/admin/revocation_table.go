package admin

import (
	"maps"
	"strings"
	"sync"
	"unique"
)

// revoker is the API caller whose quota a revocation uses. The zero value has no quota.
type revoker struct {
	// callerKey is a result of getCallerKey.
	callerKey string
	tokenID   string
}

// formatRevoker returns the value of a revocation's key.
func formatRevoker(source revoker) string {
	return strings.TrimSpace(source.callerKey + " " + source.tokenID)
}

func parseRevoker(value string) revoker {
	callerKey, tokenID, _ := strings.Cut(value, " ")
	return revoker{callerKey, tokenID}
}

// revocationTable is a set that only grows. It is safe for concurrent use.
type revocationTable struct {
	mutex    sync.RWMutex
	revokers map[revocation]unique.Handle[revoker]
	// counts is indexed by the callerKey and tokenID of a revoker.
	counts map[string]map[string]int
}

func newRevocationTable() *revocationTable {
	return &revocationTable{revokers: map[revocation]unique.Handle[revoker]{}, counts: map[string]map[string]int{}}
}

// addRevocation keeps the first revoker of added that has a quota.
func (t *revocationTable) addRevocation(added revocation, source revoker) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if known, isKnown := t.revokers[added]; isKnown && known.Value() != (revoker{}) {
		return
	}
	t.revokers[added] = unique.Make(source)
	if t.counts[source.callerKey] == nil {
		t.counts[source.callerKey] = map[string]int{}
	}
	t.counts[source.callerKey][source.tokenID]++
}

func (t *revocationTable) hasRevocation(candidate revocation) bool {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	_, isRevoked := t.revokers[candidate]
	return isRevoked
}

// countRevocations omits those that a revoked API token has made, so that a leaked one cannot exhaust a school's quota for ever.
func (t *revocationTable) countRevocations(callerKey string) (totalCount int) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	for tokenID, count := range t.counts[callerKey] {
		if _, isRevoked := t.revokers[revocation{tokenID: tokenID}]; !isRevoked {
			totalCount += count
		}
	}
	return totalCount
}

func (t *revocationTable) copyRevocations() map[revocation]unique.Handle[revoker] {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return maps.Clone(t.revokers)
}
