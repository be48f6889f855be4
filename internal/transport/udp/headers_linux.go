package udp

import (
	"encoding/binary"
	"net/netip"
	"unsafe"

	"golang.org/x/sys/unix"
)

// controlBytes holds an IPv6 packet information message, a timestamp and two integers.
const controlBytes = 128

// messageHeader is the kernel's struct mmsghdr.
type messageHeader struct {
	unix.Msghdr
	length uint32
}

// headerBatch holds the arguments of one recvmmsg or sendmmsg call.
type headerBatch struct {
	headers [BatchSize]messageHeader
	vectors [BatchSize]unix.Iovec
	// controls follows pointer-aligned fields, which gives it the alignment of struct cmsghdr.
	controls  [BatchSize][controlBytes]byte
	addresses [BatchSize][unix.SizeofSockaddrInet6]byte
}

func (b *headerBatch) prepareHeader(index int, payload []byte, addressBytes, controlLength int) {
	b.vectors[index].Base = unsafe.SliceData(payload)
	b.vectors[index].SetLen(len(payload))
	header := &b.headers[index]
	if header.Iov == nil {
		header.Name, header.Iov, header.Control = &b.addresses[index][0], &b.vectors[index], &b.controls[index][0]
		header.SetIovlen(1)
	}
	header.Namelen = uint32(addressBytes)
	header.SetControllen(controlLength)
}

func (b *headerBatch) prepareReceive(index int, buffer []byte) {
	b.prepareHeader(index, buffer, unix.SizeofSockaddrInet6, controlBytes)
}

func (b *headerBatch) prepareSend(index int, message *Message, ipv6 bool) {
	controlLength := 0
	if isSegmented(message) {
		data := b.appendControl(index, &controlLength, unix.IPPROTO_UDP, unix.UDP_SEGMENT, 2)
		binary.NativeEndian.PutUint16(data, uint16(message.SegmentBytes))
	}
	if ipv6 && message.Local.IsValid() {
		data := b.appendControl(index, &controlLength, unix.IPPROTO_IPV6, unix.IPV6_PKTINFO, unix.SizeofInet6Pktinfo)
		*(*[16]byte)(data) = message.Local.As16()
	} else if message.Local.Is4() {
		data := b.appendControl(index, &controlLength, unix.IPPROTO_IP, unix.IP_PKTINFO, unix.SizeofInet4Pktinfo)
		*(*[4]byte)(data[4:]) = message.Local.As4()
	}
	b.prepareHeader(index, message.Payload, b.writeAddress(index, message.Remote, ipv6), controlLength)
}

// appendControl adds a control message at *length, advances *length and returns the message's zeroed data.
func (b *headerBatch) appendControl(index int, length *int, level, kind int32, dataBytes int) []byte {
	control := b.controls[index][*length:]
	header := (*unix.Cmsghdr)(unsafe.Pointer(&control[0]))
	header.Level, header.Type = level, kind
	header.SetLen(unix.CmsgLen(dataBytes))
	*length += unix.CmsgSpace(dataBytes)
	data := control[unix.CmsgLen(0):unix.CmsgLen(dataBytes)]
	clear(data)
	return data
}

// writeAddress encodes address as a struct sockaddr_in or sockaddr_in6 and returns its size.
func (b *headerBatch) writeAddress(index int, address netip.AddrPort, ipv6 bool) int {
	encoded := &b.addresses[index]
	binary.BigEndian.PutUint16(encoded[2:], address.Port())
	if ipv6 {
		binary.NativeEndian.PutUint16(encoded[:], unix.AF_INET6)
		*(*[16]byte)(encoded[8:]) = address.Addr().As16()
		return unix.SizeofSockaddrInet6
	}
	binary.NativeEndian.PutUint16(encoded[:], unix.AF_INET)
	*(*[4]byte)(encoded[4:]) = address.Addr().As4()
	return unix.SizeofSockaddrInet4
}

func (b *headerBatch) parseAddress(index int) netip.AddrPort {
	encoded := &b.addresses[index]
	port := binary.BigEndian.Uint16(encoded[2:])
	if binary.NativeEndian.Uint16(encoded[:]) == unix.AF_INET {
		return netip.AddrPortFrom(netip.AddrFrom4([4]byte(encoded[4:])), port)
	}
	return netip.AddrPortFrom(netip.AddrFrom16([16]byte(encoded[8:])).Unmap(), port)
}

// controlValues holds the control messages of a received datagram. An absent one leaves its field zero.
type controlValues struct {
	local netip.Addr
	// arrivalTime is in nanoseconds since the Unix epoch.
	arrivalTime int64
	// dropCount is the socket's cumulative count of overflows.
	dropCount uint32
	// segmentBytes is Message.SegmentBytes.
	segmentBytes int
}

func parseControl(control []byte) (values controlValues) {
	for len(control) >= unix.CmsgLen(0) {
		header := (*unix.Cmsghdr)(unsafe.Pointer(&control[0]))
		data := control[unix.CmsgLen(0):header.Len]
		switch {
		case header.Level == unix.SOL_SOCKET && header.Type == unix.SO_RXQ_OVFL:
			values.dropCount = binary.NativeEndian.Uint32(data)
		case header.Level == unix.SOL_SOCKET && header.Type == unix.SCM_TIMESTAMPNS:
			values.arrivalTime = (*unix.Timespec)(unsafe.Pointer(&data[0])).Nano()
		case header.Level == unix.IPPROTO_UDP && header.Type == unix.UDP_GRO:
			values.segmentBytes = int(binary.NativeEndian.Uint32(data))
		case header.Level == unix.IPPROTO_IP && header.Type == unix.IP_PKTINFO:
			values.local = netip.AddrFrom4([4]byte(data[8:]))
		case header.Level == unix.IPPROTO_IPV6 && header.Type == unix.IPV6_PKTINFO:
			values.local = netip.AddrFrom16([16]byte(data)).Unmap()
		}
		control = control[min(len(control), unix.CmsgSpace(len(data))):]
	}
	return values
}
