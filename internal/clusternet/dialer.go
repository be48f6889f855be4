package clusternet

import (
	"net"
	"net/netip"
)

// NewDialer returns a TCP dialer whose connections come from source.
func NewDialer(source netip.Addr) *net.Dialer {
	return &net.Dialer{LocalAddr: net.TCPAddrFromAddrPort(netip.AddrPortFrom(source, 0)), Control: deferPortSelection}
}
