package globalcontroller

import (
	"context"
	"runtime"
	"time"
)

// startRestoration restores the meetings that the core has loaded, between the other calls.
func (t *term) startRestoration() {
	t.tasks.Go(func() {
		for isRestoring := true; isRestoring && t.ctx.Err() == nil; runtime.Gosched() {
			t.update(func(now time.Duration) {
				t.leader.RestoreMeetings(now)
				isRestoring = t.leader.IsRestoring()
			})
		}
	})
}

// updateAfterRestoration is update for a change that needs all meetings. It may return before the change.
func (t *term) updateAfterRestoration(change func(now time.Duration)) {
	t.update(func(now time.Duration) { t.leader.RunAfterRestoration(now, change) })
}

// waitForRestoration returns once the core has restored the meetings of its loaded shards, or ctx or the term has ended.
func (t *term) waitForRestoration(ctx context.Context) {
	restored := make(chan struct{})
	t.updateAfterRestoration(func(time.Duration) { close(restored) })
	select {
	case <-restored:
	case <-ctx.Done():
	case <-t.ctx.Done():
	}
}
