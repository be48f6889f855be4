package link

import (
	"encoding/binary"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"runtime"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

const (
	comparisonDuration = 30 * time.Second
	fallTime           = 10 * time.Second
	recoveryTime       = 20 * time.Second
	oneWayDelay        = 20 * time.Millisecond
	probeBytes         = 1000
	receiverAddress    = "192.0.2.6:9000"
)

var (
	comparisonSeed = flag.Uint64("comparison-seed", 1, "seed of the probe times and losses in BenchmarkCompareWithKernel")
	minBucketBytes = flag.Int("comparison-bucket", 3000, "smallest token bucket in bytes; tbf loses throughput in stalls that it does not cover")
)

// comparisonCase is a link that carries UDP probes, and has reducedKbps from fallTime until recoveryTime.
type comparisonCase struct {
	config                 Config
	reducedKbps, probeKbps float64
	traffic                CrossTraffic
}

// probe has a zero delay if it was lost. tcpBytes is the TCP flows' progress at sendTime, at the IP level.
type probe struct {
	sendTime, delay time.Duration
	tcpBytes        int64
}

// BenchmarkCompareWithKernel prints the same traffic's figures on Link and on Linux's tbf with a bfifo or codel.
// It needs root and sch_codel, and takes 35 s per case. See journal/link-emulator-validation.md.
func BenchmarkCompareWithKernel(b *testing.B) {
	cubic := CrossTraffic{CubicFlowCount: 1}
	for name, c := range map[string]comparisonCase{
		"fall-fixed":           {Config{RateKbps: 4000, QueueBytes: 100_000}, 1000, 2000, CrossTraffic{}},
		"fall-shrinking":       {Config{RateKbps: 4000, QueueDuration: 200 * time.Millisecond}, 1000, 2000, CrossTraffic{}},
		"fall-shrinking-full":  {Config{RateKbps: 4000, QueueDuration: 200 * time.Millisecond}, 1000, 5000, CrossTraffic{}},
		"fall-bucket":          {Config{RateKbps: 4000, QueueBytes: 10_000, TokenBucketBytes: 60_000}, 1000, 2000, CrossTraffic{}},
		"cubic-shallow":        {Config{RateKbps: 8000, QueueBytes: 50_000}, 8000, 500, cubic},
		"cubic-deep":           {Config{RateKbps: 8000, QueueBytes: 600_000}, 8000, 500, cubic},
		"cubic-deep-lossy":     {Config{RateKbps: 8000, QueueBytes: 600_000, LossRate: 0.005}, 8000, 500, cubic},
		"cubic-deep-rare-loss": {Config{RateKbps: 8000, QueueBytes: 600_000, LossRate: 0.0005}, 8000, 500, cubic},
		"cubic-three":          {Config{RateKbps: 8000, QueueBytes: 200_000}, 8000, 500, CrossTraffic{CubicFlowCount: 3}},
		"codel-fall":           {Config{RateKbps: 4000, QueueBytes: 100_000, HasCoDel: true}, 1000, 1200, CrossTraffic{}},
		"codel-cubic":          {Config{RateKbps: 4000, QueueBytes: 300_000, HasCoDel: true}, 4000, 500, cubic},
		"codel-cubic-three":    {Config{RateKbps: 4000, QueueBytes: 300_000, HasCoDel: true}, 4000, 500, CrossTraffic{CubicFlowCount: 3}},
		"reno":                 {Config{RateKbps: 8000, QueueBytes: 200_000}, 8000, 500, CrossTraffic{RenoFlowCount: 1}},
		"cubic-fall-fixed":     {Config{RateKbps: 8000, QueueBytes: 200_000}, 2000, 500, cubic},
		"cubic-fall-shrinking": {Config{RateKbps: 30_000, QueueDuration: 50 * time.Millisecond}, 800, 300, cubic},
	} {
		b.Run(name, func(b *testing.B) {
			c.config.Delay, c.config.TokenBucketBytes = oneWayDelay, max(c.config.TokenBucketBytes, *minBucketBytes)
			emulated, measured := c.runEmulator(), c.runKernel(b)
			start := time.Duration(0)
			for _, end := range []time.Duration{2 * time.Second, fallTime - time.Second, fallTime + 2*time.Second, recoveryTime, recoveryTime + 2*time.Second, comparisonDuration} {
				b.Logf("%v to %v: emulator %s; kernel %s", start, end, summarizeProbes(emulated, start, end), summarizeProbes(measured, start, end))
				start = end
			}
		})
	}
}

func summarizeProbes(probes []probe, start, end time.Duration) string {
	var selected []probe
	var delaySum, maxDelay time.Duration
	deliveredCount := 0
	for _, p := range probes {
		if p.sendTime >= start && p.sendTime < end {
			selected, delaySum, maxDelay = append(selected, p), delaySum+p.delay, max(maxDelay, p.delay)
			if p.delay > 0 {
				deliveredCount++
			}
		}
	}
	return fmt.Sprintf("mean %d ms, max %d ms, loss %.1f%%, TCP %d kbps", delaySum.Milliseconds()/int64(max(deliveredCount, 1)), maxDelay.Milliseconds(),
		100-100*float64(deliveredCount)/float64(len(selected)), 8*(selected[len(selected)-1].tcpBytes-selected[0].tcpBytes)/(end-start).Milliseconds())
}

// sendProbes calls sendProbe for each probe and setConfig for each rate change, in time order.
func (c comparisonCase) sendProbes(setConfig func(time.Duration, Config), sendProbe func(index int, p *probe)) (probes []probe) {
	random := rand.New(rand.NewPCG(*comparisonSeed, 0))
	changeTimes := []time.Duration{fallTime, recoveryTime, comparisonDuration}
	for at := time.Duration(0); at < comparisonDuration; at += time.Duration(2 * random.Float64() * probeBytes * nanosecondsPerByteAtOneKbps / c.probeKbps) {
		if at >= changeTimes[0] {
			setConfig(changeTimes[0], c.getConfig(at))
			changeTimes = changeTimes[1:]
		}
		probes = append(probes, probe{sendTime: at})
		sendProbe(len(probes)-1, &probes[len(probes)-1])
	}
	return probes
}

func (c comparisonCase) getConfig(at time.Duration) Config {
	config := c.config
	if at >= fallTime && at < recoveryTime {
		config.RateKbps = c.reducedKbps
	}
	return config
}

func (c comparisonCase) runEmulator() []probe {
	l := New(c.config, *comparisonSeed)
	l.AnnounceRateChanges([]RateChange{NewRateChange(fallTime, c.getConfig(fallTime)), NewRateChange(recoveryTime, c.config)})
	l.SetCrossTraffic(0, c.traffic)
	return c.sendProbes(l.SetConfig, func(_ int, p *probe) {
		if deliveryTime, outcome := l.Send(p.sendTime, probeBytes); outcome.IsDelivered() {
			p.delay = deliveryTime - p.sendTime
		}
		p.tcpBytes = l.GetCrossTrafficBytes()
	})
}

// runKernel puts the queue on a router, because a sender limits the bytes that it has in its own host's queue.
func (c comparisonCase) runKernel(b *testing.B) []probe {
	sender, router, receiver := createNamespace(b), createNamespace(b), createNamespace(b)
	connectTunnels(sender.openTunnel(b, "out", 1, 2), router.openTunnel(b, "in", 2, 1), oneWayDelay, c.config.LossRate)
	connectTunnels(router.openTunnel(b, "out", 5, 6), receiver.openTunnel(b, "out", 6, 5), 0, 0)
	sender.runShell(b, "ip route add default dev out")
	receiver.runShell(b, "ip route add default dev out")
	router.runShell(b, "echo 1 > /proc/sys/net/ipv4/ip_forward")
	setQueue := func(config Config) {
		router.runShell(b, fmt.Sprintf("tc qdisc replace dev out root handle 1: tbf rate %.0fkbit burst %d limit %.0f", config.RateKbps, config.TokenBucketBytes, config.getQueueLimitBytes(config.RateKbps)))
	}
	setQueue(c.config)
	if c.config.HasCoDel {
		router.runShell(b, fmt.Sprintf("tc qdisc add dev out parent 1:1 codel limit %d noecn", c.config.QueueBytes/probeBytes))
	}
	probeReceiver := openInNamespace(b, receiver, func() (net.PacketConn, error) { return net.ListenPacket("udp4", receiverAddress) })
	probeSender := openInNamespace(b, sender, func() (net.Conn, error) { return net.Dial("udp4", receiverAddress) })
	payloadBytes := startFlows(b, sender, receiver, c.traffic)
	start, delays := time.Now(), make(chan map[int]time.Duration)
	require.NoError(b, probeReceiver.SetReadDeadline(start.Add(comparisonDuration+2*time.Second)))
	go func() { delays <- receiveProbes(probeReceiver, start) }()
	probes := c.sendProbes(func(at time.Duration, config Config) {
		time.Sleep(at - time.Since(start))
		setQueue(config)
	}, func(index int, p *probe) {
		time.Sleep(p.sendTime - time.Since(start))
		payload := make([]byte, probeBytes-28)
		binary.BigEndian.PutUint64(payload, uint64(index))
		binary.BigEndian.PutUint64(payload[8:], uint64(time.Since(start)))
		_, err := probeSender.Write(payload)
		require.NoError(b, err)
		p.tcpBytes = payloadBytes.Load() * 1500 / 1448
	})
	for index, delay := range <-delays {
		probes[index].delay = delay
	}
	return probes
}

func receiveProbes(connection net.PacketConn, start time.Time) map[int]time.Duration {
	delays, payload := map[int]time.Duration{}, make([]byte, probeBytes)
	for {
		if _, _, err := connection.ReadFrom(payload); err != nil {
			return delays
		}
		delays[int(binary.BigEndian.Uint64(payload))] = time.Since(start) - time.Duration(binary.BigEndian.Uint64(payload[8:]))
	}
}

// startFlows returns the count of payload bytes that receiver has read.
func startFlows(b *testing.B, sender, receiver namespace, traffic CrossTraffic) *atomic.Int64 {
	var payloadBytes atomic.Int64
	listener := openInNamespace(b, receiver, func() (net.Listener, error) { return net.Listen("tcp4", receiverAddress) })
	for algorithm, flowCount := range map[string]int{"cubic": traffic.CubicFlowCount, "reno": traffic.RenoFlowCount} {
		for range flowCount {
			// A socket that starts with the host's default, such as BBR, would keep that algorithm's pacing.
			sender.runShell(b, "echo reno > /proc/sys/net/ipv4/tcp_congestion_control; ip route replace default dev out congctl "+algorithm)
			source := openInNamespace(b, sender, func() (net.Conn, error) { return net.Dial("tcp4", receiverAddress) })
			sink := openInNamespace(b, receiver, listener.Accept)
			go repeatTransfer(source.Write, new(atomic.Int64))
			go repeatTransfer(sink.Read, &payloadBytes)
		}
	}
	return &payloadBytes
}

func repeatTransfer(transferBytes func([]byte) (int, error), totalBytes *atomic.Int64) {
	buffer := make([]byte, 1<<16)
	for byteCount, err := transferBytes(buffer); err == nil; byteCount, err = transferBytes(buffer) {
		totalBytes.Add(int64(byteCount))
	}
}

// namespace runs functions on a thread that has its own network namespace.
type namespace chan func()

func createNamespace(b *testing.B) namespace {
	n := make(namespace)
	b.Cleanup(func() { close(n) })
	go func() {
		runtime.LockOSThread()
		for function := range n {
			function()
		}
	}()
	n.runFunction(b, func() error { return syscall.Unshare(syscall.CLONE_NEWNET) })
	return n
}

func (n namespace) runFunction(b *testing.B, function func() error) {
	result := make(chan error)
	n <- func() { result <- function() }
	require.NoError(b, <-result)
}

func (n namespace) runShell(b *testing.B, script string) {
	command := exec.CommandContext(b.Context(), "sh", "-ec", script)
	command.Stderr = os.Stderr
	n.runFunction(b, command.Run)
}

func openInNamespace[T io.Closer](b *testing.B, n namespace, openResource func() (T, error)) (resource T) {
	n.runFunction(b, func() (err error) {
		resource, err = openResource()
		return err
	})
	b.Cleanup(func() { _ = resource.Close() })
	return resource
}

// openTunnel creates a TUN device between two hosts of 192.0.2.0/24. It has no link-layer header, so tbf counts IP bytes.
func (n namespace) openTunnel(b *testing.B, name string, localHost, peerHost int) *os.File {
	request, err := unix.NewIfreq(name)
	require.NoError(b, err)
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	tunnel := openInNamespace(b, n, func() (*os.File, error) {
		descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
		if err == nil {
			err = unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request)
		}
		return os.NewFile(uintptr(descriptor), name), err
	})
	n.runShell(b, fmt.Sprintf("ip address add 192.0.2.%d peer 192.0.2.%d dev %s; ip link set dev %[3]s up", localHost, peerHost, name))
	return tunnel
}

// connectTunnels replaces netem. lossRate applies from first to second.
func connectTunnels(first, second *os.File, delay time.Duration, lossRate float64) {
	go relayPackets(first, second, delay, lossRate)
	go relayPackets(second, first, delay, 0)
}

func relayPackets(source, destination *os.File, delay time.Duration, lossRate float64) {
	type delayedPacket struct {
		data    []byte
		dueTime time.Time
	}
	packets, random := make(chan delayedPacket, 10_000), rand.New(rand.NewPCG(*comparisonSeed, 1))
	defer close(packets)
	go func() {
		for packet := range packets {
			time.Sleep(time.Until(packet.dueTime))
			_, _ = destination.Write(packet.data)
		}
	}()
	for {
		data := make([]byte, 1500)
		byteCount, err := source.Read(data)
		if err != nil {
			return
		}
		if random.Float64() >= lossRate {
			packets <- delayedPacket{data[:byteCount], time.Now().Add(delay)}
		}
	}
}
