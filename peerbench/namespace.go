package main

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
)

// serverAddress is from a documentation range (RFC 5737). It is on a veth interface because the
// peers gather no loopback candidates. Packets to it still take the loopback path.
const serverAddress = "192.0.2.1"

const namespaceSetup = `link set lo up
link add media type veth peer name unused
link set media addrgenmode none
link set unused addrgenmode none
address add ` + serverAddress + `/32 dev media
link set unused up
link set media up
`

// enterNetworkNamespace isolates this process and its children from every network. While any
// interface is up, it replaces the process with a copy in a new namespace and does not return.
func enterNetworkNamespace() error {
	interfaces, err := net.Interfaces()
	if err != nil {
		return fmt.Errorf("list network interfaces: %w", err)
	}
	if slices.ContainsFunc(interfaces, func(device net.Interface) bool { return device.Flags&net.FlagUp != 0 }) {
		return executeInNewNamespace()
	}
	command := exec.Command("ip", "-batch", "-")
	command.Stdin = strings.NewReader(namespaceSetup)
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("configure the network namespace with ip(8): %w: %s", err, output)
	}
	return nil
}

func executeInNewNamespace() error {
	unshare, err := exec.LookPath("unshare")
	if err != nil {
		return fmt.Errorf("peerbench needs Linux and unshare(1): %w", err)
	}
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	return syscall.Exec(unshare, append([]string{"unshare", "--net", "--map-root-user", executable}, os.Args[1:]...), os.Environ())
}
