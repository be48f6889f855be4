package server

import (
	"fmt"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/pion/stun/v4"
	pionturn "github.com/pion/turn/v5"
	"github.com/stretchr/testify/require"
)

// connectAuthenticated returns a function that sends one request with valid credentials of userID. Its result is the
// authenticated response's error code, or 0 for a success.
func (s testServer) connectAuthenticated(t *testing.T) func(userID string, method stun.Method, attributes ...stun.Setter) stun.ErrorCode {
	stream, err := net.Dial("tcp", s.address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = stream.Close() })
	require.NoError(t, stream.SetDeadline(time.Now().Add(stepTimeout)))
	messages, buffer := pionturn.NewSTUNConn(stream), make([]byte, maxDatagramBytes)
	sendRequest := func(method stun.Method, attributes ...stun.Setter) *stun.Message {
		request := stun.MustBuild(append([]stun.Setter{stun.TransactionID, stun.NewType(method, stun.ClassRequest)}, attributes...)...)
		_, err := request.WriteTo(stream)
		require.NoError(t, err)
		length, _, err := messages.ReadFrom(buffer)
		require.NoError(t, err, "no response to %v", method)
		response := &stun.Message{}
		require.NoError(t, stun.Decode(buffer[:length], response))
		require.Equal(t, request.TransactionID, response.TransactionID)
		return response
	}
	var nonce stun.Nonce
	require.NoError(t, nonce.GetFrom(sendRequest(stun.MethodAllocate)))
	return func(userID string, method stun.Method, attributes ...stun.Setter) stun.ErrorCode {
		username := fmt.Sprintf("%d:%s", time.Now().Add(time.Hour).Unix(), userID)
		integrity := stun.NewLongTermIntegrity(username, realm, s.secret.ComputePassword(username))
		response := sendRequest(method, append(slices.Clip(attributes), stun.NewUsername(username), stun.NewRealm(realm), nonce, integrity)...)
		require.NoError(t, integrity.Check(response))
		var refusal stun.ErrorCodeAttribute
		if response.Type.Class == stun.ClassErrorResponse {
			require.NoError(t, refusal.GetFrom(response))
		}
		return refusal.Code
	}
}

type peerAddress struct{ stun.XORMappedAddress }

func (a peerAddress) AddTo(message *stun.Message) error {
	return a.AddToAs(message, stun.AttrXORPeerAddress)
}

func TestRefusalsHaveStandardErrorCodes(t *testing.T) {
	t.Parallel()
	udpTransport := stun.RawAttribute{Type: stun.AttrRequestedTransport, Value: []byte{17, 0, 0, 0}}
	tcpTransport := stun.RawAttribute{Type: stun.AttrRequestedTransport, Value: []byte{6, 0, 0, 0}}
	ipv6Family := stun.RawAttribute{Type: stun.AttrRequestedAddressFamily, Value: []byte{2, 0, 0, 0}}
	channel := stun.RawAttribute{Type: stun.AttrChannelNumber, Value: []byte{0x40, 0, 0, 0}}
	forbiddenPeer := peerAddress{stun.XORMappedAddress{IP: net.IPv4(127, 0, 0, 2), Port: 9}}
	forwarderPeer := peerAddress{stun.XORMappedAddress{IP: net.IPv4(127, 0, 0, 1), Port: 9}}
	zeroLifetime := stun.RawAttribute{Type: stun.AttrLifetime, Value: []byte{0, 0, 0, 0}}
	for name, testCase := range map[string]struct {
		// allocationUserID is empty for no allocation.
		allocationUserID string
		isDeleted        bool
		method           stun.Method
		attributes       []stun.Setter
		expectedCode     stun.ErrorCode
	}{
		"tcp-relay":                     {"", false, stun.MethodAllocate, []stun.Setter{tcpTransport}, stun.CodeUnsupportedTransProto},
		"ipv6-relay":                    {"", false, stun.MethodAllocate, []stun.Setter{udpTransport, ipv6Family}, stun.CodeAddrFamilyNotSupported},
		"forbidden-channel":             {"emma", false, stun.MethodChannelBind, []stun.Setter{channel, forbiddenPeer}, stun.CodeForbidden},
		"forbidden-permission":          {"emma", false, stun.MethodCreatePermission, []stun.Setter{forbiddenPeer}, stun.CodeForbidden},
		"channel-without-allocation":    {"", false, stun.MethodChannelBind, []stun.Setter{channel, forwarderPeer}, stun.CodeAllocMismatch},
		"permission-without-allocation": {"", false, stun.MethodCreatePermission, []stun.Setter{forwarderPeer}, stun.CodeAllocMismatch},
		"refresh-after-deletion":        {"emma", true, stun.MethodRefresh, nil, stun.CodeAllocMismatch},
		"other-user":                    {"noah", false, stun.MethodRefresh, nil, stun.CodeWrongCredentials},
		"tcp-connection":                {"emma", false, stun.MethodConnect, []stun.Setter{forwarderPeer}, stun.CodeConnTimeoutOrFailure},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sendRequest := startServer(t, 1).connectAuthenticated(t)
			if testCase.allocationUserID != "" {
				require.Zero(t, sendRequest(testCase.allocationUserID, stun.MethodAllocate, udpTransport))
			}
			if testCase.isDeleted {
				require.Zero(t, sendRequest(testCase.allocationUserID, stun.MethodRefresh, zeroLifetime))
			}
			// The repetition would get a second response to the first request.
			for range 2 {
				require.Equal(t, testCase.expectedCode, sendRequest("emma", testCase.method, testCase.attributes...))
			}
		})
	}
}
