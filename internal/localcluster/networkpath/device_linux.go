package networkpath

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// device is one end of a Veth.
type device struct {
	name string
	// sysfs is a mount without a mount point. The one at /sys lists the interfaces of the machine's own namespace.
	sysfs *os.File
}

// mountSysfs must run in the device's namespace.
func (d *device) mountSysfs() error {
	configuration, err := unix.Fsopen("sysfs", unix.FSOPEN_CLOEXEC)
	if err != nil {
		return fmt.Errorf("open sysfs: %w", err)
	}
	defer unix.Close(configuration)
	if err := unix.FsconfigCreate(configuration); err != nil {
		return fmt.Errorf("create sysfs: %w", err)
	}
	mount, err := unix.Fsmount(configuration, unix.FSMOUNT_CLOEXEC, 0)
	if err != nil {
		return fmt.Errorf("mount sysfs: %w", err)
	}
	d.sysfs = os.NewFile(uintptr(mount), "sysfs")
	return nil
}

func getDescriptorPath(file *os.File) string {
	return fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), file.Fd())
}

func (d *device) getAttributePath(attribute string) string {
	return getDescriptorPath(d.sysfs) + "/class/net/" + d.name + "/" + attribute
}

func (d *device) setAttribute(attribute string, value any) error {
	return os.WriteFile(d.getAttributePath(attribute), fmt.Append(nil, value), 0)
}

// countDrops returns the packets that the device could not pass to its peer.
func (d *device) countDrops() (int64, error) {
	content, err := os.ReadFile(d.getAttributePath("statistics/tx_dropped"))
	if err != nil {
		return 0, err
	}
	return strconv.ParseInt(strings.TrimSpace(string(content)), 10, 64)
}

// connectToPeer starts a device and routes peerPrefix, a part of 127.0.0.0/8, through it. It must run in the device's namespace.
func connectToPeer(name, address, peerAddress, peerPrefix string) error {
	if err := os.WriteFile("/proc/sys/net/ipv4/conf/"+name+"/route_localnet", []byte("1"), 0); err != nil {
		return err
	}
	// Without ARP, a device sends to its own hardware address, which both ends have. No packet waits for a resolution.
	_, err := runBatch("ip", "link set "+name+" addrgenmode none arp off", "address add "+address+"/30 dev "+name,
		"link set "+name+" up", "route add "+peerPrefix+" via "+peerAddress)
	return err
}

// setOffload runs an ethtool command such as ETHTOOL_SGRO. It must run in the device's namespace.
func (d *device) setOffload(command, value uint32) error {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(socket)
	// This is a struct ifreq that points to a struct ethtool_value.
	request := struct {
		name [unix.IFNAMSIZ]byte
		data *[2]uint32
		_    [16]byte
	}{data: &[2]uint32{command, value}}
	copy(request.name[:], d.name)
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(socket), unix.SIOCETHTOOL, uintptr(unsafe.Pointer(&request))); errno != 0 {
		return fmt.Errorf("run ethtool command %#x on %s: %w", command, d.name, errno)
	}
	return nil
}

// listReceiveThreads returns the IDs of the device's kernel threads for threaded NAPI.
func (d *device) listReceiveThreads() (threadIDs []int, err error) {
	processes, err := procfs.AllProcs()
	for _, process := range processes {
		// An error means that the process has exited.
		if name, _ := process.Comm(); strings.HasPrefix(name, "napi/"+d.name+"-") {
			threadIDs = append(threadIDs, process.PID)
		}
	}
	return threadIDs, err
}
