// Package turn has what the gateways, the forwarders and the TURN servers must agree on.
package turn

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha1"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/textfile"
)

const (
	// credentialLifetime exceeds any lesson, because only a join or resume renews the credentials.
	credentialLifetime = 24 * time.Hour
	// A client gets maxURLCount servers, of which one is in another zone if possible.
	maxURLCount    = 3
	minSecretBytes = 16
	userIDBytes    = 8
)

// Secret signs credentials as in draft-uberti-behave-turn-rest, which coturn calls use-auth-secret.
type Secret []byte

// LoadSecret reads turn.secret_file, or else derives the secret from clusterKey.
func LoadSecret(cluster *config.Cluster, clusterKey []byte) (Secret, error) {
	if cluster.TURN.SecretFile == "" {
		return computeMAC(clusterKey, []byte("galemeet TURN secret")), nil
	}
	content, err := textfile.Read(cluster.ResolvePath(cluster.TURN.SecretFile))
	if err != nil {
		return nil, fmt.Errorf("turn.secret_file: %w", err)
	}
	secret := Secret(strings.TrimSpace(string(content)))
	if len(secret) < minSecretBytes {
		return nil, fmt.Errorf("turn.secret_file has %d bytes; expected at least %d", len(secret), minSecretBytes)
	}
	return secret, nil
}

// ComputePassword returns the password of username.
func (s Secret) ComputePassword(username string) string {
	mac := hmac.New(sha1.New, s)
	mac.Write([]byte(username))
	return base64.StdEncoding.EncodeToString(mac.Sum(nil))
}

// ParseUsername returns an expiry in the past for a malformed username.
func ParseUsername(username string) (userID string, expiry time.Time) {
	expiryText, userID, _ := strings.Cut(username, ":")
	unixSeconds, _ := strconv.ParseUint(expiryText, 10, 40)
	return userID, time.Unix(int64(unixSeconds), 0)
}

// Issuer selects servers and signs credentials for a gateway.
type Issuer struct {
	Servers []config.TURNServer
	Secret  Secret
}

// IssueCredentials returns nil without Servers. A participant always gets the same servers in zone.
func (i Issuer) IssueCredentials(meetingID, participantID, zone string, now time.Time) *signaling.TURN {
	if len(i.Servers) == 0 {
		return nil
	}
	// The hash keeps participant IDs out of an external server's log.
	userID := computeMAC(i.Secret, []byte(meetingID+"\x00"+participantID))[:userIDBytes]
	username := strconv.FormatInt(now.Add(credentialLifetime).Unix(), 10) + ":" + hex.EncodeToString(userID)
	return &signaling.TURN{URLs: i.selectURLs(binary.BigEndian.Uint64(userID), zone), Username: username, Credential: i.Secret.ComputePassword(username)}
}

// selectURLs uses rendezvous hashing, so that the clients of a lost server spread over the others.
func (i Issuer) selectURLs(seed uint64, zone string) []string {
	type rankedURL struct {
		url  string
		rank uint64
	}
	var localURLs, remoteURLs []rankedURL
	var digest xxhash.Digest
	for _, server := range i.Servers {
		digest.ResetWithSeed(seed)
		_, _ = digest.WriteString(server.URL) // It never fails.
		if ranked := (rankedURL{server.URL, digest.Sum64()}); server.Zone == zone {
			localURLs = append(localURLs, ranked)
		} else {
			remoteURLs = append(remoteURLs, ranked)
		}
	}
	for _, list := range [][]rankedURL{localURLs, remoteURLs} {
		slices.SortFunc(list, func(a, b rankedURL) int { return cmp.Compare(a.rank, b.rank) })
	}
	if len(remoteURLs) > 0 {
		localURLs = localURLs[:min(len(localURLs), maxURLCount-1)]
	}
	urls := make([]string, min(len(localURLs)+len(remoteURLs), maxURLCount))
	for index, ranked := range append(localURLs, remoteURLs...)[:len(urls)] {
		urls[index] = ranked.url
	}
	return urls
}

func computeMAC(key, message []byte) []byte {
	mac := hmac.New(sha256.New, key)
	mac.Write(message)
	return mac.Sum(nil)
}
