package admin

import (
	"context"
	"time"

	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/events"
	"github.com/galewood-learning/galemeet/internal/events/eventdb"
)

// repairInterval is well below lease.outage_duration, for which a restore refuses joins.
const repairInterval = time.Second

// RepairFromAudit stores the revocations that the audit logs have and a restored store lacks, until ctx ends.
// No request waits for it, because an outage of the history database must not stop lessons.
func (r *Revocations) RepairFromAudit(ctx context.Context, client *Client) {
	for clock.Sleep(ctx, repairInterval) {
		// The history's workers report a database that fails.
		if r.needsRepair.Swap(false) && r.writeMissing(ctx, client) != nil {
			r.needsRepair.Store(true)
		}
	}
}

func (r *Revocations) writeMissing(ctx context.Context, client *Client) error {
	return client.callDatabase(ctx, func(ctx context.Context, tables *eventdb.Tables) error {
		tokens, err := tables.ListRevokedTokens(ctx)
		for _, token := range tokens {
			if token.MeetingID == events.FleetID {
				token.MeetingID = ""
			}
			if revoked := (revocation{token.MeetingID, token.ID}); err == nil && !r.current.Load().revoked.hasRevocation(revoked) {
				err = writeInOrder(ctx, client.store, revoked.buildWrite(revoker{}))
			}
		}
		return err
	})
}
