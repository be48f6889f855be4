package globalcontroller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/clock"
)

func TestWriteWaitsForUncommittedWriteToItsTarget(t *testing.T) {
	var order writeOrder
	startTime, commits, replies := clock.ReadBootTime(), map[string]func(error){}, map[string]error{}
	submitWrite := func(name, meetingID string, ticketOffset time.Duration) {
		order.runWrite(startTime+ticketOffset, []writeTarget{{meetingID: meetingID}}, func(reply func(error)) { commits[name] = reply }, func(err error) { replies[name] = err })
	}
	submitWrite("put", "math", 0)
	submitWrite("delete", "math", 2)
	submitWrite("delayed put", "math", 1)
	submitWrite("expired", "art", -2*ticketLifetime)
	submitWrite("other meeting", "art", 0)
	require.Len(t, commits, 2)
	commits["put"](nil)
	commits["delete"](nil)
	require.Equal(t, map[string]error{"put": nil, "delete": nil, "delayed put": errTicketSuperseded, "expired": errTicketSuperseded}, replies)
}
