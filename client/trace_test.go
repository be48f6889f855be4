package client

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"maps"
	"math"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
)

var updateTraces = flag.Bool("update-traces", false, "rewrite the output lines of the traces")

// The browser client runs the same files in web/test/traces.test.js. Their README has the format.
func TestTraces(t *testing.T) {
	paths, err := filepath.Glob("../api/signaling/testdata/traces/*.txt")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			expected, err := os.ReadFile(path)
			require.NoError(t, err)
			runner := &traceRunner{harness: &harness{t: t}}
			defer runner.closeSession()
			for line := range strings.Lines(string(expected)) {
				if !strings.HasPrefix(line, ">") {
					runner.transcript.WriteString(line)
					runner.runLine(strings.TrimSpace(line))
				}
			}
			if *updateTraces {
				require.NoError(t, os.WriteFile(path, []byte(runner.transcript.String()), 0o600))
				return
			}
			require.Equal(t, string(expected), runner.transcript.String())
		})
	}
}

// maxRandomSource makes each random choice the largest.
type maxRandomSource struct{}

func (maxRandomSource) Uint64() uint64 { return math.MaxUint64 }

// traceRunner is a host that holds back the messages of an opening connection, as WebSocket does.
type traceRunner struct {
	*harness
	transcript    strings.Builder
	connectTime   time.Duration
	progress      HandshakeProgress
	heartbeatTime time.Duration
	mediaZone     string
	forwarder     *testForwarder
	offer         *signaling.Offer
	pendingIDs    map[uint64]bool
}

func (r *traceRunner) runLine(line string) {
	if line == "" || line[0] == '#' {
		return
	}
	switch command, argument, _ := strings.Cut(line, " "); command {
	case "media":
		r.mediaZone = argument
		return
	case "start":
		r.startSession(strings.Fields(argument))
	case "wait":
		durationMs, err := strconv.Atoi(argument)
		require.NoError(r.t, err)
		r.runClock(time.Duration(durationMs) * time.Millisecond)
	case "open":
		r.openNextConnection()
	case "close":
		r.engine.HandleConnectionClosed(r.now, r.connection, io.EOF)
	case "overload":
		r.waitForConnection()
		r.runClock(signaling.OverloadRefusalDelay)
		r.engine.HandleConnectionClosed(r.now, r.connection, errGatewayOverloaded)
	case "receive":
		r.receiveText(argument)
	case "fragment":
		r.receive(fragmentMarker)
	case "heartbeats":
		r.heartbeatTime = r.now + signaling.HeartbeatInterval
	case "request":
		message := new(signaling.ClientMessage)
		require.NoError(r.t, json.Unmarshal([]byte(argument), message))
		r.pendingIDs[r.engine.membership.submitRosterRequest(r.now, message)] = true
	case "address-change":
		r.engine.HandleAddressChange(r.now)
	case "path-recovery":
		r.engine.membership.handlePathRecovery(r.now)
	case "media-stop":
		r.forwarder.sendPicture(1, 1, true)
		r.forwarder.isSilent = true
	default:
		r.t.Fatalf("unknown command %q", command)
	}
	r.engine.HandleTimer(r.now)
}

func (r *traceRunner) startSession(hosts []string) {
	config := Config{Token: "token", DisableMedia: r.mediaZone == "", SlotLayers: []uint32{2}, Random: maxRandomSource{}}
	for _, host := range hosts {
		config.GatewayURLs = append(config.GatewayURLs, "https://"+host)
	}
	r.closeSession()
	r.harness = &harness{t: r.t, timer: never, isGatewaySilent: true, tasks: make(chan func(time.Duration), 256), forwarders: map[netip.AddrPort]*testForwarder{}}
	r.pendingIDs = map[uint64]bool{}
	engine, err := NewEngine(config, r, r)
	require.NoError(r.t, err)
	r.engine = engine
	engine.Start(r.now)
}

func (r *traceRunner) closeSession() {
	if r.pendingIDs = nil; r.engine != nil {
		r.engine.Close(r.now)
	}
}

func (r *traceRunner) runClock(duration time.Duration) {
	for range duration / time.Millisecond {
		r.advanceTime(time.Millisecond)
		if r.now >= r.timer {
			// The first call has scheduled an immediate reconnection.
			r.engine.HandleTimer(r.now)
		}
		if r.now == r.heartbeatTime {
			r.heartbeatTime += signaling.HeartbeatInterval
			r.receive(&signaling.ServerMessage{})
		}
	}
}

func (r *traceRunner) waitForConnection() {
	for deadline := r.now + time.Minute; r.connection == 0 || r.progress.Elapsed != 0; r.runClock(time.Millisecond) {
		require.Less(r.t, r.now, deadline, "the client opens no connection")
	}
}

func (r *traceRunner) openNextConnection() {
	const roundTripTime = 10 * time.Millisecond
	r.waitForConnection()
	r.runClock(signaling.HandshakeCount * roundTripTime)
	elapsed := r.now - r.connectTime
	r.progress = HandshakeProgress{Elapsed: elapsed, RoundTripTime: elapsed / signaling.HandshakeCount}
	for _, message := range r.messages {
		r.SendMessage(r.connection, message)
	}
}

func (r *traceRunner) receiveText(text string) {
	message := new(signaling.ServerMessage)
	require.NoError(r.t, json.Unmarshal([]byte(text), message))
	connectsMedia := message.Joined != nil && r.mediaZone != ""
	if connectsMedia {
		r.forwarder, message.Assignment = r.addForwarder(1), buildAssignment(1, 1)
		message.Answer, message.Assignment.Forwarders[0].Zone, r.mediaZone = r.forwarder.admit(r.offer), r.mediaZone, ""
	}
	if r.receive(message); connectsMedia {
		r.forwarder.completeHandshake()
	}
}

func (r *traceRunner) writeOutput(format string, arguments ...any) {
	fmt.Fprintf(&r.transcript, "> %d %s\n", r.now.Milliseconds(), fmt.Sprintf(format, arguments...))
}

func (r *traceRunner) GetHandshakeProgress() HandshakeProgress { return r.progress }

func (r *traceRunner) OpenConnection(connection ConnectionID, gatewayURL string) {
	r.harness.OpenConnection(connection, gatewayURL)
	r.connectTime, r.progress, r.messages, r.heartbeatTime = r.now, HandshakeProgress{}, nil, 0
	r.writeOutput("connect %s", strings.TrimPrefix(gatewayURL, "https://"))
}

func (r *traceRunner) SendMessage(connection ConnectionID, message *signaling.ClientMessage) {
	switch join := message.Join; {
	case r.progress.Elapsed == 0:
		r.harness.SendMessage(connection, message)
	case join != nil:
		r.offer = join.Offer
		_, renewalCount, _ := strings.Cut(join.SessionID, "+")
		kind := map[bool]string{false: "join", true: "resume"}[join.Resume]
		r.writeOutput("send %d %s connection=%d%s", message.RequestID, kind, join.ConnectionSequence, strings.TrimSuffix(" renewal="+renewalCount, " renewal="))
	case message.Heartbeat != nil:
		r.writeOutput("send heartbeat")
	case message.RequestID != 0:
		r.writeOutput("send %d", message.RequestID)
	}
}

func (r *traceRunner) ObserveEvent(_ time.Duration, event Event) {
	switch event := event.(type) {
	case JoinedEvent:
		r.writeOutput("joined")
	case AttemptEndedEvent:
		if event.Final && !errors.Is(event.Err, ErrClosed) {
			r.writeOutcome(event.Request.RequestID, event.Err)
		}
	case ClosedEvent:
		for _, requestID := range slices.Sorted(maps.Keys(r.pendingIDs)) {
			r.writeOutcome(requestID, r.engine.membership.requests.getAbandonedError(requestID, event.Cause))
		}
		if refusal, isRefusal := errors.AsType[*signaling.Error](event.Cause); isRefusal {
			r.writeOutput("ended %s", refusal.Code)
		}
	}
}

func (r *traceRunner) writeOutcome(requestID uint64, err error) {
	switch {
	case !r.pendingIDs[requestID]:
	case err == nil:
		r.writeOutput("outcome %d applied", requestID)
	case errors.Is(err, ErrOutcomeUnknown):
		r.writeOutput("outcome %d unknown", requestID)
	default:
		r.writeOutput("outcome %d not-applied", requestID)
	}
	delete(r.pendingIDs, requestID)
}
