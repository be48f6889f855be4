package client

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/media/rtpheader"
	"github.com/galewood-learning/galemeet/internal/media/vp9"
	"github.com/galewood-learning/galemeet/internal/transport/srtp"
)

// countingViewer is a connected session whose host discards everything. It skips the handshake.
type countingViewer struct {
	Host
	Observer
	engine         *Engine
	timer          time.Duration
	deliveredCount int
	forwarderKeys  *srtp.Context
	nextIndex      uint64
}

var benchmarkAddress = netip.MustParseAddrPort("192.0.2.1:5000")

const packetsPerPicture = 6

func (v *countingViewer) SendDatagram(netip.AddrPort, []byte)   {}
func (v *countingViewer) ScheduleTimer(deadline time.Duration)  { v.timer = deadline }
func (v *countingViewer) ObserveArrival(time.Duration, *Packet) {}
func (v *countingViewer) DeliverPacket(time.Duration, *Packet)  { v.deliveredCount++ }

func newCountingViewer(t testing.TB) *countingViewer {
	viewer := &countingViewer{timer: never, forwarderKeys: srtp.NewContext(srtp.MasterKey{})}
	engine, err := NewEngine(Config{GatewayURLs: []string{"https://gateway"}, Token: "token", SlotLayers: []uint32{2, 0, 0, 0, 0}}, viewer, viewer)
	require.NoError(t, err)
	engine.media.addTransport()
	transport := engine.media.transports[0]
	transport.remote, transport.state, transport.checker = benchmarkAddress, TransportConnected, newConnectivityChecker(0, 0)
	transport.outbound, transport.receiver = srtp.NewContext(srtp.MasterKey{}), newReceiver(srtp.MasterKey{}, 5, offeredExtensionIDs)
	viewer.engine = engine
	return viewer
}

// sealPicture writes the viewer's next picture of 1,000-byte packets to datagrams.
func (v *countingViewer) sealPicture(datagrams *[packetsPerPicture][]byte) {
	for index := range datagrams {
		header := rtpheader.Header{
			SSRC: signaling.FirstVideoSlotSSRC, SourceID: uint32(teacherCamera), Position: rtpheader.Position(v.nextIndex + 1),
			SequenceNumber: uint16(v.nextIndex), TransportSequence: uint16(v.nextIndex), Marker: index == packetsPerPicture-1,
		}
		descriptor := vp9.Descriptor{StartOfFrame: index == 0, EndOfFrame: header.Marker, InterPicturePredicted: v.nextIndex > 0}
		if datagrams[index] == nil {
			datagrams[index] = make([]byte, maxDatagramBytes)
		}
		datagram := descriptor.Append(datagrams[index][:rtpheader.DownlinkBytes])[:1000]
		header.PutDownlink(datagram, offeredExtensionIDs)
		datagrams[index] = v.forwarderKeys.SealRTP(datagram, rtpheader.DownlinkBytes, v.nextIndex)
		v.nextIndex++
	}
}

func (v *countingViewer) receivePicture(now time.Duration, datagrams *[packetsPerPicture][]byte) {
	for _, datagram := range datagrams {
		v.engine.HandleDatagram(now, benchmarkAddress, datagram)
	}
}

func TestReceiveWithoutAllocation(t *testing.T) {
	viewer := newCountingViewer(t)
	var datagrams [packetsPerPicture][]byte
	require.Zero(t, testing.AllocsPerRun(20, func() {
		viewer.sealPicture(&datagrams)
		viewer.receivePicture(time.Second, &datagrams)
	}))
	require.Equal(t, 21*packetsPerPicture, viewer.deliveredCount)
}

// BenchmarkReceive reports the engine's time per packet, with feedback and timers. Many viewers exceed the CPU's caches.
func BenchmarkReceive(b *testing.B) {
	for _, viewerCount := range []int{1, 1250, 20_000} {
		b.Run(fmt.Sprintf("viewers=%d", viewerCount), func(b *testing.B) {
			viewers := make([]*countingViewer, viewerCount)
			for index := range viewers {
				viewers[index] = newCountingViewer(b)
			}
			rand.Shuffle(viewerCount, func(i, j int) { viewers[i], viewers[j] = viewers[j], viewers[i] })
			var datagrams [packetsPerPicture][]byte
			var engineTime time.Duration
			pictureCount := 0
			for ; b.Loop(); pictureCount++ {
				viewer, now := viewers[pictureCount%viewerCount], time.Duration(pictureCount/viewerCount)*time.Second/30
				viewer.sealPicture(&datagrams)
				startTime := time.Now()
				viewer.receivePicture(now, &datagrams)
				if now >= viewer.timer {
					viewer.engine.HandleTimer(now)
				}
				engineTime += time.Since(startTime)
			}
			require.Equal(b, int(viewers[0].nextIndex), viewers[0].deliveredCount)
			b.ReportMetric(float64(engineTime.Nanoseconds())/float64(pictureCount*packetsPerPicture), "ns/packet")
		})
	}
}
