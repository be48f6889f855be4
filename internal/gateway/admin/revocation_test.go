package admin

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/node/nodetest"
	"github.com/galewood-learning/galemeet/internal/store"
	"github.com/galewood-learning/galemeet/internal/store/storetest"
)

func TestRestoreDoesNotReviveMeetingToken(t *testing.T) {
	client := storetest.StartMember(t).GetClient()
	startFollower := func(revocations *Revocations) (stop func()) {
		return nodetest.StartTask(t, func(ctx context.Context) error {
			_ = revocations.Follow(ctx, client)
			return nil
		})
	}
	waitForResult := func(revocations *Revocations, claims auth.Claims, expected *signaling.Error) {
		t.Helper()
		require.Eventually(t, func() bool { return revocations.CheckMeetingToken(&claims) == expected }, time.Minute, time.Millisecond)
	}
	restoreEmptyBackup := func(cutoff string) {
		require.NoError(t, writeInOrder(t.Context(), client, clientv3.OpDelete(store.RevocationPrefix, clientv3.WithPrefix()), clientv3.OpPut(store.TokenCutoffKey, cutoff)))
	}
	leaked := auth.Claims{MeetingID: "art", TokenID: "leaked", IssuedAt: time.Unix(100, 0)}
	other := auth.Claims{MeetingID: "art", TokenID: "other", IssuedAt: time.Unix(100, 0)}
	var surviving, restarted, afterTotalLoss Revocations
	require.NoError(t, writeInOrder(t.Context(), client, revocation{"art", "leaked"}.buildWrite(revoker{})))
	stop := startFollower(&surviving)
	waitForResult(&surviving, leaked, errRevoked)
	stop()

	restoreEmptyBackup("200")
	stopRestarted := startFollower(&restarted)
	waitForResult(&restarted, leaked, errRevokedByRestore)
	waitForResult(&restarted, auth.Claims{IssuedAt: time.Unix(200, 0)}, nil)
	stop = startFollower(&surviving)
	waitForResult(&restarted, other, nil)
	require.Equal(t, errRevoked, restarted.CheckMeetingToken(&leaked))
	stop()
	stopRestarted()

	// A gateway that never knew the revocation keeps the first cutoff through a later restore.
	restoreEmptyBackup("300")
	stop = startFollower(&afterTotalLoss)
	waitForResult(&afterTotalLoss, leaked, errRevokedByRestore)
	stop()
	restoreEmptyBackup("400")
	var latest Revocations
	startFollower(&afterTotalLoss)
	startFollower(&latest)
	waitForResult(&latest, auth.Claims{IssuedAt: time.Unix(350, 0)}, nil)
	require.Equal(t, errRevokedByRestore, latest.CheckMeetingToken(&leaked))
}

func startRevocationFollower(t *testing.T, client *store.Client) (revocations *Revocations, stop func()) {
	revocations = &Revocations{}
	return revocations, nodetest.StartTask(t, func(ctx context.Context) error {
		_ = revocations.Follow(ctx, client)
		return nil
	})
}

func TestStaleCopyAcceptsOnlySessionTokens(t *testing.T) {
	t.Parallel()
	client := storetest.StartMember(t).GetClient()
	require.NoError(t, writeInOrder(t.Context(), client, revocation{tokenID: "known"}.buildWrite(revoker{})))
	revocations, stop := startRevocationFollower(t, client)
	require.Eventually(t, func() bool { return revocations.CheckToken(&auth.Caller{TokenID: "missed"}) == nil }, time.Minute, time.Millisecond)
	stop()
	require.NoError(t, writeInOrder(t.Context(), client, revocation{tokenID: "missed"}.buildWrite(revoker{})))
	time.Sleep(maxRevocationAge)
	require.Equal(t, errRevocationsStale, revocations.CheckToken(&auth.Caller{TokenID: "missed"}))
	require.Equal(t, errRevocationsStale, revocations.CheckMeetingToken(&auth.Claims{TokenID: "missed"}))
	require.Equal(t, errRevoked, revocations.CheckToken(&auth.Caller{TokenID: "known"}))
	require.Nil(t, revocations.CheckSessionToken(&auth.Claims{TokenID: "missed"}))
}

func TestCutoffOfRestoreIsFinalOnlyAfterItsHold(t *testing.T) {
	t.Parallel()
	client, earlier := storetest.StartMember(t).GetClient(), &auth.Claims{IssuedAt: time.Unix(100, 0)}
	require.NoError(t, writeInOrder(t.Context(), client, clientv3.OpPut(store.TokenCutoffKey, "200"), clientv3.OpPut(store.RestoreHoldKey, "")))
	revocations, _ := startRevocationFollower(t, client)
	require.Eventually(t, func() bool { return revocations.CheckSessionToken(earlier) != errRevocationsUnknown }, time.Minute, time.Millisecond)
	require.Equal(t, errCutoffUndecided, revocations.CheckSessionToken(earlier))
	require.NoError(t, writeInOrder(t.Context(), client, clientv3.OpDelete(store.RestoreHoldKey)))
	require.Eventually(t, func() bool { return revocations.CheckSessionToken(earlier) == errRevokedByRestore }, time.Minute, time.Millisecond)
}

func TestCostOfOneRevocationIsIndependentOfStoredCount(t *testing.T) {
	buildEntry := func(index int) store.Entry {
		return store.Entry{Key: fmt.Sprintf("%smath/%016x", store.RevocationPrefix, index)}
	}
	revocations, snapshot := &Revocations{}, store.Update{IsSnapshot: true}
	for index := range 100_000 {
		snapshot.Entries = append(snapshot.Entries, buildEntry(index))
	}
	_, err := revocations.applyUpdate(snapshot)
	require.NoError(t, err)
	nextIndex := len(snapshot.Entries)
	allocationCount := testing.AllocsPerRun(100, func() {
		_, err = revocations.applyUpdate(store.Update{Entries: []store.Entry{buildEntry(nextIndex)}})
		nextIndex++
	})
	require.NoError(t, err)
	require.Less(t, allocationCount, 20.0)
	for _, index := range []int{0, nextIndex - 1} {
		require.Equal(t, errRevoked, revocations.CheckSessionToken(&auth.Claims{MeetingID: "math", TokenID: fmt.Sprintf("%016x", index)}))
	}
}

func TestRevocationReachesGatewayThatReachesOnlyItsShard(t *testing.T) {
	t.Parallel()
	global := storetest.StartMember(t)
	storetest.AddFirstShard(t, global.GetClient())
	// This copy of the global group knows the shard, and gets no later write.
	staleGlobal := storetest.StartMember(t).GetClient()
	record, err := global.GetClient().ReadEntry(t.Context(), store.GetShardKey(1))
	require.NoError(t, err)
	require.NoError(t, writeInOrder(t.Context(), staleGlobal, clientv3.OpPut(record.Key, string(record.Value))))
	revocations, _ := startRevocationFollower(t, staleGlobal)
	leaked := &auth.Claims{MeetingID: "art", TokenID: "leaked"}
	require.Eventually(t, func() bool { return revocations.CheckSessionToken(leaked) == nil }, time.Minute, time.Millisecond)

	require.NoError(t, storeRevocation(t.Context(), storetest.Connect(t, global), revocation{"art", "leaked"}, revoker{}))
	require.Eventually(t, func() bool { return revocations.CheckSessionToken(leaked) == errRevoked }, 30*time.Second, time.Millisecond)
	require.Nil(t, revocations.CheckSessionToken(&auth.Claims{MeetingID: "math", TokenID: "leaked"}))
}

func TestCutoffOfRestoreIsTheMedianOfThreeClocks(t *testing.T) {
	t.Parallel()
	client := storetest.StartMember(t).GetClient()
	for name, test := range map[string]struct {
		reportSeconds, commandSeconds, startSeconds, expectedSeconds int64
		hasHoldEnded                                                 bool
	}{
		"correct clocks":        {1000, 2000, 3000, 2000, false},
		"fast command":          {1000, 9000, 3000, 3000, false},
		"slow command":          {1000, 100, 3000, 1003, false},
		"slow controller":       {1000, 2000, 100, 1000, false},
		"fast reports":          {9000, 2000, 3000, 3000, false},
		"start after that hold": {1000, 2000, 100, 2000, true},
	} {
		cutoff, hold := store.NewTokenCutoff(time.Unix(test.commandSeconds, 0), time.Unix(test.reportSeconds, 0)), clientv3.OpPut(store.RestoreHoldKey, "")
		if test.hasHoldEnded {
			hold = clientv3.OpDelete(store.RestoreHoldKey)
		}
		require.NoError(t, writeInOrder(t.Context(), client, hold,
			clientv3.OpPut(store.TokenCutoffKey, fmt.Sprint(cutoff.Initial)), clientv3.OpPut(store.CorrectedTokenCutoffKey, cutoff.FormatValue())))
		require.NoError(t, client.CorrectTokenCutoff(t.Context(), time.Unix(test.startSeconds, 0)))
		stored, err := readRevocations(t.Context(), client)
		require.NoError(t, err)
		require.Equal(t, errRevokedByRestore, stored.checkCaller(&auth.Caller{IssuedAt: time.Unix(test.expectedSeconds-1, 0)}), name)
		require.Nil(t, stored.checkCaller(&auth.Caller{IssuedAt: time.Unix(test.expectedSeconds, 0)}), name)
		require.Equal(t, test.expectedSeconds, stored.getMeetingCutoff(), name)
	}
}
