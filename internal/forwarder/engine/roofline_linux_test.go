package engine

import (
	"context"
	"net/netip"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/galewood-learning/galemeet/internal/media/rtpheader"
	"github.com/galewood-learning/galemeet/internal/transport/srtp"
	"github.com/galewood-learning/galemeet/internal/transport/udp"
)

// rooflineMessage is one segmented message: segmentCount equal datagrams, and an audio datagram if hasAudio.
type rooflineMessage struct {
	segmentCount, segmentBytes int
	hasAudio                   bool
}

// BenchmarkRoofline measures what no forwarder on UDP sockets can avoid: copying, encrypting and
// sending each viewer's picture, ideally grouped, to loopback sockets that other cores read.
// It has no packet log, pacing, feedback or publisher. Its unit is the CPU time of the sending thread.
func BenchmarkRoofline(b *testing.B) {
	for name, pictures := range map[string][][]rooflineMessage{
		// Three pictures have five audio packets.
		"lecture": {{{3, 778, true}, {3, 1020, true}}, {{3, 778, true}, {3, 1020, true}}, {{3, 778, false}, {3, 1020, true}}},
		"class":   {{{7, 778, true}, {3, 1020, true}}, {{7, 778, true}, {3, 1020, true}}, {{7, 778, false}, {3, 1020, true}}},
	} {
		b.Run(name, func(b *testing.B) { measureRoofline(b, pictures) })
	}
}

func measureRoofline(b *testing.B, pictures [][]rooflineMessage) {
	const viewerCount, audioBytes = 1000, 128
	receivers := startReceivers(b)
	sender, err := udp.Listen(udp.Options{Address: netip.MustParseAddrPort("127.0.0.1:0"), BufferBytes: 4 << 20})
	require.NoError(b, err)
	defer sender.Close()
	contexts := make([]*srtp.Context, viewerCount)
	for index := range contexts {
		contexts[index] = srtp.NewContext(srtp.MasterKey{})
	}
	payload, buffer, batch := make([]byte, udp.MaxDatagramBytes), make([]byte, 0, 2*batchBytes), []udp.Message(nil)
	appendDatagram := func(context *srtp.Context, size int) {
		start := len(buffer)
		buffer = append(buffer, payload[:size]...)
		context.SealRTP(buffer[start:len(buffer)-srtp.TagBytes], rtpheader.DownlinkBytes, 0)
	}

	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	startTime, pictureCount := readThreadCPUTime(b), 0
	for ; b.Loop(); pictureCount++ {
		viewer := pictureCount % viewerCount
		for _, message := range pictures[pictureCount%len(pictures)] {
			start := len(buffer)
			for range message.segmentCount {
				appendDatagram(contexts[viewer], message.segmentBytes)
			}
			if message.hasAudio {
				appendDatagram(contexts[viewer], audioBytes)
			}
			batch = append(batch, udp.Message{Payload: buffer[start:], Remote: receivers[viewer%len(receivers)], SegmentBytes: message.segmentBytes})
		}
		if len(buffer) > batchBytes {
			sender.Send(batch)
			buffer, batch = buffer[:0], batch[:0]
		}
	}
	pictureTime := float64(readThreadCPUTime(b)-startTime) / float64(pictureCount)
	b.ReportMetric(float64(time.Second)/pictureTime/30, "viewers/core")
}

// startReceivers opens sockets that are polled every millisecond, as the load generator's are.
func startReceivers(b *testing.B) (addresses []netip.AddrPort) {
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	var sockets []udp.Socket
	for range 6 {
		socket, err := udp.Listen(udp.Options{Address: netip.MustParseAddrPort("127.0.0.1:0"), BufferBytes: 4 << 20})
		require.NoError(b, err)
		sockets, addresses = append(sockets, socket), append(addresses, socket.LocalAddress())
		group.Go(func() {
			for ctx.Err() == nil {
				if messages, _ := socket.Receive(); len(messages) < udp.BatchSize {
					time.Sleep(time.Millisecond)
				}
			}
		})
	}
	b.Cleanup(func() {
		cancel()
		group.Wait()
		for _, socket := range sockets {
			require.Zero(b, socket.GetStatistics().ReceiveDropCount, "a dropped datagram costs the sender less")
			require.NoError(b, socket.Close())
		}
	})
	return addresses
}

func readThreadCPUTime(b *testing.B) time.Duration {
	var used unix.Timespec
	require.NoError(b, unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &used))
	return time.Duration(used.Nano())
}
