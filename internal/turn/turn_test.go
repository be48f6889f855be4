package turn

import (
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/transport/ice"
)

func TestIssueCredentialsSpreadsParticipantsOverTheirZone(t *testing.T) {
	issuer, now := Issuer{Secret: Secret("secret")}, time.Unix(1_800_000_000, 0)
	require.Nil(t, issuer.IssueCredentials("class", "emma", "north", now))
	for _, url := range []string{"north1", "north2", "north3", "north4", "south1", "south2"} {
		issuer.Servers = append(issuer.Servers, config.TURNServer{Zone: url[:5], URL: url})
	}
	firstCounts := map[string]int{}
	for index := range 4000 {
		urls := issuer.IssueCredentials("class", fmt.Sprint(index), "north", now).URLs
		require.Regexp(t, `^\[north. north. south.\]$`, fmt.Sprint(urls))
		require.NotEqual(t, urls[0], urls[1])
		firstCounts[urls[0]]++
	}
	for _, count := range firstCounts {
		require.InDelta(t, 1000, count, 100)
	}
	require.Len(t, issuer.IssueCredentials("class", "emma", "east", now).URLs, maxURLCount)

	first, later := issuer.IssueCredentials("class", "emma", "north", now), issuer.IssueCredentials("class", "emma", "north", now.Add(time.Hour))
	require.Equal(t, first.URLs, later.URLs)
	require.NotContains(t, first.Username, "emma")
	userID, expiry := ParseUsername(first.Username)
	laterUserID, _ := ParseUsername(later.Username)
	require.Equal(t, userID, laterUserID)
	require.Equal(t, now.Add(credentialLifetime), expiry)
}

func TestLoadSecretIgnoresEditorArtifacts(t *testing.T) {
	cluster := &config.Cluster{Directory: t.TempDir(), TURN: config.TURN{SecretFile: "secret"}}
	loadSecret := func(content string) (Secret, error) {
		require.NoError(t, os.WriteFile(filepath.Join(cluster.Directory, "secret"), []byte(content), 0o600))
		return LoadSecret(cluster, nil)
	}
	secret, err := loadSecret("\ufeff0123456789abcdef\r\n")
	require.NoError(t, err)
	require.Equal(t, Secret("0123456789abcdef"), secret)
	_, err = loadSecret("short\n")
	require.EqualError(t, err, "turn.secret_file has 5 bytes; expected at least 16")
}

func TestSplitTrailerAcceptsOnlyTheClusterKey(t *testing.T) {
	key, request := DeriveAddressKey([]byte("cluster")), new(ice.Codec).AppendRequest(nil, ice.TransactionID{1}, "local", ice.GenerateCredentials())
	for _, client := range []netip.Addr{netip.MustParseAddr("198.51.100.7"), netip.MustParseAddr("2001:db8::7")} {
		datagram := key.AppendTrailer(slices.Clone(request), client)
		actualRequest, actualClient := key.SplitTrailer(datagram)
		require.Equal(t, request, actualRequest)
		require.Equal(t, client, actualClient)
		_, actualClient = DeriveAddressKey([]byte("other")).SplitTrailer(datagram)
		require.False(t, actualClient.IsValid())
		for length := range len(datagram) {
			actualRequest, actualClient = key.SplitTrailer(datagram[:length])
			require.Len(t, actualRequest, length)
			require.False(t, actualClient.IsValid())
		}
	}
}
