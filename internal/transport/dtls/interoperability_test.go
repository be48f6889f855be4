package dtls

import (
	"context"
	"crypto/rand"
	"crypto/rsa"
	"crypto/sha256"
	"crypto/tls"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	piondtls "github.com/pion/dtls/v3"
	"github.com/pion/dtls/v3/pkg/crypto/selfsign"
	"github.com/stretchr/testify/require"
)

// TestAgreeOnKeysWithPion uses pion's defaults, which include a cookie exchange, and one deviation per case.
func TestAgreeOnKeysWithPion(t *testing.T) {
	certificates := generateCertificates(t)
	rsaKey, err := rsa.GenerateKey(rand.Reader, 2048)
	require.NoError(t, err)
	rsaKeyPair, err := selfsign.SelfSign(rsaKey)
	require.NoError(t, err)
	for name, test := range map[string]struct {
		keyPair tls.Certificate
		option  piondtls.Option
	}{
		"fragments":           {certificates[1].keyPair, piondtls.WithMTU(70)},
		"plain master secret": {certificates[1].keyPair, piondtls.WithExtendedMasterSecret(piondtls.DisableExtendedMasterSecret)},
		"RSA":                 {rsaKeyPair, piondtls.WithExtendedMasterSecret(piondtls.RequireExtendedMasterSecret)},
	} {
		for role, roleName := range []string{"client", "server"} {
			t.Run(name+"/"+roleName, func(t *testing.T) {
				config := Config{Role: Role(role), Certificate: certificates[0], RemoteFingerprint: sha256.Sum256(test.keyPair.Certificate[0])}
				compareKeysWithPion(t, config, test.keyPair, test.option)
			})
		}
	}
}

func compareKeysWithPion(t *testing.T, config Config, keyPair tls.Certificate, option piondtls.Option) {
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	var sockets [2]net.PacketConn
	var err error
	for index := range sockets {
		sockets[index], err = new(net.ListenConfig).ListenPacket(ctx, "udp", "127.0.0.1:0")
		require.NoError(t, err)
	}
	defer sockets[0].Close()
	config.SendDatagram = func(datagram []byte) { _, _ = sockets[0].WriteTo(datagram, sockets[1].LocalAddr()) }
	handshake := NewHandshake(config)
	group.Go(func() {
		for buffer := make([]byte, 2000); ; {
			length, _, err := sockets[0].ReadFrom(buffer)
			if err != nil {
				return
			}
			handshake.DeliverDatagram(buffer[:length])
		}
	})

	var peer *piondtls.Conn
	identity, profiles := piondtls.WithCertificates(keyPair), piondtls.WithSRTPProtectionProfiles(piondtls.SRTP_AES128_CM_HMAC_SHA1_80, piondtls.SRTP_AEAD_AES_128_GCM)
	if config.Role == RoleClient {
		peer, err = piondtls.ServerWithOptions(sockets[1], sockets[0].LocalAddr(), identity, profiles, option, piondtls.WithClientAuth(piondtls.RequireAnyClientCert))
	} else {
		peer, err = piondtls.ClientWithOptions(sockets[1], sockets[0].LocalAddr(), identity, profiles, option, piondtls.WithInsecureSkipVerify(true))
	}
	require.NoError(t, err)
	defer peer.Close()
	peerError := make(chan error, 1)
	group.Go(func() { peerError <- peer.HandshakeContext(ctx) })
	result, err := handshake.Run(ctx)
	require.NoError(t, err)
	require.NoError(t, <-peerError)

	client, server := result.LocalKey, result.RemoteKey
	if config.Role == RoleServer {
		client, server = server, client
	}
	actual := slices.Concat(client.Key[:], server.Key[:], client.Salt[:], server.Salt[:])
	state, _ := peer.ConnectionState()
	expected, err := state.ExportKeyingMaterial("EXTRACTOR-dtls_srtp", nil, len(actual))
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}
