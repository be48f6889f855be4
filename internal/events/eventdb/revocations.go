package eventdb

import (
	"context"

	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/database"
)

// ActionRevoke, a colon and the token's ID are the audit action of a revocation. A partial index repeats it.
const ActionRevoke = "revoke_token"

// ListRevokedTokens returns the revocations in all audit logs. Those of the fleet have the meeting ID events.FleetID.
func (t *Tables) ListRevokedTokens(ctx context.Context) ([]auth.TokenReference, error) {
	const prefix = ActionRevoke + ":"
	return database.QueryRows(ctx, t.database, func(token *auth.TokenReference) []any { return []any{&token.MeetingID, &token.ID} },
		"SELECT meeting_id, replace(action, '"+prefix+"', '') FROM audit_events WHERE action LIKE '"+prefix+"%'")
}
