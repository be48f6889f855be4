package admin

import (
	"context"
	"maps"
	"strings"
	"sync/atomic"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/store"
)

// RevokeToken makes every gateway refuse an API token, which tokenOrID is or names, and returns its ID.
func (c *Client) RevokeToken(ctx context.Context, caller *auth.Caller, tokenOrID string) (string, error) {
	tokenID, err := auth.ParseAPITokenID(tokenOrID)
	if err != nil {
		return "", RejectInput(err)
	}
	if err := c.recordFleetChange(ctx, caller, "revoke_token", tokenID); err != nil {
		return "", err
	}
	return tokenID, callStore(ctx, func(ctx context.Context) error {
		return c.store.Retry(ctx, func(ctx context.Context, member *clientv3.Client) error {
			_, err := member.Put(ctx, store.RevocationPrefix+tokenID, "")
			return err
		})
	})
}

// Revocations is a gateway's copy of the IDs of the revoked API tokens. It is safe for concurrent use.
type Revocations struct {
	// tokenIDs is nil until the store has been read.
	tokenIDs atomic.Pointer[map[string]bool]
}

// Follow keeps the copy current until ctx ends. While the store is unavailable, the last copy applies.
func (r *Revocations) Follow(ctx context.Context, client *store.Client) error {
	return client.Follow(ctx, store.RevocationPrefix, func(update store.Update) error {
		// The store of a restored backup lacks the later revocations, so a snapshot removes none.
		tokenIDs := map[string]bool{}
		if known := r.tokenIDs.Load(); known != nil {
			tokenIDs = maps.Clone(*known)
		}
		for _, entry := range update.Entries {
			tokenIDs[strings.TrimPrefix(entry.Key, store.RevocationPrefix)] = true
		}
		r.tokenIDs.Store(&tokenIDs)
		return nil
	})
}

// CheckToken returns an error if the token with tokenID is revoked, or if that is not known yet.
func (r *Revocations) CheckToken(tokenID string) error {
	switch tokenIDs := r.tokenIDs.Load(); {
	case tokenIDs == nil:
		return &signaling.Error{Code: signaling.CodeUnavailable, Message: "the gateway has not read the revoked tokens from the store yet"}
	case (*tokenIDs)[tokenID]:
		return &signaling.Error{Code: signaling.CodeInvalidToken, Message: "the token was revoked"}
	}
	return nil
}
