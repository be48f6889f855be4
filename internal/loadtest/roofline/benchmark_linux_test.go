package roofline

import (
	"context"
	"fmt"
	"log"
	"net/netip"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"
	"unsafe"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/galewood-learning/galemeet/internal/affinity"
	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/localcluster/networkpath"
	"github.com/galewood-learning/galemeet/internal/media/rtpheader"
	"github.com/galewood-learning/galemeet/internal/transport/srtp"
	"github.com/galewood-learning/galemeet/internal/transport/udp"
)

const (
	socketBufferBytes = 4 << 20
	sendBatchBytes    = 96 << 10
	cacheLineBytes    = 64
	// meetingBufferBytes holds about three pictures of a class's cameras.
	meetingBufferBytes = 48 << 10
)

func TestMain(m *testing.M) {
	if os.Geteuid() == 0 {
		if err := networkpath.EnterClientNamespace(networkpath.KindVeth); err != nil {
			log.Fatal(err)
		}
	}
	os.Exit(m.Run())
}

// BenchmarkScenarioRoofline receives, decrypts, copies, encrypts and sends the traffic of each scenario in real time,
// on one thread, and reports that thread's CPU time. It has no packet log, pacing, estimation, repair or joins.
// It needs 4 CPUs, and root for veth. One iteration is a cycle of 2 s.
func BenchmarkScenarioRoofline(b *testing.B) {
	scales := map[string]float64{"school-hour": 0.8, "lecture-capacity": 3, "class-capacity": 3}
	for _, path := range []networkpath.Kind{networkpath.KindLoopback, networkpath.KindVeth} {
		for _, name := range []string{"school-hour", "lecture-capacity", "class-capacity"} {
			// With a fourth picture, the audio of a service would exceed the 120 ms of an Opus packet.
			for pictureCount := 1; pictureCount <= 3; pictureCount++ {
				for _, form := range []Form{{pictureCount, false, 1536}, {pictureCount, false, 6000}, {pictureCount, true, 200}, {pictureCount, true, 1500}} {
					b.Run(fmt.Sprintf("%s/%s/pictures=%d/cut=%t/cost=%d", path, name, pictureCount, form.CutsFrames, form.CostBytes), func(b *testing.B) {
						measureRoofline(b, path, loadWorkload(b, name, scales[name]), form)
					})
				}
			}
		}
	}
}

func measureRoofline(b *testing.B, path networkpath.Kind, workload *Workload, form Form) {
	cpus := affinity.ListCPUs()
	require.GreaterOrEqual(b, len(cpus), 4)
	var veth *networkpath.Veth
	if path == networkpath.KindVeth {
		var err error
		veth, err = networkpath.CreateVeth(networkpath.VethOptions{SenderCPUs: [][]int{cpus[:1]}, ReceiverCPUs: cpus[1:]})
		require.NoError(b, err)
		defer func() { require.NoError(b, veth.Close()) }()
	}
	server := newForwarder(b, veth, workload)
	clients := startClients(b, server.socket.LocalAddress(), cpus[1:], veth != nil)
	for _, member := range workload.Members {
		server.addresses = append(server.addresses, netip.AddrPortFrom(member.Address, clients.getSocket(member).LocalAddress().Port()))
	}
	ticks, tickDuration := workload.PlanTraffic(form), workload.Media.GetFrameInterval()/TicksPerPicture

	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	require.NoError(b, affinity.PinThread(0, cpus[:1]))
	defer func() { require.NoError(b, affinity.PinThread(0, cpus)) }()
	deadline, startCPUTime := time.Now(), clock.ReadThreadCPUTime()
	clients.startSending(ticks, deadline, tickDuration)
	for b.Loop() {
		for _, tick := range ticks {
			deadline = deadline.Add(tickDuration)
			server.systemCallCount++
			sleepThreadUntil(deadline)
			if err := server.receiveInput(); err != nil {
				b.Fatal(err)
			}
			server.sendOutput(tick.Output)
		}
	}
	cpuSeconds := (clock.ReadThreadCPUTime() - startCPUTime).Seconds()
	viewerSeconds := float64(len(workload.Members)*b.N*len(ticks)) * tickDuration.Seconds()
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(viewerSeconds/cpuSeconds, "viewers/core")
	for unit, total := range map[string]float64{
		"kcycles": cpuSeconds * readNominalMegahertz(b) * 1000, "syscalls": float64(server.systemCallCount), "messages": float64(server.messageCount),
		"sent": float64(server.datagramCount), "received": float64(server.receivedCount),
		"kbit": float64(server.sentBytes+IPOverheadBytes*server.datagramCount) * 8 / 1000,
		// Each cache line of a datagram moves between this core and another one. Virtual machines rarely expose the miss counters.
		"lines": float64(server.sentBytes+server.receivedBytes) / cacheLineBytes,
	} {
		b.ReportMetric(total/viewerSeconds, unit+"/viewer-s")
	}
	require.Eventually(b, func() bool { return clients.receivedCount.Load() == int64(server.datagramCount) }, 5*time.Second, time.Millisecond,
		"a dropped datagram costs the sender less")
}

// sleepThreadUntil bypasses the Go scheduler, which wakes a locked thread through a second one.
func sleepThreadUntil(deadline time.Time) {
	if remaining := unix.NsecToTimespec(int64(time.Until(deadline))); remaining.Nano() > 0 {
		_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&remaining)), 0, 0)
	}
}

func readNominalMegahertz(b *testing.B) float64 {
	proc, err := procfs.NewDefaultFS()
	require.NoError(b, err)
	cpus, err := proc.CPUInfo()
	require.NoError(b, err)
	return cpus[0].CPUMHz
}

type forwarder struct {
	socket    udp.Socket
	members   map[netip.Addr]*Member
	contexts  []struct{ send, receive srtp.Context }
	addresses []netip.AddrPort
	meetings  []meetingBuffer
	batch     []udp.Message
	data      []byte

	systemCallCount, messageCount, datagramCount, sentBytes, receivedCount, receivedBytes int
}

// meetingBuffer is a ring of the latest payloads.
type meetingBuffer struct {
	data   [meetingBufferBytes + udp.MaxDatagramBytes]byte
	offset int
}

func newForwarder(b *testing.B, veth *networkpath.Veth, workload *Workload) *forwarder {
	members := workload.Members
	f := &forwarder{
		members: map[netip.Addr]*Member{}, contexts: make([]struct{ send, receive srtp.Context }, len(members)),
		meetings: make([]meetingBuffer, members[len(members)-1].MeetingIndex+1), data: make([]byte, 0, sendBatchBytes),
	}
	for index, member := range members {
		f.members[member.Address] = member
		f.contexts[index].send.SetMasterKey(srtp.MasterKey{})
		f.contexts[index].receive.SetMasterKey(srtp.MasterKey{})
	}
	// This causes the page faults before the measurement.
	clear(f.meetings)
	require.NoError(b, veth.RunInServerNamespace(func() (err error) {
		address := "127.0.0.1:0"
		if veth != nil {
			address = networkpath.ServerAddress + ":0"
		}
		f.socket, err = udp.Listen(udp.Options{Address: netip.MustParseAddrPort(address), Timestamps: true, BufferBytes: socketBufferBytes})
		return err
	}))
	b.Cleanup(func() { require.NoError(b, f.socket.Close()) })
	return f
}

func (f *forwarder) receiveInput() error {
	for {
		f.systemCallCount++
		messages, err := f.socket.Receive()
		for _, message := range messages {
			f.receivedCount, f.receivedBytes = f.receivedCount+1, f.receivedBytes+len(message.Payload)
			member := f.members[message.Remote.Addr()]
			packet, err := f.contexts[member.Index].receive.OpenRTP(message.Payload, rtpheader.UplinkBytes, 0)
			if err != nil {
				return err
			}
			meeting := &f.meetings[member.MeetingIndex]
			meeting.offset = (meeting.offset + copy(meeting.data[meeting.offset:], packet)) % meetingBufferBytes
		}
		if len(messages) < udp.BatchSize {
			return err
		}
	}
}

func (f *forwarder) sendOutput(messages []Message) {
	for _, message := range messages {
		if len(f.batch) == udp.BatchSize || len(f.data)+message.Bytes > sendBatchBytes {
			f.flushBatch()
		}
		member, start := message.Member, len(f.data)
		f.data = f.data[:start+message.Bytes]
		for offset := 0; offset < message.Bytes; offset += message.SegmentBytes {
			packet := f.data[start+offset:][:min(message.SegmentBytes, message.Bytes-offset)-srtp.TagBytes]
			copy(packet, f.meetings[member.MeetingIndex].data[offset%meetingBufferBytes:])
			f.contexts[member.Index].send.SealRTP(packet, rtpheader.DownlinkBytes, 0)
			f.datagramCount++
		}
		f.batch = append(f.batch, udp.Message{Payload: f.data[start:], Remote: f.addresses[member.Index], SegmentBytes: message.SegmentBytes})
	}
	f.flushBatch()
}

func (f *forwarder) flushBatch() {
	if len(f.batch) > 0 {
		f.socket.Send(f.batch)
		f.systemCallCount, f.messageCount, f.sentBytes = f.systemCallCount+1, f.messageCount+len(f.batch), f.sentBytes+len(f.data)
		f.batch, f.data = f.batch[:0], f.data[:0]
	}
}

// clientPool has wildcard sockets that are polled every millisecond, as the load generator's are.
type clientPool struct {
	ctx           context.Context
	sockets       []udp.Socket
	server        netip.AddrPort
	startThread   func(run func())
	receivedCount atomic.Int64
}

func startClients(b *testing.B, server netip.AddrPort, cpus []int, receivesSegmented bool) *clientPool {
	const threadCount, socketsPerThread = 2, 8
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	pool := &clientPool{ctx: ctx, server: server, startThread: func(run func()) {
		group.Go(func() {
			runtime.LockOSThread()
			assert.NoError(b, affinity.PinThread(0, cpus))
			run()
		})
	}}
	b.Cleanup(func() {
		cancel()
		group.Wait()
		for _, socket := range pool.sockets {
			require.NoError(b, socket.Close())
		}
	})
	for range threadCount * socketsPerThread {
		socket, err := udp.Listen(udp.Options{
			Address: netip.MustParseAddrPort("0.0.0.0:0"), PacketInfo: true, Timestamps: true, BufferBytes: socketBufferBytes, ReceivesSegmented: receivesSegmented,
		})
		require.NoError(b, err)
		pool.sockets = append(pool.sockets, socket)
	}
	for sockets := range slices.Chunk(pool.sockets, socketsPerThread) {
		pool.startThread(func() { pool.receiveDatagrams(sockets) })
	}
	return pool
}

func (p *clientPool) getSocket(member *Member) udp.Socket {
	return p.sockets[member.Index%len(p.sockets)]
}

func (p *clientPool) receiveDatagrams(sockets []udp.Socket) {
	for ; p.ctx.Err() == nil; sleepThreadUntil(time.Now().Add(time.Millisecond)) {
		for _, socket := range sockets {
			for count := udp.BatchSize; count == udp.BatchSize; {
				messages, _ := socket.Receive()
				count = len(messages)
				for index := range messages {
					for range messages[index].ListDatagrams() {
						p.receivedCount.Add(1)
					}
				}
			}
		}
	}
}

func (p *clientPool) startSending(ticks []Tick, startTime time.Time, tickDuration time.Duration) {
	p.startThread(func() {
		context, buffer := srtp.NewContext(srtp.MasterKey{}), make([]byte, udp.MaxDatagramBytes)
		batch := make([]udp.Message, 1)
		for index := 0; p.ctx.Err() == nil; index++ {
			sleepThreadUntil(startTime.Add(time.Duration(index) * tickDuration))
			for _, message := range ticks[index%len(ticks)].Input {
				payload := context.SealRTP(buffer[:message.Bytes-srtp.TagBytes], rtpheader.UplinkBytes, 0)
				batch[0] = udp.Message{Payload: payload, Remote: p.server, Local: message.Member.Address}
				p.getSocket(message.Member).Send(batch)
			}
		}
	})
}
