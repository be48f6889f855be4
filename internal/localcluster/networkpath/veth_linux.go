package networkpath

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/galewood-learning/galemeet/internal/affinity"
)

const (
	clientAddress       = "192.0.2.2"
	macvlanName         = "client"
	threadNamespacePath = "/proc/thread-self/ns/net"
	hardwareAddress     = "02:00:00:00:00:01"
	// Each queue has one receive thread, which needs more time to segment a message than the sender to build it.
	queuesPerCPU = 2
	// transmitQueueLength exceeds the packets that a media socket's send buffer can hold.
	transmitQueueLength = 1 << 14
	// A receive thread polls every pollInterval, and waits for a wake-up only after maxEmptyPollCount polls without a packet.
	// A wake-up costs the sender an inter-processor interrupt, which a network card would not.
	pollInterval      = 500 * time.Microsecond
	maxEmptyPollCount = 200
)

// Veth connects this process's network namespace to a new one for the servers, through a pair of virtual Ethernet devices.
// Neither namespace has a name, so the kernel removes everything when their last process has ended.
//
// A nil Veth stands for loopback: the servers share this process's namespace.
type Veth struct {
	serverNamespace *os.File
	server, client  device
}

// CreateVeth needs an earlier EnterClientNamespace. Only one Veth can be open at a time.
func CreateVeth(options VethOptions) (*Veth, error) {
	if !isInClientNamespace {
		return nil, errors.New("create the veth path: the process has not called EnterClientNamespace")
	}
	// The names of kernel threads are global, and identify the device by its first 9 characters.
	v := &Veth{server: device{name: "server"}, client: device{name: fmt.Sprintf("c%08x", rand.Uint32())}}
	if err := v.createDevices(options); err != nil {
		return nil, fmt.Errorf("create the veth path: %w", errors.Join(err, v.Close()))
	}
	return v, nil
}

func (v *Veth) createDevices(options VethOptions) error {
	err := runOnTemporaryThread(func() (err error) {
		if err = unix.Unshare(unix.CLONE_NEWNET); err == nil {
			v.serverNamespace, err = os.Open(threadNamespacePath)
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("create the servers' network namespace: %w", err)
	}
	queueCount := queuesPerCPU * cmp.Or(len(slices.Concat(options.SenderCPUs...)), (runtime.NumCPU()+3)/4)
	err = v.RunInServerNamespace(func() error {
		settings := fmt.Sprintf("address %s txqueuelen %d numtxqueues %d numrxqueues %[3]d", hardwareAddress, transmitQueueLength, queueCount)
		if _, err := runBatch("ip", fmt.Sprintf("link add %s %s type veth peer name %s %[2]s", v.client.name, settings, v.server.name)); err != nil {
			return err
		}
		if err := v.configureSender(queueCount, options.SenderCPUs); err != nil {
			return err
		}
		return v.configureReceiver(queueCount, options.ReceiverCPUs)
	})
	if err != nil {
		return err
	}
	return v.attachClients()
}

// attachClients gives this process a macvlan device on top of the receiving device, which stays in the servers' namespace.
// In the namespace of a socket with UDP_GRO, that device would hold single datagrams for up to a kernel tick, to merge them.
func (v *Veth) attachClients() error {
	namespace, err := os.Open(threadNamespacePath)
	if err != nil {
		return err
	}
	defer namespace.Close()
	err = v.RunInServerNamespace(func() error {
		_, err := runBatch("ip", fmt.Sprintf("link add link %s name %s netns %s type macvlan mode passthru", v.client.name, macvlanName, getDescriptorPath(namespace)))
		return err
	})
	if err != nil {
		return err
	}
	return connectToPeer(macvlanName, clientAddress, ServerAddress, serverPrefix)
}

func (v *Veth) configureSender(queueCount int, cpuSets [][]int) error {
	if _, err := runBatch("ip", listLoopbackCommands(serverPrefix)...); err != nil {
		return err
	}
	// A killed server's TCP sockets keep the namespace until their FIN is acknowledged or times out. If the clients'
	// namespace has ended first, that takes 100 s by default, and 3 s with this value.
	if err := os.WriteFile("/proc/sys/net/ipv4/tcp_orphan_retries", []byte("3"), 0); err != nil {
		return err
	}
	// With a queueing discipline, a full receive ring stops its transmit queue instead of dropping packets (Linux 6.16).
	commands := []string{"qdisc add dev " + v.server.name + " root handle 1: mq"}
	for index := range queueCount {
		commands = append(commands, fmt.Sprintf("qdisc add dev %s parent 1:%x pfifo_fast", v.server.name, index+1))
	}
	_, err := runBatch("tc", commands...)
	// The driver uses its peer's receive rings only without TCP segmentation offload. That of UDP stays on.
	if err := errors.Join(err, v.server.setOffload(unix.ETHTOOL_STSO, 0), v.server.mountSysfs(), connectToPeer(v.server.name, ServerAddress, clientAddress, clientPrefix)); err != nil {
		return err
	}
	// All CPUs of a set select among its queues by the flow's hash, so a thread that changes its CPU reorders nothing.
	queueIndex := 0
	for _, cpus := range cpuSets {
		for range queuesPerCPU * len(cpus) {
			err = errors.Join(err, v.server.setAttribute(fmt.Sprintf("queues/tx-%d/xps_cpus", queueIndex), formatCPUMask(cpus)))
			queueIndex++
		}
	}
	return err
}

// formatCPUMask returns cpus as the kernel's comma-separated words of 32 bits.
func formatCPUMask(cpus []int) string {
	words := make([]uint32, slices.Max(cpus)/32+1)
	for _, cpu := range cpus {
		words[cpu/32] |= 1 << (cpu % 32)
	}
	var parts []string
	for _, word := range slices.Backward(words) {
		parts = append(parts, fmt.Sprintf("%08x", word))
	}
	return strings.Join(parts, ",")
}

func (v *Veth) configureReceiver(queueCount int, cpus []int) error {
	_, err := runBatch("ip", "link set "+v.client.name+" addrgenmode none", "link set "+v.client.name+" up")
	// GRO gives each queue a receive ring.
	if err := errors.Join(err, v.client.setOffload(unix.ETHTOOL_SGRO, 1), v.client.mountSysfs()); err != nil {
		return err
	}
	err = errors.Join(v.client.setAttribute("gro_flush_timeout", pollInterval.Nanoseconds()),
		v.client.setAttribute("napi_defer_hard_irqs", maxEmptyPollCount), v.client.setAttribute("threaded", 1))
	if err != nil || len(cpus) == 0 {
		return err
	}
	threadIDs, err := v.client.listReceiveThreads()
	if err == nil && len(threadIDs) != queueCount {
		err = fmt.Errorf("/proc lists %d of the kernel's %d receive threads; pinning them needs the machine's PID namespace", len(threadIDs), queueCount)
	}
	for index, threadID := range threadIDs {
		// Like a softirq, the thread preempts the generator. Its backlog counts against the sender's socket buffer.
		// The kernel does not balance real-time threads by load, so several could share the CPU of one generator loop.
		err = errors.Join(err, affinity.PinThread(threadID, []int{cpus[index%len(cpus)]}), unix.SchedSetAttr(threadID, &unix.SchedAttr{Policy: unix.SCHED_FIFO, Priority: 1}, 0))
	}
	return err
}

// RunInServerNamespace calls action on a thread that ends afterwards. The sockets
// and processes that action creates on that thread belong to the servers' namespace.
func (v *Veth) RunInServerNamespace(action func() error) error {
	return runOnTemporaryThread(func() error {
		if v != nil {
			if err := unix.Setns(int(v.serverNamespace.Fd()), unix.CLONE_NEWNET); err != nil {
				return fmt.Errorf("enter the servers' network namespace: %w", err)
			}
		}
		return action()
	})
}

// CheckDelivery returns an error if the path has dropped a packet in either direction.
func (v *Veth) CheckDelivery() error {
	if v == nil {
		return nil
	}
	var rootDiscipline [1]struct{ Drops int64 }
	queueError := v.RunInServerNamespace(func() error {
		output, err := runBatch("tc", "qdisc show dev "+v.server.name+" root")
		if err != nil {
			return err
		}
		return json.Unmarshal(output, &rootDiscipline)
	})
	downlinkCount, serverError := v.server.countDrops()
	uplinkCount, clientError := v.client.countDrops()
	if err := errors.Join(queueError, serverError, clientError); err != nil {
		return fmt.Errorf("read the drop counters of the veth path: %w", err)
	}
	if downlinkCount += rootDiscipline[0].Drops; downlinkCount+uplinkCount > 0 {
		return fmt.Errorf("the veth path dropped %d packets to clients and %d to servers", downlinkCount, uplinkCount)
	}
	return nil
}

// Close removes the devices.
func (v *Veth) Close() error {
	if v == nil || v.serverNamespace == nil {
		return nil
	}
	err := v.RunInServerNamespace(func() error {
		_, err := runBatch("ip", "link delete "+v.client.name)
		return err
	})
	for _, file := range []*os.File{v.client.sysfs, v.server.sysfs, v.serverNamespace} {
		if file != nil {
			err = errors.Join(err, file.Close())
		}
	}
	return err
}
