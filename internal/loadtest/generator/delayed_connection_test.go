package generator

import (
	"io"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const testDelay = 30 * time.Millisecond

func newDelayedPipe() (*delayedConnection, net.Conn) {
	near, far := net.Pipe()
	return newDelayedConnection(near, func(bool, int) time.Duration { return testDelay }, func(time.Time) {}), far
}

func TestDelayOfConsecutiveMessagesDoesNotAccumulate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connection, server := newDelayedPipe()
		start := time.Now()
		go func() {
			for index := range 5 {
				_, _ = server.Write([]byte{byte(index)})
				time.Sleep(time.Millisecond)
			}
			_ = server.Close()
		}()
		buffer := make([]byte, 1)
		for index := range 5 {
			_, err := connection.Read(buffer)
			require.NoError(t, err)
			require.Equal(t, byte(index), buffer[0])
			require.Equal(t, testDelay+time.Duration(index)*time.Millisecond, time.Since(start))
		}
		_, err := connection.Read(buffer)
		require.Error(t, err)
	})
}

func TestCloseFollowsTheQueuedWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connection, server := newDelayedPipe()
		start := time.Now()
		for _, part := range []string{"a", "b"} {
			_, err := connection.Write([]byte(part))
			require.NoError(t, err)
		}
		require.NoError(t, connection.Close())
		received, err := io.ReadAll(server)
		require.NoError(t, err)
		require.Equal(t, "ab", string(received))
		require.Equal(t, testDelay, time.Since(start))
	})
}

func TestDisconnectedConnectionCarriesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connection, server := newDelayedPipe()
		connection.disconnect()
		go func() { _, _ = server.Write([]byte("a")) }()
		require.NoError(t, connection.SetReadDeadline(time.Now().Add(time.Second)))
		_, err := connection.Read(make([]byte, 1))
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)

		_, err = connection.Write([]byte("b"))
		require.NoError(t, err)
		require.NoError(t, connection.Close())
		require.NoError(t, server.SetReadDeadline(time.Now().Add(time.Second)))
		_, err = server.Read(make([]byte, 1))
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	})
}

func TestCloseEndsAReadInProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connection, _ := newDelayedPipe()
		time.AfterFunc(time.Second, func() { _ = connection.Close() })
		_, err := connection.Read(make([]byte, 1))
		require.ErrorIs(t, err, net.ErrClosed)
		time.Sleep(testDelay)
	})
}
