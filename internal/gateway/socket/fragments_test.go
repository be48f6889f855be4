package socket

import (
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
)

func TestLongMessageIsFragmentedOnlyOnRequest(t *testing.T) {
	s, client := connectClient(t, newIdleHub())
	expected := strings.Repeat("語", signaling.MaxFragmentBytes)
	s.write([]outboundItem{{payload: []byte(expected)}})
	require.Equal(t, expected, readText(t, client))

	counter := &writeCounter{Conn: s.output.connection}
	s.acceptsFragments, s.output.connection = true, counter
	s.write([]outboundItem{{payload: []byte(expected)}})
	var fragments []string
	for isLast := false; !isLast; {
		messageType, payload, err := client.Read(t.Context())
		require.NoError(t, err)
		require.LessOrEqual(t, len(payload), signaling.MaxFragmentBytes)
		require.True(t, utf8.Valid(payload))
		fragments, isLast = append(fragments, string(payload)), messageType == websocket.MessageText
	}
	require.Equal(t, expected, strings.Join(fragments, ""))
	require.Len(t, fragments, counter.writeCount)
}

// writeObserver calls onWrite before each write.
type writeObserver struct {
	writeCounter
	onWrite func()
}

func (o *writeObserver) Write(content []byte) (int, error) {
	o.onWrite()
	return o.writeCounter.Write(content)
}

func TestProgressReportReplacesOnePong(t *testing.T) {
	s, client := connectClient(t, newIdleHub())
	connection := s.output.connection
	// The client does not read, so it never answers the ping.
	s.output.connection = &writeObserver{writeCounter{Conn: connection}, func() {
		for _, text := range []string{signaling.ProgressReport, "message"} {
			require.NoError(t, client.Write(t.Context(), websocket.MessageText, []byte(text)))
		}
		payload, err := s.Read()
		require.NoError(t, err)
		require.Equal(t, "message", string(payload))
	}}
	s.ping(3 * time.Second)
	require.False(t, s.IsClosed())
	s.output.connection = connection
	s.ping(time.Millisecond)
	require.True(t, s.IsClosed())
}
