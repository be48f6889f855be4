package server

import (
	"errors"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pion/logging"
	"github.com/pion/stun/v4"
	pionturn "github.com/pion/turn/v5"

	"github.com/galewood-learning/galemeet/internal/turn"
)

const (
	realm = "galemeet"
	// allocationTimeout closes a connection that has no allocation.
	allocationTimeout = 10 * time.Second
	// writeTimeout closes a connection whose client no longer reads.
	writeTimeout = 10 * time.Second
)

var (
	errTCPRelay      = errors.New("turn: only UDP is relayed")
	errRequestedPort = errors.New("turn: a relay cannot request its port")
	// The library logs each client's address.
	disabledLoggers = &logging.DefaultLoggerFactory{DefaultLogLevel: logging.LogLevelDisabled}
)

// connection is one client's stream, with at most one allocation. Each has its own pionturn.Server,
// so that no lock is shared between clients, and the library's callbacks know their client.
type connection struct {
	// PacketConn splits stream into TURN messages.
	net.PacketConn
	server        *server
	stream        net.Conn
	clientAddress netip.Addr
	// readEnded is closed when the library has stopped reading.
	readEnded chan struct{}
	// Only the library's read loop uses these. username is that of the last request, and allocatedUsername that of the allocation.
	username, allocatedUsername string
	reservedUserID              *string
	transaction                 transaction
	// allocationUserID is nil without an allocation. The allocation's timer resets it too.
	allocationUserID atomic.Pointer[string]

	writeMutex sync.Mutex
	// While isCorked, writes collect in corkedBytes.
	isCorked    bool
	corkedBytes []byte
}

// serveConnection returns when stream has failed or closed.
func serveConnection(s *server, stream net.Conn) {
	remote, _ := netip.ParseAddrPort(stream.RemoteAddr().String())
	c := &connection{PacketConn: pionturn.NewSTUNConn(stream), server: s, stream: stream, clientAddress: remote.Addr(), readEnded: make(chan struct{})}
	_ = stream.SetDeadline(time.Now().Add(allocationTimeout))
	_, err := pionturn.NewServer(pionturn.ServerConfig{
		Realm: realm, LoggerFactory: disabledLoggers, StrictAddressFamily: true, AuthHandler: c.findKey, QuotaHandler: c.reserveAllocation,
		PacketConnConfigs: []pionturn.PacketConnConfig{{PacketConn: c, RelayAddressGenerator: c, PermissionHandler: c.permitsPeer}},
		EventHandler: pionturn.EventHandler{
			OnAllocationCreated: func(_, _ net.Addr, _, userID, _ string, _ net.Addr, _ int) {
				c.allocationUserID.Store(&userID)
				c.allocatedUsername = c.username
				_ = stream.SetReadDeadline(time.Time{})
			},
			OnAllocationDeleted: func(_, _ net.Addr, _, _, _ string) {
				c.allocationUserID.Store(nil)
				_ = stream.SetReadDeadline(time.Now().Add(allocationTimeout))
			},
			OnAuth: func(_, _ net.Addr, _, _, _, _ string, isAuthentic bool) {
				if c.transaction.isAuthentic = isAuthentic; !isAuthentic {
					s.metrics.refusedCredentials.Inc()
				}
			},
		},
	})
	if err != nil {
		return
	}
	if <-c.readEnded; c.reservedUserID != nil {
		s.releaseAllocation(*c.reservedUserID)
	}
}

// findKey accepts expired credentials only to continue their allocation.
func (c *connection) findKey(request *pionturn.RequestAttributes) (userID string, key []byte, isValid bool) {
	userID, expiry := turn.ParseUsername(request.Username)
	continuesAllocation := request.Method != stun.MethodAllocate && c.allocatedUsername != "" && request.Username == c.allocatedUsername
	if time.Now().After(expiry) && !continuesAllocation {
		c.server.metrics.refusedCredentials.Inc()
		return "", nil, false
	}
	c.username = request.Username
	key = pionturn.GenerateAuthKey(request.Username, realm, c.server.secret.ComputePassword(request.Username))
	c.transaction.userID, c.transaction.key = userID, key
	return userID, key, true
}

func (c *connection) reserveAllocation(userID, _ string, _ net.Addr) bool {
	if c.reservedUserID == nil && c.server.reserveAllocation(userID) {
		c.reservedUserID = &userID
	}
	return c.reservedUserID != nil
}

// permitsPeer cannot check the port, which a TURN permission lacks. relaySocket does.
func (c *connection) permitsPeer(_ net.Addr, peer net.IP) bool {
	address, _ := netip.AddrFromSlice(peer)
	isForwarder := c.server.peers.containsHost(address)
	if !isForwarder {
		c.server.metrics.refusedPeers.Inc()
	}
	return isForwarder
}

// ReadFrom implements net.PacketConn. The library calls it after it has handled the previous message, and stops at the first error.
func (c *connection) ReadFrom(buffer []byte) (int, net.Addr, error) {
	if c.transaction.isAuthentic && !c.transaction.isAnswered {
		// A failed write closes the stream, which the read reports.
		_, _ = c.WriteTo(c.transaction.refuseUnanswered(c.allocationUserID.Load()), nil)
	}
	c.transaction.isAuthentic, c.transaction.isAnswered = false, false
	length, address, err := c.PacketConn.ReadFrom(buffer)
	if err != nil {
		close(c.readEnded)
	} else if message := buffer[:length]; hasClass(message, stun.ClassRequest) {
		// The library drops a message that does not decode.
		_ = stun.Decode(message, &c.transaction.request)
	}
	return length, address, err
}

// WriteTo implements net.PacketConn. Only the library's read loop writes responses.
func (c *connection) WriteTo(message []byte, _ net.Addr) (int, error) {
	if hasClass(message, stun.ClassErrorResponse) {
		message, c.transaction.isAnswered = c.transaction.correctRefusal(message), true
	} else if hasClass(message, stun.ClassSuccessResponse) {
		c.transaction.isAnswered = true
	}
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if c.isCorked {
		c.corkedBytes = append(c.corkedBytes, message...)
		return len(message), nil
	}
	return len(message), c.writeBytes(message)
}

// setCorked(false) sends the collected messages as one TLS record.
func (c *connection) setCorked(isCorked bool) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if c.isCorked = isCorked; !isCorked && len(c.corkedBytes) > 0 {
		_ = c.writeBytes(c.corkedBytes)
		c.corkedBytes = c.corkedBytes[:0]
	}
}

// writeBytes closes the stream after an error, because a partial message ends its framing.
func (c *connection) writeBytes(content []byte) error {
	_ = c.stream.SetWriteDeadline(time.Now().Add(writeTimeout))
	_, err := c.stream.Write(content)
	if err != nil {
		_ = c.stream.Close()
	}
	return err
}

// Validate implements pionturn.RelayAddressGenerator.
func (c *connection) Validate() error { return nil }

// AllocatePacketConn implements pionturn.RelayAddressGenerator. It refuses the port that EVEN-PORT or RESERVATION-TOKEN requests.
func (c *connection) AllocatePacketConn(config pionturn.AllocateListenerConfig) (net.PacketConn, net.Addr, error) {
	if config.RequestedPort != 0 {
		return nil, nil, errRequestedPort
	}
	socket, err := net.ListenUDP(config.Network, &net.UDPAddr{IP: c.server.relayAddress.AsSlice()})
	if err != nil {
		return nil, nil, err
	}
	return newRelaySocket(socket, c), socket.LocalAddr(), nil
}

// AllocateListener implements pionturn.RelayAddressGenerator.
func (c *connection) AllocateListener(pionturn.AllocateListenerConfig) (net.Listener, net.Addr, error) {
	return nil, nil, errTCPRelay
}

// AllocateConn implements pionturn.RelayAddressGenerator.
func (c *connection) AllocateConn(pionturn.AllocateConnConfig) (net.Conn, error) {
	return nil, errTCPRelay
}
