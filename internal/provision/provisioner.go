package provision

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"time"

	"github.com/galewood-learning/galemeet/internal/config"
)

const (
	// DefaultCommandTimeout applies to a zone with no command_timeout.
	DefaultCommandTimeout = 2 * time.Minute
	// outputWaitDelay bounds the wait for a background process that inherited the command's output.
	outputWaitDelay = time.Second
	// maxOutputBytes is how much of a failed command's last output its error quotes.
	maxOutputBytes = 1024
)

var interpreterPattern = regexp.MustCompile(`^#![ \t]*(/[^ \t\n]+)`)

// Provisioner starts and stops the machines and processes of overflow zones. Both
// methods must be idempotent and must return when ctx ends. StartZone may return
// before the zone's nodes have registered.
type Provisioner interface {
	StartZone(ctx context.Context, zoneName string) error
	StopZone(ctx context.Context, zoneName string) error
}

// CommandProvisioner runs each zone's start_command and stop_command, in the
// directory of the cluster file, with GALEMEET_ZONE set to the zone's name.
type CommandProvisioner struct {
	Cluster *config.Cluster
}

// CheckCommands returns an error if this process cannot run the program of a start_command or stop_command.
func (p CommandProvisioner) CheckCommands() error {
	for _, zone := range p.Cluster.Zones {
		if zone.Role != config.ZoneRoleOverflow {
			continue
		}
		for index, program := range []string{zone.Provisioner.StartCommand[0], zone.Provisioner.StopCommand[0]} {
			if filepath.Base(program) != program && !filepath.IsAbs(program) {
				// filepath.Join would remove the "./" that keeps LookPath from searching PATH.
				program = cmp.Or(p.Cluster.Directory, ".") + string(filepath.Separator) + program
			}
			if err := checkProgram(program); err != nil {
				return fmt.Errorf("%s of zone %q cannot run: %w", []string{"start_command", "stop_command"}[index], zone.Name, err)
			}
		}
	}
	return nil
}

// checkProgram returns an error if program, or the interpreter that its "#!" line names, is not executable.
func checkProgram(program string) error {
	path, err := exec.LookPath(program)
	if err != nil {
		return err
	}
	// A binary runs without read permission, so a read error is no reason to refuse it.
	content, _ := os.ReadFile(path)
	if match := interpreterPattern.FindSubmatch(content); match != nil {
		if _, err := exec.LookPath(string(match[1])); err != nil {
			return fmt.Errorf("%s needs the interpreter %q: %w", program, match[1], err)
		}
	}
	return nil
}

// StartZone implements Provisioner.
func (p CommandProvisioner) StartZone(ctx context.Context, zoneName string) error {
	return p.runCommand(ctx, zoneName, func(settings config.Provisioner) []string { return settings.StartCommand })
}

// StopZone implements Provisioner.
func (p CommandProvisioner) StopZone(ctx context.Context, zoneName string) error {
	return p.runCommand(ctx, zoneName, func(settings config.Provisioner) []string { return settings.StopCommand })
}

func (p CommandProvisioner) runCommand(ctx context.Context, zoneName string, selectCommand func(config.Provisioner) []string) error {
	// The commands never come from the stored topology, because gateways can write to the store.
	zone := p.Cluster.FindZone(zoneName)
	if current, err := config.Load(p.Cluster.Path); err == nil {
		zone = cmp.Or(current.FindZone(zoneName), zone)
	}
	if zone == nil || zone.Role != config.ZoneRoleOverflow {
		return fmt.Errorf("zone %q is not an overflow zone in this global controller's cluster file", zoneName)
	}
	arguments, timeout := selectCommand(zone.Provisioner), cmp.Or(zone.Provisioner.CommandTimeout, DefaultCommandTimeout)
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, fmt.Errorf("command_timeout of %v elapsed", timeout))
	defer cancel()
	var output tailBuffer
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Dir, command.Env = p.Cluster.Directory, append(os.Environ(), "GALEMEET_ZONE="+zoneName)
	command.Stdout, command.Stderr, command.WaitDelay = &output, &output, outputWaitDelay
	err := runSupervised(command, timeout, func() time.Duration { return getHeartbeatTimeout(ctx) })
	if command.ProcessState != nil && command.ProcessState.Success() {
		return nil
	}
	return fmt.Errorf("%s for zone %q: %w; last output: %q", arguments[0], zoneName, cmp.Or(context.Cause(ctx), err), bytes.TrimSpace(output.content))
}

// tailBuffer keeps the last maxOutputBytes that were written to it.
type tailBuffer struct {
	content []byte
}

func (b *tailBuffer) Write(content []byte) (int, error) {
	b.content = append(b.content, content...)
	b.content = b.content[max(0, len(b.content)-maxOutputBytes):]
	return len(content), nil
}
