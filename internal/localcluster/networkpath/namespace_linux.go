package networkpath

import (
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"syscall"
)

// The addresses of a local cluster's nodes and of a scenario's clients.
const serverPrefix, clientPrefix = "127.0.0.0/10", "127.128.0.0/9"

// isInClientNamespace keeps CreateVeth from configuring the machine's own network.
var isInClientNamespace bool

// EnterClientNamespace isolates this process and its children from every network. While any interface is up, it replaces
// the process with a copy in a new network namespace and does not return, so it must precede every side effect.
// In that namespace, only 127.0.0.1 and the clients' addresses are local, and with KindLoopback also ServerAddress.
func EnterClientNamespace(kind Kind) error {
	if kind == KindVeth && os.Geteuid() != 0 {
		return errors.New("the network path veth needs root, to configure the kernel's receive threads")
	}
	interfaces, err := net.Interfaces()
	if err != nil {
		return fmt.Errorf("list network interfaces: %w", err)
	}
	if slices.ContainsFunc(interfaces, func(device net.Interface) bool { return device.Flags&net.FlagUp != 0 }) {
		return executeInNewNamespace()
	}
	commands := listLoopbackCommands(clientPrefix)
	if kind != KindVeth {
		// Other SFUs gather no candidates on the loopback interface. Packets to this address still pass through it.
		commands = append(commands, "link add media type veth peer name unused", "link set media addrgenmode none", "link set unused addrgenmode none",
			"address add "+ServerAddress+"/32 dev media", "link set unused up", "link set media up")
	}
	_, err = runBatch("ip", commands...)
	isInClientNamespace = err == nil
	return err
}

func executeInNewNamespace() error {
	unshare, err := exec.LookPath("unshare")
	if err != nil {
		return fmt.Errorf("create a network namespace: %w", err)
	}
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	arguments := []string{"unshare", "--net"}
	if os.Geteuid() != 0 {
		arguments = append(arguments, "--map-root-user")
	}
	return syscall.Exec(unshare, slices.Concat(arguments, []string{executable}, os.Args[1:]), os.Environ())
}

// listLoopbackCommands returns the commands of ip(8) that leave only 127.0.0.1 and localPrefix on the loopback interface.
func listLoopbackCommands(localPrefix string) []string {
	return []string{"link set lo up", "address del 127.0.0.1/8 dev lo", "address add 127.0.0.1/32 dev lo", "route add local " + localPrefix + " dev lo"}
}

// runBatch runs commands of the iproute2 program in the calling thread's network namespace, and returns their output as JSON.
func runBatch(program string, commands ...string) ([]byte, error) {
	command := exec.Command(program, "-json", "-statistics", "-batch", "-")
	command.Stdin = strings.NewReader(strings.Join(commands, "\n") + "\n")
	output, err := command.CombinedOutput()
	if err != nil {
		return nil, fmt.Errorf("run %s(8) of iproute2 with %q: %w: %s", program, commands, err, output)
	}
	return output, nil
}

// runOnTemporaryThread calls action on a thread that ends afterwards, so action may change the thread's state.
func runOnTemporaryThread(action func() error) error {
	result := make(chan error)
	go func() {
		runtime.LockOSThread()
		result <- action()
	}()
	return <-result
}
