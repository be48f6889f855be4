package udp

import (
	"errors"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// Loopback has no router that could report a smaller MTU, so this reads the mode back from the kernel.
func TestIgnoreCachedPathMTU(t *testing.T) {
	for _, family := range []struct {
		address                   netip.Addr
		level, name, expectedMode int
	}{
		{loopbackAddress.Addr(), unix.IPPROTO_IP, unix.IP_MTU_DISCOVER, unix.IP_PMTUDISC_PROBE},
		{netip.IPv6Loopback(), unix.IPPROTO_IPV6, unix.IPV6_MTU_DISCOVER, unix.IPV6_PMTUDISC_PROBE},
	} {
		socket, err := Listen(Options{Address: netip.AddrPortFrom(family.address, 0)})
		if family.address.Is6() && (errors.Is(err, unix.EAFNOSUPPORT) || errors.Is(err, unix.EADDRNOTAVAIL)) {
			continue
		}
		require.NoError(t, err)
		mode, err := unix.GetsockoptInt(socket.(*batchSocket).descriptor, family.level, family.name)
		require.NoError(t, errors.Join(err, socket.Close()))
		require.Equal(t, family.expectedMode, mode)
	}
}

func TestKeepSegmentationAfterErrorOfOneRoute(t *testing.T) {
	sender := openSocket(t, Listen, Options{Address: loopbackAddress}).(*batchSocket)
	receiver := openSocket(t, Listen, Options{Address: loopbackAddress})
	var headerCounts []int
	sendHeaders := sender.sendHeaders
	sender.sendHeaders = func(headers []messageHeader) (int, unix.Errno) {
		if headerCounts = append(headerCounts, len(headers)); len(headerCounts) == 1 {
			return 0, unix.EIO
		}
		return sendHeaders(headers)
	}
	for range 2 {
		require.Equal(t, 1, sender.Send([]Message{{Payload: []byte("abc"), Remote: receiver.LocalAddress(), SegmentBytes: 1}}))
	}
	receiveMessages(t, receiver, 6)
	require.Equal(t, []int{1, 3, 1}, headerCounts)
}
