package machine

import (
	"errors"
	"net/netip"
	"runtime"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/media/rtpheader"
	"github.com/galewood-learning/galemeet/internal/transport/srtp"
	"github.com/galewood-learning/galemeet/internal/transport/udp"
)

const (
	// A round sends messageCount messages of a class's typical shape. The fastest round counts, because other
	// processes start at the same time. For that, groups of groupRoundCount rounds lie groupInterval apart.
	roundCount, messageCount, segmentCount, segmentBytes = 48, 12, 5, 800
	groupRoundCount, groupInterval                       = 4, 8 * time.Millisecond
	// referenceRoundTime is the fastest round on the reference core of package budget.
	referenceRoundTime = 100 * time.Microsecond
)

// MeasureCostFactor encrypts and sends media to a socket of its own on address, and returns
// the CPU time as a multiple of the reference core's. It is budget.Options.CostFactor, and at least 1:
// an idle machine, whose sibling threads are idle too, is up to 30% faster than the same one under load.
func MeasureCostFactor(address netip.Addr, disableSegmentation bool) (_ float64, err error) {
	socket, err := udp.Listen(udp.Options{Address: netip.AddrPortFrom(address, 0), DisableSegmentation: disableSegmentation})
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, socket.Close()) }()
	context, messages := srtp.NewContext(srtp.MasterKey{}), make([]udp.Message, messageCount)
	for index := range messages {
		messages[index] = udp.Message{Payload: make([]byte, segmentCount*segmentBytes), Remote: socket.LocalAddress(), SegmentBytes: segmentBytes}
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	times := make([]time.Duration, roundCount)
	for round := range times {
		if round%groupRoundCount == 0 {
			time.Sleep(groupInterval)
		}
		startTime := clock.ReadThreadCPUTime()
		for _, message := range messages {
			for datagram := range slices.Chunk(message.Payload, segmentBytes) {
				context.SealRTP(datagram[:segmentBytes-srtp.TagBytes], rtpheader.DownlinkBytes, 0)
			}
		}
		socket.Send(messages)
		times[round] = clock.ReadThreadCPUTime() - startTime
		// A datagram that overflows the receive buffer would cost the next round less.
		if _, err := socket.Receive(); err != nil {
			return 0, err
		}
	}
	return max(float64(slices.Min(times))/float64(referenceRoundTime), 1), nil
}
