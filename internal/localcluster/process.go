package localcluster

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/localcluster/networkpath"
	"github.com/galewood-learning/galemeet/internal/node"
	"github.com/galewood-learning/galemeet/internal/pki"
)

// Process is one node of a local cluster, across its restarts. Its exported fields are constant.
type Process struct {
	// ShardNumber is positive for a member of a shard, which has the role of a global controller.
	ShardNumber int

	Role    pki.Role
	Name    string
	Zone    string
	Address netip.Addr
	// PublicURL is set for gateways, DataDirectory for global controllers, and MetricsAddress on Linux.
	PublicURL      string
	DataDirectory  string
	MetricsAddress string
	LogPath        string
	// CPUs is the affinity, or nil.
	CPUs []int

	cluster    *Cluster
	zone       *Zone
	zoneIndex  int
	arguments  []string
	isDeferred bool
	// isSpare is set if the first cluster file omits the process or its zone.
	isSpare bool
	// globalController or zoneController is a controller's entry for the cluster file.
	globalController     config.GlobalController
	zoneController       config.ZoneController
	startsAtIdlePriority bool
	unpinnedCoreCount    int
	// sharedCoreCount, if positive, is the process's part of CPUs that others also use.
	sharedCoreCount int

	mutex  sync.Mutex
	binary string
	// spareArguments replace the name and the cluster file once a spare process is in use.
	spareArguments []string
	// child is nil while the process does not run.
	child          *child
	startCount     int
	isDisabled     bool
	unexpectedExit error
	// exitedCPUTime is the CPU time of earlier children.
	exitedCPUTime time.Duration
}

// child is one operating-system process. Process.mutex guards status, isPaused and isStopping.
type child struct {
	command    *exec.Cmd
	input      io.Writer
	exited     chan struct{}
	status     node.Status
	isPaused   bool
	isStopping bool
}

// StartPinned starts command on cpus, or with this process's affinity if cpus is empty. Pinning needs Linux.
// With a veth, the command runs in the servers' network namespace.
func StartPinned(command *exec.Cmd, cpus []int, veth *networkpath.Veth) error {
	return startCommand(command, cpus, veth, false)
}

func (p *Process) holdsLease() bool { return p.Role == pki.RoleForwarder || p.Role == pki.RoleGateway }

// SetBinary selects the executable of later starts.
func (p *Process) SetBinary(path string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.binary = path
}

// Start runs the process unless it is running. It does not wait for readiness.
func (p *Process) Start() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.child != nil {
		return nil
	}
	if p.isDisabled {
		return fmt.Errorf("start %s: the cluster has stopped", p.Name)
	}
	logFile, err := os.OpenFile(p.LogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer logFile.Close()
	command := p.newCommand()
	command.Stderr = logFile
	input, err := command.StdinPipe()
	if err != nil {
		return err
	}
	output, err := command.StdoutPipe()
	if err != nil {
		return err
	}
	if err := startCommand(command, p.CPUs, p.cluster.options.Veth, p.startsAtIdlePriority); err != nil {
		return fmt.Errorf("start %s: %w", p.Name, err)
	}
	p.startCount++
	p.child = &child{command: command, input: input, exited: make(chan struct{})}
	p.sendConditionsLocked()
	go p.followChild(p.child, output)
	return nil
}

func (p *Process) newCommand() *exec.Cmd {
	arguments := slices.Concat(p.arguments, []string{"--config", p.cluster.ConfigPath}, p.spareArguments)
	if p.Role == pki.RoleGlobalController && p.startCount == 0 && !p.isSpare {
		arguments = append(arguments, "--bootstrap")
	}
	if getExtraArguments := p.cluster.options.ExtraArguments; getExtraArguments != nil {
		arguments = append(arguments, getExtraArguments(p)...)
	}
	command := exec.Command(p.binary, arguments...)
	if p.CPUs == nil {
		command.Env = append(os.Environ(), fmt.Sprintf("GOMAXPROCS=%d", p.unpinnedCoreCount))
	} else if p.sharedCoreCount > 0 {
		command.Env = append(os.Environ(), fmt.Sprintf("GOMAXPROCS=%d", p.sharedCoreCount))
	}
	return command
}

// followChild records the child's status lines and then its exit.
func (p *Process) followChild(child *child, output io.Reader) {
	decoder := json.NewDecoder(output)
	for {
		var status node.Status
		if decoder.Decode(&status) != nil {
			break
		}
		if p.startsAtIdlePriority && status.Ready {
			restorePriority(child.command.Process.Pid)
		}
		p.mutex.Lock()
		child.status = status
		p.mutex.Unlock()
	}
	_, _ = io.Copy(io.Discard, output)
	_ = child.command.Wait()
	state := child.command.ProcessState
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.child = nil
	p.exitedCPUTime += state.UserTime() + state.SystemTime()
	if !child.isStopping {
		p.unexpectedExit = fmt.Errorf("%s ended with %v; end of %s:\n%s", p.Name, state, p.LogPath, p.ReadLogTail())
	}
	close(child.exited)
}

// ReadLogTail returns the last few kilobytes of the log.
func (p *Process) ReadLogTail() string {
	const tailBytes = 3000
	content, _ := os.ReadFile(p.LogPath)
	return string(content[max(len(content)-tailBytes, 0):])
}

// WaitUntilReady returns when the process reports readiness, exits or ctx ends.
func (p *Process) WaitUntilReady(ctx context.Context) error {
	for !p.GetStatus().Ready {
		if p.GetPID() == 0 {
			if err := p.getUnexpectedExit(); err != nil {
				return err
			}
			return fmt.Errorf("%s is not running", p.Name)
		}
		if !clock.Sleep(ctx, 10*time.Millisecond) {
			return fmt.Errorf("%s is not ready: %w; end of %s:\n%s", p.Name, context.Cause(ctx), p.LogPath, p.ReadLogTail())
		}
	}
	return nil
}

// withChild calls action under the mutex if the process is running.
func (p *Process) withChild(action func(*child)) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.child != nil {
		action(p.child)
	}
}

// GetStatus returns the last status of the running process, else the zero status.
func (p *Process) GetStatus() (status node.Status) {
	p.withChild(func(child *child) { status = child.status })
	return status
}

// GetPID returns the process ID, or zero if the process is not running.
func (p *Process) GetPID() (pid int) {
	p.withChild(func(child *child) { pid = child.command.Process.Pid })
	return pid
}

// IsPaused reports whether Pause is in effect.
func (p *Process) IsPaused() (isPaused bool) {
	p.withChild(func(child *child) { isPaused = child.isPaused })
	return isPaused
}

// Kill sends SIGKILL and waits for the exit.
func (p *Process) Kill() { <-p.stop(os.Kill) }

// Terminate sends SIGTERM and waits for the exit. After timeout it kills the process and returns false.
func (p *Process) Terminate(timeout time.Duration) (hasDrained bool) {
	return p.StopWithSignal(syscall.SIGTERM, timeout)
}

// StopWithSignal is Terminate with another signal.
func (p *Process) StopWithSignal(signal os.Signal, timeout time.Duration) (hasExited bool) {
	select {
	case <-p.stop(signal):
		return true
	case <-time.After(timeout):
		p.Kill()
		return false
	}
}

func (p *Process) stop(signal os.Signal) <-chan struct{} {
	exited := make(chan struct{})
	close(exited)
	p.withChild(func(child *child) {
		child.isStopping = true
		// An error means that the child has just exited.
		_ = child.command.Process.Signal(signal)
		exited = child.exited
	})
	return exited
}

// Pause sends SIGSTOP, and returns once the process can answer no request. The kernel stops its threads asynchronously.
func (p *Process) Pause() error {
	err := p.SendPause()
	for err == nil && p.IsPaused() && hasActiveThread(p.GetPID()) {
		time.Sleep(time.Millisecond)
	}
	return err
}

// SendPause is Pause without the wait, for faults that follow a schedule.
func (p *Process) SendPause() error { return p.setPaused(true) }

// Resume sends SIGCONT.
func (p *Process) Resume() error { return p.setPaused(false) }

func (p *Process) setPaused(isPaused bool) (err error) {
	p.withChild(func(child *child) {
		child.isPaused = isPaused
		err = signalPause(child.command.Process, isPaused)
	})
	return err
}

func (p *Process) disableRestart() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isDisabled = true
}

func (p *Process) getUnexpectedExit() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.unexpectedExit
}
