// Package clusternet opens all connections between nodes. They are mutually
// authenticated, and in a local cluster they pass through emulated faults.
package clusternet

import (
	"context"
	"crypto/tls"
	"net"
	"net/netip"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/keepalive"

	"github.com/galewood-learning/galemeet/internal/pki"
)

const (
	// maxMessageBytes fits the assignments or load reports of a whole zone in one message.
	maxMessageBytes = 256 << 20
	// keepaliveInterval is gRPC's minimum. Leases and stream heartbeats detect failures sooner.
	keepaliveInterval = 10 * time.Second
)

// Network is one process's access to the other nodes.
type Network struct {
	// Address is the IP address that this node listens on and advertises to other nodes.
	Address netip.Addr
	// Emulation is nil in production.
	Emulation *Emulation

	secrets *pki.Secrets
}

// New returns the network of a process at address. address may be invalid for a
// process that only dials, and emulation may be nil.
func New(address netip.Addr, secrets *pki.Secrets, emulation *Emulation) *Network {
	return &Network{Address: address, Emulation: emulation, secrets: secrets}
}

// NewTLSConfig returns the mutual TLS configuration of this process.
func (n *Network) NewTLSConfig() *tls.Config { return n.secrets.NewTLSConfig() }

// FormatAddress returns this node's address with port, as ip:port.
func (n *Network) FormatAddress(port uint16) string {
	return netip.AddrPortFrom(n.Address, port).String()
}

// Listen opens a TCP listener without TLS at address.
func (n *Network) Listen(address string) (net.Listener, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil || n.Emulation == nil {
		return listener, err
	}
	return &emulatedListener{Listener: listener, emulation: n.Emulation}, nil
}

// DialTCP opens a TCP connection without TLS to address, an ip:port.
func (n *Network) DialTCP(ctx context.Context, address string) (net.Conn, error) {
	if n.Emulation == nil {
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}
	// The peer's rules identify this node by its source address.
	connection, err := NewDialer(n.Address).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return n.Emulation.WrapConnection(connection, getRemoteAddress(connection)), nil
}

// NewServer returns a gRPC server that accepts only callers that have one of allowedRoles.
func (n *Network) NewServer(allowedRoles ...pki.Role) *grpc.Server {
	tlsConfig := n.NewTLSConfig()
	tlsConfig.VerifyConnection = func(state tls.ConnectionState) error {
		return checkRole(state, allowedRoles)
	}
	return grpc.NewServer(append(append(ListServerTuningOptions(), listProtocolOptions()...),
		grpc.Creds(credentials.NewTLS(tlsConfig)),
		grpc.MaxRecvMsgSize(maxMessageBytes),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: 3 * keepaliveInterval}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: keepaliveInterval / 2, PermitWithoutStream: true}),
	)...)
}

// Dial returns a gRPC client for the node at address, which must have serverRole.
// It connects on first use and reconnects until it is closed.
func (n *Network) Dial(address string, serverRole pki.Role) (*grpc.ClientConn, error) {
	tlsConfig := n.NewTLSConfig()
	tlsConfig.VerifyConnection = func(state tls.ConnectionState) error {
		return checkRole(state, []pki.Role{serverRole})
	}
	return grpc.NewClient("passthrough:///"+address, append(ListDialTuningOptions(),
		grpc.WithAuthority(pki.ServerName),
		grpc.WithUserAgent(protocolName),
		grpc.WithTransportCredentials(credentials.NewTLS(tlsConfig)),
		grpc.WithContextDialer(n.DialTCP),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(maxMessageBytes)),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: keepaliveInterval, Timeout: keepaliveInterval / 2}),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1.6, Jitter: 0.2, MaxDelay: 500 * time.Millisecond},
			MinConnectTimeout: 5 * time.Second,
		}),
	)...)
}
