package engine

import (
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/transport/udp"
)

// orderCheckingSocket expects each destination port's payloads to count up from zero.
type orderCheckingSocket struct {
	udp.Socket
	Host
	isUnleased     atomic.Bool
	counts         [40]atomic.Uint32
	reorderedCount atomic.Uint32
}

func (s *orderCheckingSocket) HoldsLease() bool { return !s.isUnleased.Load() }
func (s *orderCheckingSocket) Wake()            {}

func (s *orderCheckingSocket) Send(messages []udp.Message) int {
	for _, message := range messages {
		runtime.Gosched()
		if binary.BigEndian.Uint32(message.Payload) != s.counts[message.Remote.Port()].Add(1)-1 {
			s.reorderedCount.Add(1)
		}
	}
	return len(messages)
}

func newLateLoop() (socket *orderCheckingSocket, late, idle *Loop) {
	socket = &orderCheckingSocket{}
	loops := NewLoops(Config{Host: socket}, []udp.Socket{socket, nil})
	loops[0].offer.isEnabled.Store(true)
	return socket, loops[0], loops[1]
}

func TestOfferedBatchesKeepEachSessionsOrderAndPrecedeTheCloseOfAMeeting(t *testing.T) {
	socket, late, idle := newLateLoop()
	var isStopped atomic.Bool
	var takenCount atomic.Uint32
	var group sync.WaitGroup
	defer group.Wait()
	defer isStopped.Store(true)
	group.Go(func() {
		for ; !isStopped.Load(); runtime.Gosched() {
			if hasSent, _ := idle.sendOfferedBatch(); hasSent {
				takenCount.Add(1)
			}
		}
	})
	sessions, queuedCounts := make([]session, len(socket.counts)), make([]uint32, len(socket.counts))
	for takenCount.Load() < 500 {
		for count := range 40 {
			index := rand.IntN(len(sessions))
			sessions[index].loop = late
			sessions[index].joinBatch()
			late.queueDatagram(binary.BigEndian.AppendUint32(nil, queuedCounts[index]), netip.AddrPortFrom(netip.IPv6Loopback(), uint16(index)))
			if queuedCounts[index]++; count%4 == 0 {
				late.flushBatch()
				runtime.Gosched()
			}
		}
		late.CloseMeeting(0, func() {
			for index, queuedCount := range queuedCounts {
				require.Equal(t, queuedCount, socket.counts[index].Load())
			}
		})
		late.drainInbox()
	}
	require.Zero(t, socket.reorderedCount.Load())
	require.Equal(t, late.counters.SentDatagrams, late.counters.SentMessages)
}

func TestOfferedBatchIsDiscardedIfTheLeaseEndsBeforeItIsTaken(t *testing.T) {
	socket, late, idle := newLateLoop()
	late.queueDatagram(make([]byte, 4), netip.AddrPortFrom(netip.IPv6Loopback(), 0))
	late.flushBatch()
	socket.isUnleased.Store(true)
	idle.sendOfferedBatch()
	late.flushBatch()
	require.Zero(t, socket.counts[0].Load())
	require.Equal(t, uint64(1), late.counters.UnleasedMessages)
}
