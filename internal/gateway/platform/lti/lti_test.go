package lti

import (
	"crypto/rand"
	"crypto/rsa"
	"encoding/base64"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/store"
	"github.com/galewood-learning/galemeet/internal/store/storetest"
)

func TestOnlyCourseRolesCount(t *testing.T) {
	for uri, expectedRole := range map[string]signaling.Role{
		courseRolePrefix + "#Instructor":                   signaling.RoleTeacher,
		courseRolePrefix + "/Instructor#TeachingAssistant": signaling.RoleTeacher,
		courseRolePrefix + "/Learner#Instructor":           signaling.RoleStudent,
		courseRolePrefix + "#Mentor":                       signaling.RoleViewer,
		"Learner":                                          signaling.RoleStudent,
		"http://purl.imsglobal.org/vocab/lis/v2/institution/person#Instructor": "",
	} {
		require.Equal(t, expectedRole, selectRole([]string{uri}), uri)
	}
}

func TestNonceNeedsValidSecretAndExpires(t *testing.T) {
	secrets := []*clusterpb.SchoolSecret{{PrivateKey: []byte("old")}, {PrivateKey: []byte("new")}}
	issued := nonce{hashCookieValue("cookie"), 1000, 3}
	parsed, err := parseNonce(issued.formatSigned(secrets[0]), secrets, time.Unix(999, 0))
	require.NoError(t, err)
	require.Equal(t, issued, parsed)
	_, err = parseNonce(issued.formatSigned(secrets[0]), secrets, time.Unix(1000, 0))
	require.ErrorContains(t, err, "has expired")
	_, err = parseNonce(issued.formatSigned(secrets[0]), secrets[1:], time.Unix(999, 0))
	require.ErrorContains(t, err, "was not issued")
}

func TestKeySetIsReplacedAfterItsLifetime(t *testing.T) {
	var cache keySetCache
	getKeySet := func(age time.Duration) any { return cache.getKeySet("unused", time.Unix(0, 0).Add(age)) }
	first := getKeySet(0)
	require.Same(t, first, getKeySet(keySetLifetime))
	require.NotSame(t, first, getKeySet(keySetLifetime+time.Second))
}

func TestUsedNonceSurvivesAddedShardUntilItsRetentionEnds(t *testing.T) {
	client, now := storetest.Connect(t, storetest.StartMember(t)), time.Now()
	nonces := &NonceStore{client, store.NewCommitter(client, store.CommitterOptions{})}
	defer nonces.Committer.Close()
	var launches errgroup.Group
	for index := range deletionPageKeyCount + 1 {
		launches.Go(func() error { return nonces.consumeNonce(t.Context(), nonces.issueNonce(fmt.Sprint(index), now)) })
	}
	require.NoError(t, launches.Wait())
	used := nonces.issueNonce("0", now)
	storetest.AddFirstShard(t, client)
	require.NoError(t, nonces.consumeNonce(t.Context(), nonce{"other", used.expiryUnixSeconds, 1}))
	require.Eventually(t, func() bool { return nonces.issueNonce("0", now).shardNumber == 1 }, time.Minute, time.Millisecond)

	retentionEndTime := now.Add(nonceLifetime + nonceRetention)
	require.NoError(t, deleteExpiredNonces(t.Context(), client, retentionEndTime))
	require.ErrorContains(t, nonces.consumeNonce(t.Context(), used), "has already been used")
	require.NoError(t, deleteExpiredNonces(t.Context(), client, retentionEndTime.Add(time.Second)))
	for shardNumber, expectedCount := range []int{0, 1} {
		snapshot, err := client.GetShards().GetClient(shardNumber).Read(t.Context(), store.NoncePrefix)
		require.NoError(t, err)
		require.Len(t, snapshot.Entries, expectedCount)
	}
}

func TestLoginDuringCanceledShardAdditionCanLaunch(t *testing.T) {
	client := storetest.Connect(t, storetest.StartMember(t))
	nonces := &NonceStore{client, store.NewCommitter(client, store.CommitterOptions{})}
	defer nonces.Committer.Close()
	applyOperations := func(operations ...clientv3.Op) {
		_, err := nonces.Committer.Commit(t.Context(), store.Transaction{Operations: operations})
		require.NoError(t, err)
	}
	applyOperations(clientv3.OpPut(store.ShardAdditionKey, store.AdditionCancelable))
	storetest.AddFirstShard(t, client)
	shardCount, err := client.GetShards().ReadCount(t.Context())
	require.NoError(t, err)
	require.Equal(t, 1, shardCount)
	issued := nonces.issueNonce("0", time.Now())

	applyOperations(clientv3.OpDelete(store.GetShardKey(1)), clientv3.OpDelete(store.ShardAdditionKey))
	require.Eventually(t, func() bool { return client.GetShards().GetCount() == 0 }, time.Minute, time.Millisecond)
	require.NoError(t, nonces.consumeNonce(t.Context(), issued))
	require.ErrorContains(t, nonces.consumeNonce(t.Context(), issued), "has already been used")
}

func TestKeySetAcceptsBase64BesideMalformedKey(t *testing.T) {
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	require.NoError(t, err)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(writer, `{"keys": [7, {"kty": "RSA", "n": "?"}, {"kty": "RSA", "e": "AQAB", "n": %q}]}`, base64.StdEncoding.EncodeToString(key.N.Bytes()))
	}))
	defer server.Close()
	token, err := jwt.New(jwt.SigningMethodRS256).SignedString(key)
	require.NoError(t, err)
	_, err = new(keySetCache).getKeySet(server.URL, time.Now()).VerifySignature(t.Context(), token)
	require.NoError(t, err)
}
