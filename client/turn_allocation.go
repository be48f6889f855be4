package client

import (
	"bytes"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/netip"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pion/logging"
	"github.com/pion/stun/v3"
	"github.com/pion/turn/v5"

	"github.com/galewood-learning/galemeet/api/signaling"
)

const (
	turnHandshakeTimeout = 10 * time.Second
	// turnResponseTimeout is how long a server has to answer verifyConnection.
	turnResponseTimeout = signaling.DirectPathTimeout
	// turnQueueLength holds a keyframe of all layers.
	turnQueueLength = 256
)

type outgoingDatagram struct {
	// remote is the zero value for a message to the TURN server itself.
	remote  netip.AddrPort
	content []byte
}

// turnAllocation is a relayed address on one TURN server.
type turnAllocation struct {
	url   string
	queue chan outgoingDatagram
	// cancel ends relayDatagrams.
	cancel context.CancelFunc
	// isOpen belongs to the event loop. It is set once the server has granted the allocation.
	isOpen bool
	// nextVerificationTime belongs to the event loop.
	nextVerificationTime time.Duration
	receivedMessageCount atomic.Uint64
}

// verifyConnection closes the allocation unless its server sends anything within turnResponseTimeout. After a change of
// the client's address or a firewall's loss of state, TCP would report the failure only after 15 minutes.
func (a *turnAllocation) verifyConnection(now time.Duration) {
	if !a.isOpen || now < a.nextVerificationTime {
		return
	}
	a.nextVerificationTime = now + turnResponseTimeout
	initialCount := a.receivedMessageCount.Load()
	a.sendDatagram(netip.AddrPort{}, stun.MustBuild(stun.TransactionID, stun.BindingRequest).Raw)
	time.AfterFunc(turnResponseTimeout, func() {
		if a.receivedMessageCount.Load() == initialCount {
			a.cancel()
		}
	})
}

// sendDatagram drops datagram if the connection is congested.
func (a *turnAllocation) sendDatagram(remote netip.AddrPort, datagram []byte) {
	select {
	case a.queue <- outgoingDatagram{remote, bytes.Clone(datagram)}:
	default:
	}
}

// dialTURNServer uses the dialer and the TLS configuration of httpClient, but no proxy.
func dialTURNServer(ctx context.Context, url string, httpClient *http.Client) (net.Conn, error) {
	uri, err := stun.ParseURI(url)
	if err != nil {
		return nil, err
	}
	dial, tlsConfig := new(net.Dialer).DialContext, &tls.Config{}
	if httpClient != nil {
		if transport, isStandard := httpClient.Transport.(*http.Transport); isStandard {
			if transport.DialContext != nil {
				dial = transport.DialContext
			}
			if transport.TLSClientConfig != nil {
				tlsConfig = transport.TLSClientConfig.Clone()
			}
		}
	}
	stream, err := dial(ctx, "tcp", net.JoinHostPort(uri.Host, strconv.Itoa(uri.Port)))
	if err != nil || !uri.IsSecure() {
		return stream, err
	}
	tlsConfig.ServerName, tlsConfig.NextProtos = uri.Host, nil
	return tls.Client(stream, tlsConfig), nil
}

// relayDatagrams opens the allocation, and serves it until its connection fails or ctx ends.
func (a *turnAllocation) relayDatagrams(
	ctx context.Context, credentials *signaling.TURN, httpClient *http.Client, onOpen func(), onDatagram func(netip.AddrPort, []byte),
) error {
	handshakeTimer := time.AfterFunc(turnHandshakeTimeout, a.cancel)
	defer handshakeTimer.Stop()
	stream, err := dialTURNServer(ctx, a.url, httpClient)
	if err != nil {
		return err
	}
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	defer a.cancel()
	goroutines.Go(func() {
		<-ctx.Done()
		// Without the deadline, the closure of TLS would wait for a server that no longer reads.
		_ = stream.SetDeadline(time.Now())
		_ = stream.Close()
	})
	messages := turn.NewSTUNConn(stream)
	session, err := turn.NewClient(&turn.ClientConfig{
		Conn: messages, TURNServerAddr: stream.RemoteAddr().String(), Username: credentials.Username, Password: credentials.Credential,
		RequestedAddressFamily: turn.RequestedAddressFamilyIPv4, AsyncCreatePermission: true,
		// TCP repeats a lost request.
		RTO: turnHandshakeTimeout, LoggerFactory: &logging.DefaultLoggerFactory{DefaultLogLevel: logging.LogLevelDisabled},
	})
	if err != nil {
		return err
	}
	goroutines.Go(func() {
		defer session.Close()
		defer a.cancel()
		for buffer := make([]byte, 2*maxDatagramBytes); ; {
			length, server, err := messages.ReadFrom(buffer)
			if err != nil {
				return
			}
			a.receivedMessageCount.Add(1)
			// A message that the library rejects is a lost one.
			_, _ = session.HandleInbound(buffer[:length], server)
		}
	})
	relay, err := session.Allocate()
	if err != nil {
		return err
	}
	defer relay.Close()
	handshakeTimer.Stop()
	goroutines.Go(func() {
		for buffer := make([]byte, 2*maxDatagramBytes); ; {
			length, peer, err := relay.ReadFrom(buffer)
			if err != nil {
				return
			}
			remote := peer.(*net.UDPAddr).AddrPort()
			onDatagram(netip.AddrPortFrom(remote.Addr().Unmap(), remote.Port()), buffer[:length])
		}
	})
	for onOpen(); ; {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case datagram := <-a.queue:
			if datagram.remote.IsValid() {
				_, _ = relay.WriteTo(datagram.content, net.UDPAddrFromAddrPort(datagram.remote))
			} else {
				_, _ = messages.WriteTo(datagram.content, stream.RemoteAddr())
			}
		}
	}
}
