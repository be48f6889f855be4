package main

import (
	"context"
	"fmt"
	"maps"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
	"github.com/galewood-learning/galemeet/internal/localcluster"
	"github.com/galewood-learning/galemeet/internal/localcluster/networkpath"
)

const (
	// signalingPort and mediaPort can be constant because the network namespace is private.
	signalingPort    = "7880"
	mediaPort        = 7882
	signalingAddress = networkpath.ServerAddress + ":" + signalingPort

	serverStartTimeout = 20 * time.Second
	startPollInterval  = 50 * time.Millisecond
)

// peer describes one SFU.
type peer struct {
	name string
	// settings lists the values that --setting accepts.
	settings []string
	// configureServer writes the configuration to directory, in which the server runs, and
	// returns its arguments. STUN, TURN, mDNS and external address discovery must be off.
	configureServer func(directory string, plan *scenario.Plan, settings []string) ([]string, error)
	newProtocol     func(*session) protocol
}

// protocol is the client side of a peer's signaling. Its methods run on the loop.
type protocol interface {
	getURL() (string, error)
	// handleOpen runs when the WebSocket is established.
	handleOpen(now time.Duration)
	handleMessage(now time.Duration, message []byte) error
	// isPublishing reports whether the viewer can subscribe to the camera of source.
	isPublishing(source *scenario.Session) bool
	// subscribeToTiles replaces the video subscriptions. A viewer receives all audio.
	subscribeToTiles(now time.Duration, previous, tiles []scenario.Tile)
}

func findPeer(name string, settings []string) (*peer, error) {
	peers := map[string]*peer{livekitPeer.name: &livekitPeer, galenePeer.name: &galenePeer}
	found := peers[name]
	if found == nil {
		return nil, fmt.Errorf("unknown peer %q; expected one of %v", name, slices.Sorted(maps.Keys(peers)))
	}
	for _, setting := range settings {
		if !slices.Contains(found.settings, setting) {
			return nil, fmt.Errorf("unknown --setting %q for %s; expected one of %v", setting, name, found.settings)
		}
	}
	return found, nil
}

// server is a running peer.
type server struct {
	command *exec.Cmd
	// exited is closed when the process has ended.
	exited chan struct{}
}

// startServer returns when the peer accepts signaling connections.
func startServer(ctx context.Context, o options, plan *scenario.Plan, cpus []int, veth *networkpath.Veth) (*server, error) {
	directory := filepath.Join(o.historyDirectory, "server")
	if err := os.MkdirAll(directory, 0o750); err != nil {
		return nil, err
	}
	arguments, err := o.peer.configureServer(directory, plan, o.settings)
	if err != nil {
		return nil, fmt.Errorf("configure %s: %w", o.peer.name, err)
	}
	logFile, err := os.Create(filepath.Join(directory, "output.log"))
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	command := exec.Command(o.binary, arguments...)
	// No variable is inherited, because LiveKit takes any setting from its environment.
	command.Dir, command.Env, command.Stdout, command.Stderr = directory, append([]string{}, o.environment...), logFile, logFile
	if err := localcluster.StartPinned(command, cpus, veth); err != nil {
		return nil, fmt.Errorf("start %s: %w", o.peer.name, err)
	}
	s := &server{command: command, exited: make(chan struct{})}
	go func() {
		_ = command.Wait() // The log has the cause of an early exit.
		close(s.exited)
	}()
	if err := s.waitUntilListening(ctx); err != nil {
		s.stopProcess()
		return nil, fmt.Errorf("start %s: %w; see %s", o.peer.name, err, logFile.Name())
	}
	return s, nil
}

func (s *server) waitUntilListening(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, serverStartTimeout)
	defer cancel()
	for {
		if connection, err := net.Dial("tcp", signalingAddress); err == nil {
			return connection.Close()
		}
		select {
		case <-s.exited:
			return fmt.Errorf("the server ended with %v", s.command.ProcessState)
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(startPollInterval):
		}
	}
}

func (s *server) stopProcess() {
	_ = s.command.Process.Kill() // An error means that the process has ended.
	<-s.exited
}
