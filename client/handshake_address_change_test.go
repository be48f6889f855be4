package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"

	"github.com/galewood-learning/galemeet/internal/knownbug"
)

// waitForNextConnection delivers nothing until the engine opens another connection or a backup.
func (h *monitoredHost) waitForNextConnection() {
	deadline := h.now + time.Minute
	for openedCount := len(h.openedURLs) + len(h.backupURLs); openedCount == len(h.openedURLs)+len(h.backupURLs); h.advanceTime(time.Millisecond) {
		require.Less(h.t, h.now, deadline, "the engine opens no further connection")
	}
}

// completeNewestHandshakes completes the first handshakeCount handshakes of the connection that was opened last.
func (h *monitoredHost) completeNewestHandshakes(handshakeCount int, roundTripTime time.Duration) {
	backup := h.backup
	if backup == 0 {
		for range handshakeCount {
			h.completeHandshake(roundTripTime, roundTripTime)
		}
		return
	}
	elapsed := time.Duration(handshakeCount) * roundTripTime
	for end := h.now + elapsed; h.now < end && h.backup == backup; {
		h.advanceTime(time.Millisecond)
	}
	if h.backup != backup {
		if h.connection == 0 {
			h.waitForNextConnection()
		}
		h.completeNewestHandshakes(handshakeCount, roundTripTime)
	} else if handshakeCount == 3 {
		h.engine.HandleBackupOpened(h.now, backup)
		h.progress = HandshakeProgress{Elapsed: elapsed, RoundTripTime: roundTripTime}
	}
}

// acknowledgeJoin completes the TCP, TLS and WebSocket handshakes, and answers the latest join after another roundTripTime.
func (h *monitoredHost) acknowledgeJoin(roundTripTime time.Duration) {
	h.completeNewestHandshakes(3, roundTripTime)
	connection := h.connection
	h.advanceTime(roundTripTime)
	require.Equal(h.t, connection, h.connection, "the engine keeps a working connection")
	h.events = nil
	h.receive(buildJoined(h.messages[len(h.messages)-1]))
	require.Len(h.t, filterEvents[JoinedEvent](h.events), 1)
}

// A NAT's address change ends a connection without notice, so here it is a connection that makes no further progress.
func TestAddressChangeDuringHandshakesDoesNotDelayJoin(t *testing.T) {
	// maxAnswerDelay is the checker's limit for an unanswered join and for an outdated roster.
	const maxAnswerDelay = 5 * time.Second
	requireTimelyAnswer := func(t *testing.T, measureAnswerDelay func(h *monitoredHost) time.Duration) {
		delay := measureAnswerDelay(startMonitoredEngine(t))
		t.Log(delay)
		require.LessOrEqual(t, delay, maxAnswerDelay, "the join was answered after %v", delay)
	}
	runCase := func(name string, measureAnswerDelay func(h *monitoredHost) time.Duration) {
		t.Run(name, func(t *testing.T) { requireTimelyAnswer(t, measureAnswerDelay) })
	}
	measureJoinDelay := func(h *monitoredHost, roundTripTime time.Duration, changeCount int) time.Duration {
		startTime := h.now
		for range changeCount {
			// The address changes after the TCP and TLS handshakes.
			h.completeNewestHandshakes(2, roundTripTime)
			h.waitForNextConnection()
		}
		h.acknowledgeJoin(roundTripTime)
		return h.now - startTime
	}

	runCase("one-change-with-long-round-trip", func(h *monitoredHost) time.Duration { return measureJoinDelay(h, 400*time.Millisecond, 1) })
	measureUnansweredJoinDelay := func(h *monitoredHost, roundTripTime time.Duration) time.Duration {
		startTime := h.now
		h.completeNewestHandshakes(3, roundTripTime)
		h.waitForNextConnection()
		h.acknowledgeJoin(roundTripTime)
		return h.now - startTime
	}
	runCase("one-change-with-very-long-round-trip", func(h *monitoredHost) time.Duration { return measureJoinDelay(h, 600*time.Millisecond, 1) })
	runCase("change-before-tls-handshake", func(h *monitoredHost) time.Duration {
		startTime := h.now
		h.completeNewestHandshakes(1, 500*time.Millisecond)
		h.waitForNextConnection()
		h.acknowledgeJoin(500 * time.Millisecond)
		return h.now - startTime
	})
	runCase("change-before-answer", func(h *monitoredHost) time.Duration { return measureUnansweredJoinDelay(h, 600*time.Millisecond) })
	t.Run("eight-round-trips-exceed-limit", func(t *testing.T) {
		knownbug.ExpectFailure(t, "address-change-stalls-handshake", `the join was answered after \S+`, func(t *testing.T) {
			requireTimelyAnswer(t, func(h *monitoredHost) time.Duration { return measureUnansweredJoinDelay(h, 650*time.Millisecond) })
		})
	})
	runCase("two-changes", func(h *monitoredHost) time.Duration { return measureJoinDelay(h, 100*time.Millisecond, 2) })
	runCase("resume-after-outage", func(h *monitoredHost) time.Duration {
		// The outage ends two connections. The third one's TCP handshake succeeds with its second retransmission.
		const handshakeDuration = 3 * signaling.InitialRetransmissionTimeout
		h.acknowledgeJoin(testRoundTripTime)
		h.waitForNextConnection()
		h.waitForNextConnection()
		h.completeHandshake(handshakeDuration, handshakeDuration)

		changeTime := h.now
		h.waitForNextConnection()
		h.acknowledgeJoin(testRoundTripTime)
		return h.now - changeTime
	})
}
