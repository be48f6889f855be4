package store

import "context"

const DefragmentationKey = defragmentationKey

func (m *Member) DefragmentExclusively(ctx context.Context) error {
	return m.defragmentExclusively(ctx)
}

// ExpireForeignLock moves the first observation of another member's defragmentation lock beyond its timeout.
func (m *Member) ExpireForeignLock() {
	m.foreignLock.Store(&observedLock{revision: m.foreignLock.Load().revision})
}

// ReadInPages is Read with pageKeyCount keys per request.
var ReadInPages = (*Client).readInPages
