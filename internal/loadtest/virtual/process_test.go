package virtual

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/transport/udp"
)

func TestPauseDelaysEventsInOrderAndKillDropsThem(t *testing.T) {
	parent := NewScheduler(0).NewProcess(1)
	child := parent.NewChild()
	var order []int
	for index := range 3 {
		child.ScheduleTask(time.Duration(index+1)*time.Second, func() { order = append(order, index) })
	}
	parent.SetPaused(true)
	parent.RunUntil(2500 * time.Millisecond)
	require.Empty(t, order)
	parent.SetPaused(false)
	parent.RunUntil(2500 * time.Millisecond)
	parent.Kill()
	parent.RunUntil(time.Minute)
	parent.Stop()
	require.Equal(t, []int{0, 1}, order)
}

func TestIdleProcessStopsItsClock(t *testing.T) {
	p, tickCount := NewScheduler(0).NewProcess(1), 0
	startTime := p.ReadClock()
	p.SetIdleTimeout(2500 * time.Millisecond)
	p.Repeat(time.Second, func() { tickCount++ })
	p.RunUntil(time.Hour)
	require.Equal(t, 2, tickCount)
	p.NoteInput()
	p.RunUntil(time.Hour + time.Second)
	require.Equal(t, 4, tickCount)
	require.Equal(t, 3500*time.Millisecond, p.ReadClock()-startTime)
}

func TestQuotaIsSharedByAllTasks(t *testing.T) {
	p := NewScheduler(0).NewProcess(1)
	p.SetQuota(0.5)
	for range 4 {
		p.StartTask(func() {
			for p.GetTime() < 10*time.Second {
				p.Sleep(p.ChargeWork(time.Millisecond))
			}
		})
	}
	p.RunUntil(10 * time.Second)
	p.Stop()
	require.InDelta(t, 5, p.ReadProcessCPUTime().Seconds(), 0.01)
}

func TestSocketWakesItsTaskAndDropsBeyondItsBuffer(t *testing.T) {
	p, network := NewScheduler(0).NewProcess(1), &Network{}
	options := udp.Options{Address: netip.MustParseAddrPort("10.0.0.1:0"), BufferBytes: 2 * bufferBytesPerDatagram}
	sender, receiver := network.Listen(p, options), network.Listen(p, options)
	var received []udp.Message
	p.StartTask(func() {
		receiver.Wait(time.Hour)
		received, _ = receiver.Receive()
	})
	p.Schedule(time.Second, func() {
		sender.Send([]udp.Message{{Payload: []byte("aabbc"), SegmentBytes: 2, Remote: receiver.LocalAddress()}})
	})
	p.RunUntil(time.Second)
	p.Stop()
	require.Len(t, received, 2)
	require.Equal(t, udp.Message{Payload: []byte("bb"), Remote: sender.LocalAddress(), Local: options.Address.Addr()}, received[1])
	require.EqualValues(t, 1, receiver.GetStatistics().ReceiveDropCount)
}
