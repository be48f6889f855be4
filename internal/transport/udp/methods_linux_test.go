package udp

import (
	"context"
	"encoding/binary"
	"net/netip"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

const methodViewerCount, methodBatchViewerCount = 1024, 16

// sendMethod sends one picture of eight datagrams to each of methodBatchViewerCount viewers, from firstViewer on.
type sendMethod struct {
	name      string
	sendBatch func(firstViewer int)
}

type methodFixture struct {
	b       *testing.B
	viewers []netip.AddrPort
	payload []byte
	batch   []Message
}

// BenchmarkSendMethods alternates between kernel interfaces every 1,024 pictures, so that other load affects
// them equally, and reports each one's thread CPU time per picture. AF_PACKET needs a network namespace of
// its own, with CAP_NET_RAW and with route_localnet and accept_local set on the loopback interface.
func BenchmarkSendMethods(b *testing.B) {
	f := &methodFixture{b: b, payload: make([]byte, 1<<17)}
	receivedCount := f.startReceivers()
	methods := []sendMethod{
		{"two-messages", f.useBatches(f.openSocket("127.0.0.1:0"), 4)},
		{"control", f.useBatches(f.openSocket("127.0.0.1:0"), 4)},
		{"one-message", f.useBatches(f.openSocket("127.0.0.1:0"), 8)},
		{"eight-messages", f.useBatches(f.openSocket("127.0.0.1:0"), 1)},
		{"wildcard", f.useBatches(f.openSocket("0.0.0.0:0"), 4)},
		{"connected", f.useConnectedSockets()},
		{"zerocopy", f.useZeroCopy()},
		{"io-uring", f.useRing()},
		{"af-packet", f.usePacketSocket()},
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	cpuTimes, deliveredCounts := make([]int64, len(methods)), make([]int64, len(methods))
	for b.Loop() {
		for index, method := range methods {
			var start, end unix.Timespec
			_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &start)
			for viewer := 0; viewer < methodViewerCount; viewer += methodBatchViewerCount {
				method.sendBatch(viewer)
			}
			_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &end)
			time.Sleep(4 * time.Millisecond)
			cpuTimes[index] += end.Nano() - start.Nano()
			deliveredCounts[index] += receivedCount.Swap(0)
		}
	}
	for index, method := range methods {
		b.ReportMetric(float64(cpuTimes[index])/float64(b.N*methodViewerCount), method.name+"-ns")
		b.ReportMetric(float64(deliveredCounts[index])/float64(b.N*methodViewerCount*8), method.name+"-delivered")
	}
}

func (f *methodFixture) openSocket(address string) *batchSocket {
	socket, err := Listen(Options{Address: netip.MustParseAddrPort(address), PacketInfo: true, BufferBytes: 4 << 20})
	require.NoError(f.b, err)
	f.b.Cleanup(func() { _ = socket.Close() })
	return socket.(*batchSocket)
}

func (f *methodFixture) startReceivers() *atomic.Int64 {
	var receivedCount atomic.Int64
	var sockets [12]*batchSocket
	for index := range sockets {
		sockets[index] = f.openSocket("0.0.0.0:0")
	}
	for index := range methodViewerCount {
		address := netip.AddrFrom4([4]byte{127, 128, byte(index >> 8), byte(index)})
		f.viewers = append(f.viewers, netip.AddrPortFrom(address, sockets[index%len(sockets)].LocalAddress().Port()))
	}
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	for first := 0; first < len(sockets); first += 4 {
		group.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
				for _, socket := range sockets[first : first+4] {
					for count := BatchSize; count == BatchSize; receivedCount.Add(int64(count)) {
						messages, _ := socket.Receive()
						count = len(messages)
					}
				}
			}
		})
	}
	f.b.Cleanup(func() { cancel(); group.Wait() })
	return &receivedCount
}

func (f *methodFixture) buildBatch(firstViewer, segmentCount int) []Message {
	const segmentBytes = 800
	f.batch = f.batch[:0]
	for _, viewer := range f.viewers[firstViewer:][:methodBatchViewerCount] {
		for range 8 / segmentCount {
			payload := f.payload[len(f.batch)*segmentCount*segmentBytes:][:segmentCount*segmentBytes]
			f.batch = append(f.batch, Message{Payload: payload, Remote: viewer, SegmentBytes: segmentBytes})
		}
	}
	return f.batch
}

func (f *methodFixture) prepareHeaders(socket *batchSocket, firstViewer int) []messageHeader {
	for index := range f.buildBatch(firstViewer, 4) {
		socket.outgoing.prepareSend(index, &f.batch[index], false)
	}
	return socket.outgoing.headers[:len(f.batch)]
}

func (f *methodFixture) sendHeaders(descriptor int, headers []messageHeader, flags uintptr) {
	count, _, errno := unix.RawSyscall6(unix.SYS_SENDMMSG, uintptr(descriptor), uintptr(unsafe.Pointer(&headers[0])), uintptr(len(headers)), flags, 0, 0)
	if int(count) != len(headers) {
		f.b.Fatalf("sendmmsg accepted %d of %d messages: %v", int(count), len(headers), errno)
	}
}

func (f *methodFixture) useBatches(socket *batchSocket, segmentCount int) func(int) {
	return func(firstViewer int) { socket.Send(f.buildBatch(firstViewer, segmentCount)) }
}

func (f *methodFixture) openDescriptor(family, kind int) int {
	descriptor, err := unix.Socket(family, kind, 0)
	if err != nil {
		f.b.Skipf("socket of family %d: %v", family, err)
	}
	f.b.Cleanup(func() { _ = unix.Close(descriptor) })
	return descriptor
}

func (f *methodFixture) useConnectedSockets() func(int) {
	scratch, descriptors := f.openSocket("127.0.0.1:0"), make([]int, methodViewerCount)
	for index, viewer := range f.viewers {
		descriptors[index] = f.openDescriptor(unix.AF_INET, unix.SOCK_DGRAM)
		require.NoError(f.b, unix.Connect(descriptors[index], &unix.SockaddrInet4{Port: int(viewer.Port()), Addr: viewer.Addr().As4()}))
	}
	return func(firstViewer int) {
		headers := f.prepareHeaders(scratch, firstViewer)
		for index := 0; index < len(headers); index += 2 {
			headers[index].Namelen, headers[index+1].Namelen = 0, 0
			f.sendHeaders(descriptors[firstViewer+index/2], headers[index:index+2], 0)
		}
	}
}

func (f *methodFixture) useZeroCopy() func(int) {
	socket, control := f.openSocket("127.0.0.1:0"), make([]byte, 256)
	require.NoError(f.b, unix.SetsockoptInt(socket.descriptor, unix.SOL_SOCKET, unix.SO_ZEROCOPY, 1))
	return func(firstViewer int) {
		f.sendHeaders(socket.descriptor, f.prepareHeaders(socket, firstViewer), unix.MSG_ZEROCOPY)
		_, _, _, _, _ = unix.Recvmsg(socket.descriptor, nil, control, unix.MSG_ERRQUEUE)
	}
}

func (f *methodFixture) useRing() func(int) {
	const entryCount, entryBytes, entriesOffset, sendmsgOpcode, noArrayFlag = 2 * methodBatchViewerCount, 64, 0x10000000, 9, 1 << 16
	// These index struct io_uring_params as 32-bit words.
	const flagsWord, submissionTailWord, completionHeadWord = 2, 11, 20
	socket, parameters := f.openSocket("127.0.0.1:0"), [30]uint32{flagsWord: noArrayFlag}
	descriptor, _, errno := unix.Syscall(unix.SYS_IO_URING_SETUP, entryCount, uintptr(unsafe.Pointer(&parameters)), 0)
	if errno != 0 {
		f.b.Skipf("io_uring_setup: %v", errno)
	}
	ring, err := unix.Mmap(int(descriptor), 0, 4096, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(f.b, err)
	entries, err := unix.Mmap(int(descriptor), entriesOffset, entryCount*entryBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(f.b, err)
	return func(firstViewer int) {
		headers := f.prepareHeaders(socket, firstViewer)
		for index := range headers {
			entry := entries[index*entryBytes:]
			entry[0] = sendmsgOpcode
			binary.NativeEndian.PutUint32(entry[4:], uint32(socket.descriptor))
			binary.NativeEndian.PutUint64(entry[16:], uint64(uintptr(unsafe.Pointer(&headers[index]))))
		}
		atomic.AddUint32((*uint32)(unsafe.Pointer(&ring[parameters[submissionTailWord]])), entryCount)
		_, _, _ = unix.RawSyscall6(unix.SYS_IO_URING_ENTER, descriptor, entryCount, entryCount, 1, 0, 0)
		atomic.AddUint32((*uint32)(unsafe.Pointer(&ring[parameters[completionHeadWord]])), entryCount)
	}
}

// usePacketSocket writes a struct virtio_net_hdr, which requests segmentation, and the Ethernet, IPv4 and UDP headers.
func (f *methodFixture) usePacketSocket() func(int) {
	descriptor := f.openDescriptor(unix.AF_PACKET, unix.SOCK_RAW)
	require.NoError(f.b, unix.SetsockoptInt(descriptor, unix.SOL_PACKET, unix.PACKET_VNET_HDR, 1))
	require.NoError(f.b, unix.SetsockoptInt(descriptor, unix.SOL_PACKET, unix.PACKET_QDISC_BYPASS, 1))
	require.NoError(f.b, unix.Bind(descriptor, &unix.SockaddrLinklayer{Ifindex: 1}))
	var prefixes [BatchSize][52]byte
	var vectors [BatchSize][2]unix.Iovec
	var headers [BatchSize]messageHeader
	return func(firstViewer int) {
		for index, message := range f.buildBatch(firstViewer, 4) {
			prefix := &prefixes[index]
			*prefix = [52]byte{0: 1, 1: 5, 2: 42, 6: 34, 8: 6, 22: 8, 24: 0x45, 30: 0x40, 32: 64, 33: 17, 36: 127, 39: 1, 44: 0x30}
			binary.NativeEndian.PutUint16(prefix[4:], uint16(message.SegmentBytes))
			binary.BigEndian.PutUint16(prefix[26:], uint16(28+len(message.Payload)))
			*(*[4]byte)(prefix[40:]) = message.Remote.Addr().As4()
			sum := 0
			for offset := 24; offset < 44; offset += 2 {
				sum += int(binary.BigEndian.Uint16(prefix[offset:]))
			}
			binary.BigEndian.PutUint16(prefix[34:], ^uint16(sum%0xffff))
			binary.BigEndian.PutUint16(prefix[46:], message.Remote.Port())
			binary.BigEndian.PutUint16(prefix[48:], uint16(8+len(message.Payload)))
			vectors[index][0].Base, vectors[index][1].Base, headers[index].Iov = &prefix[0], &message.Payload[0], &vectors[index][0]
			vectors[index][0].SetLen(len(prefix))
			vectors[index][1].SetLen(len(message.Payload))
			headers[index].SetIovlen(2)
		}
		f.sendHeaders(descriptor, headers[:len(f.batch)], 0)
	}
}
