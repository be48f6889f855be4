package server

import (
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/pion/stun/v4"
	pionturn "github.com/pion/turn/v5"
	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/knownbug"
)

// connectAuthenticated returns a function that sends one request with valid credentials. Its result is the response's
// error code, or 0 for a success.
func (s testServer) connectAuthenticated(t *testing.T) func(stun.Method, ...stun.Setter) stun.ErrorCode {
	stream, err := net.Dial("tcp", s.address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = stream.Close() })
	require.NoError(t, stream.SetDeadline(time.Now().Add(stepTimeout)))
	messages, buffer := pionturn.NewSTUNConn(stream), make([]byte, maxDatagramBytes)
	sendRequest := func(method stun.Method, attributes ...stun.Setter) *stun.Message {
		_, err := stun.MustBuild(append([]stun.Setter{stun.TransactionID, stun.NewType(method, stun.ClassRequest)}, attributes...)...).WriteTo(stream)
		require.NoError(t, err)
		length, _, err := messages.ReadFrom(buffer)
		require.NoError(t, err, "no response to %v", method)
		response := &stun.Message{}
		require.NoError(t, stun.Decode(buffer[:length], response))
		return response
	}
	var nonce stun.Nonce
	require.NoError(t, nonce.GetFrom(sendRequest(stun.MethodAllocate)))
	username := fmt.Sprintf("%d:emma", time.Now().Add(time.Hour).Unix())
	return func(method stun.Method, attributes ...stun.Setter) stun.ErrorCode {
		response := sendRequest(method, append(attributes,
			stun.NewUsername(username), stun.NewRealm(realm), nonce, stun.NewLongTermIntegrity(username, realm, s.secret.ComputePassword(username)))...)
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
	forbiddenBinding := []stun.Setter{
		stun.RawAttribute{Type: stun.AttrChannelNumber, Value: []byte{0x40, 0, 0, 0}}, peerAddress{stun.XORMappedAddress{IP: net.IPv4(127, 0, 0, 2), Port: 9}},
	}
	for name, testCase := range map[string]struct {
		hasAllocation  bool
		method         stun.Method
		attributes     []stun.Setter
		expectedCode   stun.ErrorCode
		failurePattern string
	}{
		"tcp-relay": {
			method: stun.MethodAllocate, attributes: []stun.Setter{stun.RawAttribute{Type: stun.AttrRequestedTransport, Value: []byte{6, 0, 0, 0}}},
			expectedCode: stun.CodeUnsupportedTransProto, failurePattern: "the error code is 508",
		},
		"forbidden-peer": {
			hasAllocation: true, method: stun.MethodChannelBind, attributes: forbiddenBinding,
			expectedCode: stun.CodeForbidden, failurePattern: "the error code is 401",
		},
		"no-allocation": {
			method: stun.MethodChannelBind, attributes: forbiddenBinding,
			expectedCode: stun.CodeAllocMismatch, failurePattern: "no response to ChannelBind",
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			knownbug.ExpectFailure(t, "turn-refusals-have-wrong-codes", testCase.failurePattern, func(t *testing.T) {
				sendRequest := startServer(t, 1).connectAuthenticated(t)
				if testCase.hasAllocation {
					require.Zero(t, sendRequest(stun.MethodAllocate, udpTransport))
				}
				code := sendRequest(testCase.method, testCase.attributes...)
				require.Equal(t, testCase.expectedCode, code, "the error code is %d", code)
			})
		})
	}
}
