package socket

import (
	"io"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// newReceivedConnection returns a socket that has received firstBytes, and then the end of the stream.
func newReceivedConnection(t *testing.T, firstBytes string) net.Conn {
	descriptors, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	serverEnd, clientEnd := os.NewFile(uintptr(descriptors[0]), "server"), os.NewFile(uintptr(descriptors[1]), "client")
	defer serverEnd.Close()
	defer clientEnd.Close()
	_, err = clientEnd.WriteString(firstBytes)
	require.NoError(t, err)
	connection, err := net.FileConn(serverEnd)
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	return connection
}

func TestCongestedGateServesReconnectionsBeforeNewerConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listener := make(pipeListener)
		gate := NewGate(listener, GateOptions{
			MaxQueueLength: 4, Refusal: "refusal", ReportShed: func() {}, WaitForBacklog: func() {},
			IsReconnection: func(firstBytes []byte) bool { return string(firstBytes) == "member" },
		})
		defer func() { _ = gate.Close() }()
		addConnections := func(followingPause time.Duration, contents ...string) {
			for _, firstBytes := range contents {
				listener <- newReceivedConnection(t, firstBytes)
			}
			time.Sleep(followingPause)
		}
		requireNext := func(expectedContents ...string) {
			for _, expected := range expectedContents {
				connection, err := gate.Accept()
				require.NoError(t, err)
				received, err := io.ReadAll(connection)
				require.NoError(t, err)
				require.Equal(t, expected, string(received))
			}
		}
		addConnections(2*reorderDelay, "oldest", "member", "older")
		addConnections(time.Millisecond, "newest")
		requireNext("member", "newest", "older", "oldest")

		addConnections(2*reorderDelay, "member", "displaced")
		addConnections(time.Millisecond, "first", "second", "third")
		require.True(t, gate.IsCongested())
		requireNext("member", "first", "second", "third")

		addConnections(2*maxQueueDelay, "member")
		addConnections(time.Millisecond, "after the timeout")
		requireNext("after the timeout")
	})
}
