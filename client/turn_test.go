package client_test

import (
	"context"
	"crypto/tls"
	"encoding/hex"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/client"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/localcluster"
	"github.com/galewood-learning/galemeet/internal/pki"
)

func startTURNCluster(t *testing.T, turnCount int, configure func(*config.Cluster)) testCluster {
	return startClusterWithOptions(t, localcluster.Options{
		Zones: []localcluster.Zone{{Name: "north", ForwarderCount: 2, GatewayCount: 1, TURNCount: turnCount}},
		Configure: func(c *config.Cluster) {
			c.Lease.NodeDuration = 1500 * time.Millisecond
			configure(c)
		},
	})
}

// startRelayedClass returns once the student receives all layers of a teacher who publishes through TURN.
func (c testCluster) startRelayedClass(t *testing.T, prepareStudent func(*testMember)) (teacher, student *testMember) {
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: c.RootCAs}}
	t.Cleanup(transport.CloseIdleConnections)
	c.httpClient = &http.Client{Transport: transport}
	sources := signaling.MemberState{Camera: true, Microphone: true}
	teacher = c.joinMeeting(t, "class", signaling.RoleTeacher, client.Config{Senders: sources, State: sources, RequireTURN: true})
	student = c.joinMeeting(t, "class", signaling.RoleStudent, client.Config{SlotLayers: []uint32{2}, AudioSlotCount: 1})
	teacher.startPublishing(t)
	prepareStudent(student)
	require.NoError(t, student.Subscribe([]client.Subscription{{SourceID: signaling.MakeSourceID(teacher.GetMemberIndex(), signaling.SourceCamera), MaxLayer: 2}}))
	student.waitForMedia(t, 3)
	return teacher, student
}

func (m *testMember) waitForRelay(t *testing.T, excludedURLs ...string) (url string) {
	t.Helper()
	m.waitUntil(t, "another TURN server is selected", func() bool {
		url = m.GetTURNURL()
		return url != "" && !slices.Contains(excludedURLs, url)
	})
	return url
}

func TestRelayMediaThroughTURNAcrossFaults(t *testing.T) {
	c := startTURNCluster(t, 3, func(*config.Cluster) {})
	findServer := func(url string) *localcluster.Process {
		return c.Select(func(process *localcluster.Process) bool { return process.PublicURL == url })[0]
	}
	_, student := c.startRelayedClass(t, func(*testMember) {})
	student.waitUntil(t, "direct UDP is selected", func() bool { return student.GetTURNURL() == "" && student.CountAllocations() == 0 })

	unblockUDP := student.BlockUDP(t)
	crashedURL := student.waitForRelay(t)
	student.waitForMedia(t, 3)

	findServer(crashedURL).Kill()
	pausedURL := student.waitForRelay(t, crashedURL)
	student.waitForMedia(t, 3)

	require.NoError(t, findServer(pausedURL).Pause())
	student.waitForRelay(t, crashedURL, pausedURL)
	student.waitForMedia(t, 3)

	stopped := student.getServers().forwarder
	c.Find(stopped).Kill()
	student.waitUntil(t, "another forwarder is connected", func() bool { return student.servers.forwarder != stopped })
	student.waitForMedia(t, 3)

	unblockUDP()
	student.waitUntil(t, "direct UDP is selected again", func() bool { return student.GetTURNURL() == "" })
	student.waitForMedia(t, 3)
}

// statefulConn discards the traffic of both directions once firewallGeneration has changed.
type statefulConn struct {
	net.Conn
	generation         int32
	firewallGeneration *atomic.Int32
}

func (c statefulConn) Read(buffer []byte) (int, error) {
	for {
		if length, err := c.Conn.Read(buffer); err != nil || c.generation == c.firewallGeneration.Load() {
			return length, err
		}
	}
}

func (c statefulConn) Write(content []byte) (int, error) {
	if c.generation != c.firewallGeneration.Load() {
		return len(content), nil
	}
	return c.Conn.Write(content)
}

func TestRelayedMediaResumesAfterFirewallLosesItsState(t *testing.T) {
	c := startTURNCluster(t, 2, func(*config.Cluster) {})
	teacher, _ := c.startRelayedClass(t, func(*testMember) {})
	var firewallGeneration atomic.Int32
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: c.RootCAs}, DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return statefulConn{connection, firewallGeneration.Load(), &firewallGeneration}, nil
	}}
	t.Cleanup(transport.CloseIdleConnections)
	c.httpClient = &http.Client{Transport: transport}
	viewer := c.joinMeeting(t, "class", signaling.RoleViewer, client.Config{SlotLayers: []uint32{2}, AudioSlotCount: 1, RequireTURN: true})
	require.NoError(t, viewer.Subscribe([]client.Subscription{{SourceID: signaling.MakeSourceID(teacher.GetMemberIndex(), signaling.SourceCamera), MaxLayer: 2}}))
	viewer.waitForMedia(t, 3)

	firewallGeneration.Add(1)
	viewer.waitForMedia(t, 3)
}

func TestRelayMediaThroughCoturn(t *testing.T) {
	program, err := exec.LookPath("turnserver")
	if err != nil {
		t.Skip("coturn is not installed; tools/install-test-tools installs it")
	}
	directory, secret := t.TempDir(), hex.EncodeToString([]byte(t.Name()))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "turn.secret"), []byte(secret+"\n"), 0o600))
	var address netip.AddrPort
	c := startTURNCluster(t, 0, func(cluster *config.Cluster) {
		// coturn borrows the address and the certificate of the gateway, which follows the zone controllers.
		listener, err := net.Listen("tcp", net.JoinHostPort(config.ParseAddress(cluster.Zones[0].Controllers[2].Address).Addr().Next().String(), "0"))
		require.NoError(t, err)
		address = netip.MustParseAddrPort(listener.Addr().String())
		require.NoError(t, listener.Close())
		cluster.TURN = config.TURN{Servers: []config.TURNServer{{URL: "turns:" + address.String()}}, SecretFile: filepath.Join(directory, "turn.secret")}
	})
	certificatePath := filepath.Join(c.SecretsDirectory, pki.PublicCertificateName)
	arguments := []string{
		"-n", "--no-cli", "--no-udp", "--no-tcp", "--no-dtls", "--no-tcp-relay", "--no-rfc5780", "--relay-threads=1", "--allow-loopback-peers",
		"--use-auth-secret", "--static-auth-secret=" + secret, "--realm=galemeet", "--denied-peer-ip=0.0.0.0-255.255.255.255",
		"--listening-ip=" + address.Addr().String(), "--relay-ip=" + address.Addr().String(), fmt.Sprint("--tls-listening-port=", address.Port()),
		"--cert=" + certificatePath + ".crt", "--pkey=" + certificatePath + ".key",
		"--log-file=stdout", "--pidfile=" + filepath.Join(directory, "pid"), "--userdb=" + filepath.Join(directory, "users"),
	}
	for _, forwarder := range c.SelectRole(pki.RoleForwarder) {
		arguments = append(arguments, "--allowed-peer-ip="+forwarder.Address.String())
	}
	coturn := exec.CommandContext(t.Context(), program, arguments...)
	require.NoError(t, coturn.Start())
	t.Cleanup(func() { _ = coturn.Wait() })

	_, student := c.startRelayedClass(t, func(student *testMember) { student.BlockUDP(t) })
	require.Equal(t, "turns:"+address.String(), student.waitForRelay(t))
	stopped := student.getServers().forwarder
	c.Find(stopped).Kill()
	student.waitUntil(t, "another forwarder is connected", func() bool { return student.servers.forwarder != stopped })
	student.waitForMedia(t, 3)
}
