package networkpath

import (
	"encoding/binary"
	"net"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/galewood-learning/galemeet/internal/affinity"
	"github.com/galewood-learning/galemeet/internal/transport/udp"
)

const segmentCount, segmentBytes = 2, 100

var (
	namespaceError error
	viewerAddress  = netip.MustParseAddr("127.200.3.4")
)

func TestMain(m *testing.M) {
	namespaceError = EnterClientNamespace(KindVeth)
	os.Exit(m.Run())
}

type fixture struct {
	*Veth
	serverSocket, clientSocket udp.Socket
	options                    VethOptions
}

func TestVeth(t *testing.T) {
	if os.Geteuid() != 0 {
		require.ErrorContains(t, namespaceError, "needs root")
		_, err := CreateVeth(VethOptions{})
		require.ErrorContains(t, err, "has not called EnterClientNamespace")
		return
	}
	require.NoError(t, namespaceError)
	// Each subtest creates the path again, as a capacity search does.
	for name, test := range map[string]func(*testing.T, *fixture){
		"BurstBeyondTheReceiveRingArrivesWholeAndInOrder": testBurst,
		"SingleDatagramsAreNotHeldForMerging":             testSingleDatagrams,
		"ReceiveThreadsArePinned":                         testPinning,
		"DroppedPacketIsReported":                         testDrop,
	} {
		t.Run(name, func(t *testing.T) { test(t, newFixture(t)) })
	}
	interfaces, err := net.Interfaces()
	require.NoError(t, err)
	require.Len(t, interfaces, 1, "only the loopback interface remains")
}

func newFixture(t *testing.T) *fixture {
	// On one CPU, the receive thread cannot keep up with a burst.
	cpus := affinity.ListCPUs()[:1]
	f := &fixture{options: VethOptions{SenderCPUs: [][]int{cpus}, ReceiverCPUs: cpus}}
	var err error
	f.Veth, err = CreateVeth(f.options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, f.Close()) })
	require.NoError(t, f.RunInServerNamespace(func() (err error) {
		f.serverSocket, err = udp.Listen(udp.Options{Address: netip.MustParseAddrPort("127.63.0.1:0"), BufferBytes: 4 << 20})
		return err
	}))
	f.clientSocket, err = udp.Listen(udp.Options{Address: netip.MustParseAddrPort("0.0.0.0:0"), PacketInfo: true, ReceivesSegmented: true, BufferBytes: 4 << 20})
	require.NoError(t, err)
	t.Cleanup(func() {
		require.NoError(t, f.serverSocket.Close())
		require.NoError(t, f.clientSocket.Close())
	})
	return f
}

// sendMessages numbers the datagrams from 0, and returns how many messages the socket's buffer accepted.
func (f *fixture) sendMessages(t *testing.T, messageCount int) (acceptedCount int) {
	messages := make([]udp.Message, messageCount)
	for index := range messages {
		payload := make([]byte, segmentCount*segmentBytes)
		for segment := range segmentCount {
			binary.BigEndian.PutUint32(payload[segment*segmentBytes:], uint32(index*segmentCount+segment))
		}
		messages[index] = udp.Message{Payload: payload, SegmentBytes: segmentBytes, Remote: netip.AddrPortFrom(viewerAddress, f.clientSocket.LocalAddress().Port())}
	}
	require.NoError(t, f.RunInServerNamespace(func() error {
		err := affinity.PinThread(0, f.options.SenderCPUs[0])
		acceptedCount = f.serverSocket.Send(messages)
		return err
	}))
	return acceptedCount
}

func receiveMessages(t *testing.T, socket udp.Socket) (messages []udp.Message) {
	require.Eventually(t, func() bool {
		messages, _ = socket.Receive()
		return len(messages) > 0
	}, 10*time.Second, time.Millisecond)
	return messages
}

func testBurst(t *testing.T, f *fixture) {
	// The driver's ring holds 256 packets.
	messageCount := f.sendMessages(t, 1000)
	require.Positive(t, messageCount)
	for expectedNumber := 0; expectedNumber < messageCount*segmentCount; {
		for _, message := range receiveMessages(t, f.clientSocket) {
			require.Equal(t, viewerAddress, message.Local)
			require.Len(t, message.Payload, segmentCount*segmentBytes)
			for datagram := range message.ListDatagrams() {
				require.Len(t, datagram, segmentBytes)
				require.EqualValues(t, expectedNumber, binary.BigEndian.Uint32(datagram))
				expectedNumber++
			}
		}
	}
	packetCount, err := os.ReadFile(f.server.getAttributePath("statistics/tx_packets"))
	require.NoError(t, err)
	require.Equal(t, strconv.Itoa(messageCount)+"\n", string(packetCount), "each message crosses the device unsegmented")

	f.clientSocket.Send([]udp.Message{{Payload: []byte{1}, Local: viewerAddress, Remote: f.serverSocket.LocalAddress()}})
	require.Equal(t, viewerAddress, receiveMessages(t, f.serverSocket)[0].Remote.Addr())
	require.NoError(t, f.CheckDelivery())
}

func testSingleDatagrams(t *testing.T, f *fixture) {
	datagram := udp.Message{Payload: make([]byte, segmentBytes), Remote: netip.AddrPortFrom(viewerAddress, f.clientSocket.LocalAddress().Port())}
	require.Equal(t, 20, f.serverSocket.Send(slices.Repeat([]udp.Message{datagram}, 20)))
	for count := 0; count < 20; {
		for _, message := range receiveMessages(t, f.clientSocket) {
			require.Len(t, message.Payload, segmentBytes)
			count++
		}
	}
}

func testPinning(t *testing.T, f *fixture) {
	threadIDs, err := f.client.listReceiveThreads()
	require.NoError(t, err)
	require.Len(t, threadIDs, queuesPerCPU)
	for _, threadID := range threadIDs {
		var expected, actual unix.CPUSet
		expected.Set(f.options.ReceiverCPUs[0])
		require.NoError(t, unix.SchedGetaffinity(threadID, &actual))
		require.Equal(t, expected, actual)
	}
}

func testDrop(t *testing.T, f *fixture) {
	require.NoError(t, f.RunInServerNamespace(func() error {
		_, err := runBatch("tc", "qdisc replace dev server parent 1:1 pfifo limit 0", "qdisc replace dev server parent 1:2 pfifo limit 0")
		return err
	}))
	f.sendMessages(t, 3)
	require.ErrorContains(t, f.CheckDelivery(), "dropped 3 packets to clients and 0 to servers")
}

func TestFormatCPUMask(t *testing.T) {
	require.Equal(t, "00000002,00000000,80000001", formatCPUMask([]int{0, 31, 65}))
}
