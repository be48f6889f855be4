package forwarder

import (
	"fmt"
	"net"
	"net/netip"
	"runtime"

	"github.com/galewood-learning/galemeet/internal/clusternet"
	"github.com/galewood-learning/galemeet/internal/node"
	"github.com/galewood-learning/galemeet/internal/transport/icetcp"
	"github.com/galewood-learning/galemeet/internal/transport/udp"
)

// socketBufferBytes holds a burst of keyframes from every publisher of a loop.
const socketBufferBytes = 4 << 20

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
	return nil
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
	for index := range options.LoopCount {
		port := options.MediaPort
		if port != 0 {
			port += uint16(index)
		}
		socket, err := udp.Listen(udp.Options{
			Address:             netip.AddrPortFrom(options.MediaAddress, port),
			PacketInfo:          options.MediaAddress.IsUnspecified() && runtime.GOOS == "linux",
			Timestamps:          true,
			BufferBytes:         socketBufferBytes,
			DisableSegmentation: disableSegmentation,
		})
		if err != nil {
			return sockets, fmt.Errorf("open the media port of event loop %d: %w", index, err)
		}
		sockets = append(sockets, socket)
	}
	return sockets, nil
}
