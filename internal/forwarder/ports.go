package forwarder

import (
	"fmt"
	"math"
	"net"
	"net/netip"
	"runtime"
	"slices"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/clusternet"
	"github.com/galewood-learning/galemeet/internal/node"
	"github.com/galewood-learning/galemeet/internal/transport/icetcp"
	"github.com/galewood-learning/galemeet/internal/transport/udp"
)

// SocketBufferBytes holds what a loop's publishers send during a stall of its host. It is the limit in deploy/sysctl.conf.
const SocketBufferBytes = 16 << 20

// The default TCP ports. Chromium ignores a candidate with a private address and a port below firstUnprivilegedPort.
const (
	publicTCPPort, privateTCPPort = 443, 8443
	firstUnprivilegedPort         = 1024
)

// blockedPorts are the unprivileged "bad ports" of the Fetch Standard. Firefox sends no media to them.
var blockedPorts = []int{1719, 1720, 1723, 2049, 3659, 4045, 4190, 5060, 5061, 6000, 6566, 6665, 6666, 6667, 6668, 6669, 6679, 6697, 10080}

// sharedAddressSpace (RFC 6598) is private for Chromium.
var sharedAddressSpace = netip.MustParsePrefix("100.64.0.0/10")

// listMediaPorts returns the UDP port of each event loop. It has fewer than LoopCount if they exceed the last port.
func (o *Options) listMediaPorts() (mediaPorts []uint16) {
	if o.MediaPort == 0 {
		return make([]uint16, o.LoopCount)
	}
	for port := int(o.MediaPort); len(mediaPorts) < o.LoopCount && port <= math.MaxUint16; port++ {
		if !slices.Contains(blockedPorts, port) {
			mediaPorts = append(mediaPorts, uint16(port))
		}
	}
	return mediaPorts
}

// selectTCPPort applies UsesDefaultTCPPort, and refuses a TCPPort that Chromium can use at none of PublicAddresses.
func (o *Options) selectTCPPort() error {
	hasPublicAddress := slices.ContainsFunc(o.PublicAddresses, func(address netip.Addr) bool {
		return !address.IsPrivate() && !sharedAddressSpace.Contains(address)
	})
	switch {
	case o.UsesDefaultTCPPort && hasPublicAddress:
		o.TCPPort = publicTCPPort
	case o.UsesDefaultTCPPort:
		o.TCPPort = privateTCPPort
	case !hasPublicAddress && o.TCPPort != 0 && o.TCPPort < firstUnprivilegedPort:
		return fmt.Errorf("TCP port is %d; expected at least %d, because Chromium ignores lower ports at the private addresses %v",
			o.TCPPort, firstUnprivilegedPort, o.PublicAddresses)
	}
	return nil
}

// ports holds the sockets of a forwarder.
type ports struct {
	// media has one socket per event loop.
	media   []udp.Socket
	control net.Listener
	relay   *clusternet.DatagramSocket
	// bridge closes its own listener when its Run ends.
	bridge *icetcp.Bridge
}

// open binds every port. The caller calls close, also after an error.
func (p *ports) open(environment *node.Environment, options Options) (err error) {
	if p.media, err = openMediaSockets(options, environment.Config.Forwarder.DisableSegmentation); err != nil {
		return err
	}
	if p.control, err = environment.Network.Listen(environment.Network.FormatAddress(options.ControlPort)); err != nil {
		return fmt.Errorf("open the control port: %w", err)
	}
	if p.relay, err = environment.Network.ListenDatagrams(options.RelayPort); err != nil {
		return fmt.Errorf("open the relay port: %w", err)
	}
	var loopAddresses []netip.AddrPort
	for _, socket := range p.media {
		address := socket.LocalAddress()
		if address.Addr().IsUnspecified() {
			address = netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), address.Port())
		}
		loopAddresses = append(loopAddresses, address)
	}
	if p.bridge, err = icetcp.Listen(netip.AddrPortFrom(options.MediaAddress, options.TCPPort), loopAddresses); err != nil {
		return fmt.Errorf("open the TCP media port: %w", err)
	}
	for index, socket := range p.media {
		p.media[index] = p.bridge.WrapSocket(socket)
	}
	return nil
}

func (p *ports) describeEndpoint(forwarderName string, publicAddresses []netip.Addr) *clusterpb.MediaEndpoint {
	endpoint := &clusterpb.MediaEndpoint{ForwarderName: forwarderName, TcpPort: uint32(p.bridge.GetAddress().Port())}
	for _, address := range publicAddresses {
		endpoint.Addresses = append(endpoint.Addresses, address.String())
	}
	for _, socket := range p.media {
		endpoint.UdpPorts = append(endpoint.UdpPorts, uint32(socket.LocalAddress().Port()))
	}
	return endpoint
}

func (p *ports) close() {
	for _, socket := range p.media {
		_ = socket.Close()
	}
	if p.control != nil {
		_ = p.control.Close()
	}
	if p.relay != nil {
		_ = p.relay.Close()
	}
}

// openMediaSockets returns the sockets that it opened, also after an error.
func openMediaSockets(options Options, disableSegmentation bool) (sockets []udp.Socket, err error) {
	for index, port := range options.listMediaPorts() {
		socket, err := udp.Listen(udp.Options{
			Address:             netip.AddrPortFrom(options.MediaAddress, port),
			PacketInfo:          options.MediaAddress.IsUnspecified() && runtime.GOOS == "linux",
			Timestamps:          true,
			BufferBytes:         SocketBufferBytes,
			DisableSegmentation: disableSegmentation,
		})
		if err != nil {
			return sockets, fmt.Errorf("open the media port of event loop %d: %w", index, err)
		}
		sockets = append(sockets, socket)
	}
	return sockets, nil
}
