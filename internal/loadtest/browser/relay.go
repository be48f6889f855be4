package browser

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"sync"
	"sync/atomic"
	"time"

	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/loadtest/generator"
	"github.com/galewood-learning/galemeet/internal/transport/udp"
)

// maxQueuedDatagramCount exceeds what any emulated link holds of one browser's media.
const maxQueuedDatagramCount = 8192

var (
	tcpCandidatePattern = regexp.MustCompile(`(?im)^a=candidate:\S+ \d+ tcp .*\n`)
	udpCandidatePattern = regexp.MustCompile(`(?im)^(a=candidate:\S+ \d+ udp \d+) (\S+) (\d+)`)
)

// relay passes one browser's datagrams through its link, in order. Like a NAT, it gives each of the
// browser's sockets a socket with the source address. Its sockets and goroutines end with lifetime.
type relay struct {
	lifetime         context.Context
	link             *generator.ExternalLink
	source           netip.Addr
	nodeNames        map[netip.Addr]string
	uplink, downlink chan delayedDatagram

	uplinkDatagramCount atomic.Int64

	mutex sync.Mutex
	// substitutes has the address that the browser is told for each forwarder.
	substitutes map[netip.AddrPort]netip.AddrPort
	// forwarder names the sender of the latest datagram.
	forwarder string
}

type delayedDatagram struct {
	deliveryTime time.Time
	payload      []byte
	socket       *net.UDPConn
	destination  netip.AddrPort
}

func newRelay(lifetime context.Context, link *generator.ExternalLink, source netip.Addr, nodeNames map[netip.Addr]string) *relay {
	r := &relay{
		lifetime: lifetime, link: link, source: source, nodeNames: nodeNames, substitutes: map[netip.AddrPort]netip.AddrPort{},
		uplink: make(chan delayedDatagram, maxQueuedDatagramCount), downlink: make(chan delayedDatagram, maxQueuedDatagramCount),
	}
	go r.deliverDatagrams(r.uplink)
	go r.deliverDatagrams(r.downlink)
	return r
}

func (r *relay) getForwarder() string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.forwarder
}

// replaceCandidates makes an SDP answer name the relay in place of the forwarder. It removes the TCP
// candidates, which would bypass the link.
func (r *relay) replaceCandidates(answer []byte) (_ []byte, err error) {
	answer = udpCandidatePattern.ReplaceAllFunc(tcpCandidatePattern.ReplaceAll(answer, nil), func(candidate []byte) []byte {
		fields := udpCandidatePattern.FindStringSubmatch(string(candidate))
		substitute, openError := r.ensureSubstitute(net.JoinHostPort(fields[2], fields[3]))
		err = errors.Join(err, openError)
		return fmt.Appendf(nil, "%s %s %d", fields[1], substitute.Addr(), substitute.Port())
	})
	return answer, err
}

func (r *relay) ensureSubstitute(address string) (netip.AddrPort, error) {
	forwarder, err := netip.ParseAddrPort(address)
	if err != nil || r.nodeNames[forwarder.Addr()] == "" {
		return netip.AddrPort{}, fmt.Errorf("the candidate %s is no server of the cluster", address)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.substitutes[forwarder].IsValid() {
		inner, err := r.openSocket(netip.AddrFrom4([4]byte{127, 0, 0, 1}))
		if err != nil {
			return netip.AddrPort{}, err
		}
		r.substitutes[forwarder] = netip.MustParseAddrPort(inner.LocalAddr().String())
		go r.relayUplink(inner, forwarder)
	}
	return r.substitutes[forwarder], nil
}

func (r *relay) openSocket(address netip.Addr) (*net.UDPConn, error) {
	socket, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(netip.AddrPortFrom(address, 0)))
	if err == nil {
		context.AfterFunc(r.lifetime, func() { _ = socket.Close() })
	}
	return socket, err
}

func (r *relay) relayUplink(inner *net.UDPConn, forwarder netip.AddrPort) {
	outerSockets := map[netip.AddrPort]*net.UDPConn{}
	readDatagrams(inner, func(payload []byte, page netip.AddrPort) {
		if outerSockets[page] == nil {
			outer, err := r.openSocket(r.source)
			if err != nil {
				return
			}
			outerSockets[page] = outer
			go readDatagrams(outer, func(payload []byte, _ netip.AddrPort) {
				r.mutex.Lock()
				r.forwarder = r.nodeNames[forwarder.Addr()]
				r.mutex.Unlock()
				r.passLink(r.downlink, delayedDatagram{payload: payload, socket: inner, destination: page})
			})
		}
		r.uplinkDatagramCount.Add(1)
		r.passLink(r.uplink, delayedDatagram{payload: payload, socket: outerSockets[page], destination: forwarder})
	})
}

// readDatagrams passes each datagram to handle until socket is closed.
func readDatagrams(socket *net.UDPConn, handle func(payload []byte, sender netip.AddrPort)) {
	for buffer := make([]byte, udp.MaxDatagramBytes); ; {
		byteCount, sender, err := socket.ReadFromUDPAddrPort(buffer)
		if err != nil {
			return
		}
		handle(bytes.Clone(buffer[:byteCount]), sender)
	}
}

func (r *relay) passLink(queue chan delayedDatagram, datagram delayedDatagram) {
	delay, copyCount := r.link.PassDatagram(queue == r.uplink, len(datagram.payload))
	datagram.deliveryTime = time.Now().Add(delay)
	for range copyCount {
		select {
		case queue <- datagram:
		case <-r.lifetime.Done():
		}
	}
}

func (r *relay) deliverDatagrams(queue <-chan delayedDatagram) {
	for {
		select {
		case <-r.lifetime.Done():
			return
		case datagram := <-queue:
			clock.Sleep(r.lifetime, time.Until(datagram.deliveryTime))
			// An unreachable forwarder is a property of the system under test.
			_, _ = datagram.socket.WriteToUDPAddrPort(datagram.payload, datagram.destination)
		}
	}
}
