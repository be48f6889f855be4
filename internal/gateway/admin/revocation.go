package admin

import (
	"context"
	"errors"
	"fmt"
	"path"
	"strings"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/events/eventdb"
	"github.com/galewood-learning/galemeet/internal/store"
)

const (
	// maxRevocationAge bounds how long a gateway accepts a token after its revocation. It outlasts the store's election.
	maxRevocationAge = 3 * time.Second
	// revocationWaitTimeout lets a gateway that was paused, or whose store has just returned, confirm its copy.
	revocationWaitTimeout = time.Second
)

var (
	errRevocationsStale   = &signaling.Error{Code: signaling.CodeUnavailable, Message: "the gateway cannot read the revoked tokens from the store; retry, or use another gateway"}
	errCutoffUndecided    = &signaling.Error{Code: signaling.CodeUnavailable, Message: "the store was just restored, and it is not known yet whether earlier tokens stay valid"}
	errRevocationsUnknown = &signaling.Error{Code: signaling.CodeUnavailable, Message: "the gateway has not read the revoked tokens from the store yet"}
	errRevoked            = &signaling.Error{Code: signaling.CodeInvalidToken, Message: "the token was revoked"}
	errIssuerRevoked      = &signaling.Error{Code: signaling.CodeInvalidToken, Message: "the token was revoked with the API token that issued it; issue a new one"}
	errRevokedByRestore   = &signaling.Error{Code: signaling.CodeInvalidToken, Message: "a restore of the store has revoked the token, which was issued before it; issue a new one"}
)

// RevocationResult is the answer of the API and the command to a revocation.
type RevocationResult struct {
	TokenID string `json:"token_id"`
	// IsVerified is auth.TokenReference.IsVerified.
	IsVerified bool `json:"is_verified"`
}

// RevokeToken makes every gateway refuse token and the tokens that it has issued, and end their sessions.
// With token.MeetingID, only a token of that meeting is affected.
func (c *Client) RevokeToken(ctx context.Context, caller *auth.Caller, token auth.TokenReference) error {
	change := newFleetChange(eventdb.ActionRevoke, token.ID)
	if token.MeetingID != "" {
		if err := auth.ValidateID("meeting ID", token.MeetingID); err != nil {
			return RejectInput(err)
		}
		change.MeetingID, change.ParticipantID = token.MeetingID, token.ParticipantID
	}
	if err := c.RecordChanges(ctx, caller, change); err != nil {
		return err
	}
	return callStore(ctx, func(ctx context.Context) error {
		return storeRevocation(ctx, c.store, revocation{token.MeetingID, token.ID}, getRevoker(caller))
	})
}

func storeRevocation(ctx context.Context, client *store.Client, revoked revocation, source revoker) error {
	if err := writeInOrder(ctx, client, revoked.buildWrite(source)); err != nil {
		return err
	}
	return announceRevocation(ctx, client, revoked)
}

// revocation applies to any token with tokenID if meetingID is empty.
type revocation struct{ meetingID, tokenID string }

func (r revocation) formatKey() string {
	return store.RevocationPrefix + path.Join(r.meetingID, r.tokenID)
}

func (r revocation) buildWrite(source revoker) clientv3.Op {
	return clientv3.OpPut(r.formatKey(), formatRevoker(source))
}

func writeInOrder(ctx context.Context, client *store.Client, writes ...clientv3.Op) error {
	for _, write := range writes {
		err := client.Retry(ctx, func(ctx context.Context, member *clientv3.Client) error {
			_, err := member.Do(ctx, write)
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func parseRevocationKey(key string) revocation {
	meetingPart, tokenID := path.Split(strings.TrimPrefix(key, store.RevocationPrefix))
	return revocation{strings.TrimSuffix(meetingPart, "/"), tokenID}
}

// Revocations is a gateway's copy of the revocations of tokens. It is safe for concurrent use.
type Revocations struct {
	// CheckSchoolUnregistered, if set before the first use, returns an error unless it is known that no school has name.
	CheckSchoolUnregistered func(name string) *signaling.Error
	// current is nil until the store has been read.
	current atomic.Pointer[revocationSet]
	// needsRepair is set by each snapshot, which may be that of a restored store.
	needsRepair atomic.Bool
	freshness   store.Freshness
	// hasRestoreEnded is true while the store lacks store.RestoreHoldKey.
	hasRestoreEnded atomic.Bool
}

type revocationSet struct {
	// revoked is shared by the versions between two snapshots.
	revoked *revocationTable
	// cutoffUnixSeconds is the value of store.TokenCutoffKey, or zero.
	cutoffUnixSeconds int64
	correctedCutoff   store.TokenCutoff
	// replacedCutoff and replacementCutoff are the values of store.MeetingTokenCutoffKey.
	replacedCutoff, replacementCutoff int64
}

func (s *revocationSet) getCutoff() int64 {
	if s.cutoffUnixSeconds == s.correctedCutoff.Initial {
		return s.correctedCutoff.Current
	}
	return s.cutoffUnixSeconds
}

func (s *revocationSet) getMeetingCutoff() int64 {
	if s.cutoffUnixSeconds == s.replacedCutoff {
		return s.replacementCutoff
	}
	return s.getCutoff()
}

func (s *revocationSet) addEntry(entry store.Entry) (err error) {
	switch entry.Key {
	case store.TokenCutoffKey:
		_, err = fmt.Sscan(string(entry.Value), &s.cutoffUnixSeconds)
	case store.CorrectedTokenCutoffKey:
		s.correctedCutoff, err = store.ParseTokenCutoff(entry.Value)
	case store.MeetingTokenCutoffKey:
		_, err = fmt.Sscan(string(entry.Value), &s.replacedCutoff, &s.replacementCutoff)
	default:
		s.revoked.addRevocation(parseRevocationKey(entry.Key), parseRevoker(string(entry.Value)))
	}
	return err
}

// Follow keeps the copy current until ctx ends.
func (r *Revocations) Follow(ctx context.Context, client *store.Client) error {
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return r.followRevocations(ctx, client) })
	tasks.Go(func() error { return r.followNotices(ctx, client.GetShards()) })
	tasks.Go(func() error {
		return client.Follow(ctx, store.RestoreHoldKey, func(update store.Update) error {
			r.hasRestoreEnded.Store(len(update.Entries) == 0 || update.Entries[len(update.Entries)-1].IsDeleted)
			return nil
		})
	})
	return tasks.Wait()
}

func (r *Revocations) followRevocations(ctx context.Context, client *store.Client) error {
	return client.FollowWithFreshness(ctx, store.RevocationPrefix, &r.freshness, func(update store.Update) error {
		writes, err := r.applyUpdate(update)
		if err != nil {
			return err
		}
		return writeInOrder(ctx, client, writes...)
	})
}

// applyUpdate returns the writes of mergePrevious. Its time is proportional to the entries of update, because a copy that lags stops the API.
func (r *Revocations) applyUpdate(update store.Update) (writes []clientv3.Op, _ error) {
	known, next := r.current.Load(), revocationSet{revoked: newRevocationTable()}
	if !update.IsSnapshot {
		next = *known
	}
	for _, entry := range update.Entries {
		if err := next.addEntry(entry); err != nil {
			return nil, fmt.Errorf("store key %q: %w", entry.Key, err)
		}
	}
	if update.IsSnapshot && known != nil {
		writes = next.mergePrevious(known)
	}
	r.current.Store(&next)
	if update.IsSnapshot {
		r.needsRepair.Store(true)
	}
	return writes, nil
}

// mergePrevious adds what a restore has removed since previous, and returns the writes that store it again.
// With the revocations complete, the restore's cutoff is not needed for meeting tokens, so links stay valid.
func (s *revocationSet) mergePrevious(previous *revocationSet) (writes []clientv3.Op) {
	for revoked, source := range previous.revoked.copyRevocations() {
		if !s.revoked.hasRevocation(revoked) {
			s.revoked.addRevocation(revoked, source.Value())
			writes = append(writes, revoked.buildWrite(source.Value()))
		}
	}
	if s.getMeetingCutoff() != previous.getMeetingCutoff() && s.cutoffUnixSeconds != previous.cutoffUnixSeconds {
		s.replacedCutoff, s.replacementCutoff = s.cutoffUnixSeconds, previous.getMeetingCutoff()
		writes = append(writes, clientv3.OpPut(store.MeetingTokenCutoffKey, fmt.Sprint(s.replacedCutoff, s.replacementCutoff)))
	}
	return writes
}

// CheckToken returns an error if the token of caller is revoked, or if the copy is not recent enough to tell.
func (r *Revocations) CheckToken(caller *auth.Caller) error {
	if refusal := r.checkRecentCopy(func(current *revocationSet) *signaling.Error { return current.checkCaller(caller) }); refusal != nil {
		return refusal
	}
	return nil
}

// CheckMeetingToken is CheckToken for a meeting token.
func (r *Revocations) CheckMeetingToken(claims *auth.Claims) *signaling.Error {
	return r.checkRecentCopy(func(*revocationSet) *signaling.Error { return r.CheckSessionToken(claims) })
}

// checkRecentCopy returns a refusal of check at any age of the copy, because a revocation is permanent.
func (r *Revocations) checkRecentCopy(check func(*revocationSet) *signaling.Error) *signaling.Error {
	if r.current.Load() == nil {
		return errRevocationsUnknown
	}
	isRecent := r.freshness.WaitUntilRecent(maxRevocationAge, revocationWaitTimeout)
	if refusal := check(r.current.Load()); refusal != nil || isRecent {
		return refusal
	}
	return errRevocationsStale
}

// CheckSessionToken is CheckMeetingToken with a copy of any age, and never waits. It is only for joins and sessions, which
// must continue without the global group, and which their meeting's owner ends once it learns of a revocation.
//
// The cutoff of a restore does not apply to a token without the optional iat claim, because it would refuse all later tokens of that portal too.
func (r *Revocations) CheckSessionToken(claims *auth.Claims) *signaling.Error {
	if claims.RequiresUnregisteredSchool && r.CheckSchoolUnregistered != nil {
		if refusal := r.CheckSchoolUnregistered(auth.ParseSchoolName(claims.MeetingID)); refusal != nil {
			return refusal
		}
	}
	switch current := r.current.Load(); {
	case current == nil:
		return errRevocationsUnknown
	case current.revoked.hasRevocation(revocation{tokenID: claims.TokenID}) || current.revoked.hasRevocation(revocation{claims.MeetingID, claims.TokenID}):
		return errRevoked
	case claims.IssuerTokenID != "" && current.revoked.hasRevocation(revocation{tokenID: claims.IssuerTokenID}):
		return errIssuerRevoked
	case claims.IssuedAt.IsZero() || claims.IssuedAt.Unix() >= current.getMeetingCutoff():
		return nil
	case current.cutoffUnixSeconds != current.replacedCutoff && !r.hasRestoreEnded.Load():
		// A gateway that has kept running may still replace the cutoff, in mergePrevious.
		return errCutoffUndecided
	}
	return errRevokedByRestore
}

func (s *revocationSet) checkCaller(caller *auth.Caller) *signaling.Error {
	switch {
	case s.revoked.hasRevocation(revocation{tokenID: caller.TokenID}):
		return errRevoked
	case s.cutoffUnixSeconds != 0 && caller.IssuedAt.Unix() < s.getCutoff():
		return errRevokedByRestore
	}
	return nil
}

// CheckToken is Revocations.CheckToken at the time at which s was read.
func (s *revocationSet) CheckToken(caller *auth.Caller) error {
	if refusal := s.checkCaller(caller); refusal != nil {
		return refusal
	}
	return nil
}

func readRevocations(ctx context.Context, client *store.Client) (*revocationSet, error) {
	snapshot, err := client.Read(ctx, store.RevocationPrefix)
	stored := &revocationSet{revoked: newRevocationTable()}
	for _, entry := range snapshot.Entries {
		err = errors.Join(err, stored.addEntry(entry))
	}
	return stored, err
}
