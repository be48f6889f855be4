package admin

import (
	"maps"
	"slices"
	"sync"
)

// revocationTable is a set that only grows. It is safe for concurrent use.
type revocationTable struct {
	mutex     sync.RWMutex
	isRevoked map[revocation]bool
}

func newRevocationTable() *revocationTable {
	return &revocationTable{isRevoked: map[revocation]bool{}}
}

func (t *revocationTable) addRevocation(added revocation) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isRevoked[added] = true
}

func (t *revocationTable) hasRevocation(candidate revocation) bool {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.isRevoked[candidate]
}

func (t *revocationTable) listRevocations() []revocation {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return slices.Collect(maps.Keys(t.isRevoked))
}
