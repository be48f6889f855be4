//go:build unix

package provision

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"time"
)

// watchdogName is the argv[0] with which this program runs as a command's watchdog. argv[1] is the timeout.
const watchdogName = "galemeet-command-watchdog"

const heartbeatInterval = 100 * time.Millisecond

func init() {
	if len(os.Args) == 2 && os.Args[0] == watchdogName {
		if timeout, err := time.ParseDuration(os.Args[1]); err == nil {
			runWatchdog(timeout)
		}
		os.Exit(1)
	}
}

// runWatchdog kills the process group that it leads when its parent's exit closes the
// standard input, when no line follows within the duration that the last line states, or after timeout.
func runWatchdog(timeout time.Duration) {
	killGroup := func() { _ = syscall.Kill(-os.Getpid(), syscall.SIGKILL) }
	time.AfterFunc(timeout, killGroup)
	heartbeatTimer := time.AfterFunc(heartbeatTimeout, killGroup)
	for heartbeats := bufio.NewScanner(os.Stdin); heartbeats.Scan(); {
		remainingTime, _ := time.ParseDuration(heartbeats.Text())
		heartbeatTimer.Reset(remainingTime)
	}
	killGroup()
}

// sendHeartbeats writes the result of getRemainingTime to pipe every heartbeatInterval until the pipe closes.
func sendHeartbeats(pipe io.Writer, getRemainingTime func() time.Duration) {
	for range time.Tick(heartbeatInterval) {
		if _, err := fmt.Fprintln(pipe, getRemainingTime()); err != nil {
			return
		}
	}
}

// runSupervised runs command in the process group of a watchdog, so that neither it nor its children can
// change a zone after a cancellation, the timeout, or the end or a pause of this process.
// A parent-death signal would miss the children.
func runSupervised(command *exec.Cmd, timeout time.Duration, getRemainingTime func() time.Duration) error {
	watchdog, err := startWatchdog(timeout, getRemainingTime)
	if err != nil {
		return fmt.Errorf("start the command's watchdog: %w", err)
	}
	defer func() {
		// Processes that a finished command left in the background keep running.
		_ = watchdog.Process.Kill()
		_ = watchdog.Wait()
	}()
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pgid: watchdog.Process.Pid}
	command.Cancel = func() error { return syscall.Kill(-watchdog.Process.Pid, syscall.SIGKILL) }
	return command.Run()
}

func startWatchdog(timeout time.Duration, getRemainingTime func() time.Duration) (watchdog *exec.Cmd, err error) {
	// This path stays valid after an upgrade has replaced the file.
	path := "/proc/self/exe"
	if runtime.GOOS != "linux" {
		if path, err = os.Executable(); err != nil {
			return nil, err
		}
	}
	watchdog = &exec.Cmd{Path: path, Args: []string{watchdogName, timeout.String()}, SysProcAttr: &syscall.SysProcAttr{Setpgid: true}}
	// watchdog holds the pipe open until Wait or a failed Start.
	pipe, err := watchdog.StdinPipe()
	if err != nil {
		return nil, err
	}
	go sendHeartbeats(pipe, getRemainingTime)
	return watchdog, watchdog.Start()
}
