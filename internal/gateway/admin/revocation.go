package admin

import (
	"context"
	"fmt"
	"maps"
	"strconv"
	"strings"
	"sync/atomic"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/store"
)

// RevokeToken makes every gateway refuse an API token, which tokenOrID is or names, and returns its ID.
func (c *Client) RevokeToken(ctx context.Context, caller *auth.Caller, tokenOrID string, loadKeyring func() (*auth.Keyring, error)) (string, error) {
	tokenID, err := auth.ParseAPITokenID(tokenOrID, loadKeyring)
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

// Revocations is a gateway's copy of the revocations of API tokens. It is safe for concurrent use.
type Revocations struct {
	// current is nil until the store has been read.
	current atomic.Pointer[revocationSet]
}

type revocationSet struct {
	tokenIDs map[string]bool
	// cutoffUnixSeconds is the value of store.TokenCutoffKey, or zero.
	cutoffUnixSeconds int64
}

// Follow keeps the copy current until ctx ends. While the store is unavailable, the last copy applies.
func (r *Revocations) Follow(ctx context.Context, client *store.Client) error {
	return client.Follow(ctx, store.RevocationPrefix, func(update store.Update) (err error) {
		next := &revocationSet{tokenIDs: map[string]bool{}}
		if known := r.current.Load(); !update.IsSnapshot {
			next.tokenIDs, next.cutoffUnixSeconds = maps.Clone(known.tokenIDs), known.cutoffUnixSeconds
		}
		for _, entry := range update.Entries {
			if entry.Key != store.TokenCutoffKey {
				next.tokenIDs[strings.TrimPrefix(entry.Key, store.RevocationPrefix)] = true
			} else if next.cutoffUnixSeconds, err = strconv.ParseInt(string(entry.Value), 10, 64); err != nil {
				return fmt.Errorf("store key %q: %w", entry.Key, err)
			}
		}
		r.current.Store(next)
		return nil
	})
}

// CheckToken returns an error if the token of caller is revoked, or if that is not known yet.
func (r *Revocations) CheckToken(caller *auth.Caller) error {
	switch current := r.current.Load(); {
	case current == nil:
		return &signaling.Error{Code: signaling.CodeUnavailable, Message: "the gateway has not read the revoked tokens from the store yet"}
	case current.tokenIDs[caller.TokenID]:
		return &signaling.Error{Code: signaling.CodeInvalidToken, Message: "the token was revoked"}
	case current.cutoffUnixSeconds != 0 && caller.IssuedAt.Unix() < current.cutoffUnixSeconds:
		return &signaling.Error{Code: signaling.CodeInvalidToken, Message: "a restore of the store has revoked all earlier API tokens; issue a new one with galemeet token --api"}
	}
	return nil
}
