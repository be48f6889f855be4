package client

import (
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/knownbug"
)

// measureMassReconnection disconnects memberCount engines at once, and returns when the last has resumed. They share a fiftieth of
// 8 idle processors with their gateway, and have priority on them. The costs are those of journal/closure-day.md and docs/gateway.md.
func measureMassReconnection(t *testing.T, memberCount int) (duration time.Duration, connectionCount int) {
	const (
		step, processorTimePerStep = 10 * time.Millisecond, 8 * 10 * time.Millisecond / 50
		dialCost, resumeCost       = 800 * time.Microsecond, 3300 * time.Microsecond
	)
	type queuedConnection struct {
		member      *harness
		id          ConnectionID
		arrivalTime time.Duration
	}
	members, openedCounts := make([]*harness, memberCount), make([]int, memberCount)
	for index := range members {
		member := startEngine(t, Config{DisableMedia: true, Random: rand.New(rand.NewPCG(1, uint64(index)))})
		member.receive(buildJoined(member.takeMessage()))
		members[index], openedCounts[index], member.isGatewaySilent = member, 1, true
		member.engine.HandleConnectionClosed(member.now, member.connection, io.EOF)
	}
	var queue []queuedConnection
	var processorTime time.Duration
	for resumedCount := 0; resumedCount < memberCount && duration < time.Minute; duration += step {
		processorTime = min(processorTime, resumeCost) + processorTimePerStep
		for index, member := range members {
			if member.advanceTime(step); len(member.openedURLs) > openedCounts[index] {
				openedCounts[index], processorTime, connectionCount = len(member.openedURLs), processorTime-dialCost, connectionCount+1
				queue = append(queue, queuedConnection{member, member.connection, duration})
			}
		}
		queue = slices.DeleteFunc(queue, func(queued queuedConnection) bool {
			isOverdue := duration-queued.arrivalTime > signaling.OverloadRefusalDelay
			if isOverdue {
				queued.member.engine.HandleConnectionClosed(queued.member.now, queued.id, errGatewayOverloaded)
			}
			return isOverdue
		})
		for ; len(queue) > 0 && processorTime >= resumeCost; queue = queue[:len(queue)-1] {
			member := queue[len(queue)-1].member
			member.receive(buildJoined(member.messages[len(member.messages)-1]))
			member.isGatewaySilent, processorTime, resumedCount = false, processorTime-resumeCost, resumedCount+1
		}
	}
	return duration, connectionCount
}

func TestRefusedHandshakesDoNotDelayResumesOnSharedProcessors(t *testing.T) {
	// One connection and one resume for each take 4.1 s.
	const memberCount = 8000 / 50
	knownbug.ExpectFailure(t, "closure-day-saturates-machine", `the last member resumed after \S+ and \d+ connections`, func(t *testing.T) {
		duration, connectionCount := measureMassReconnection(t, memberCount)
		require.LessOrEqual(t, duration, 5*time.Second, "the last member resumed after %v and %d connections", duration, connectionCount)
	})
}
