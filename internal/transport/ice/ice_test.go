package ice

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBindingTransactionIsAuthenticatedInBothDirections(t *testing.T) {
	var client, server Codec
	credentials, id := GenerateCredentials(), TransactionID{1, 2, 3}

	datagram := client.AppendRequest(nil, id, "client", credentials)
	require.Equal(t, ProtocolSTUN, ClassifyDatagram(datagram))
	request, err := server.ParseRequest(datagram)
	require.NoError(t, err)
	require.Equal(t, Request{id, []byte(credentials.UsernameFragment), []byte("client"), nil, true, 0x6effffff}, request)
	require.NoError(t, server.VerifyIntegrity(credentials.Password))
	require.Error(t, server.VerifyIntegrity("another password"))

	response := server.AppendResponse(nil, id, netip.MustParseAddrPort("[2001:db8::1]:4000"), credentials.Password)
	responseID, err := client.ParseResponse(response, credentials.Password)
	require.NoError(t, err)
	require.Equal(t, id, responseID)
	_, err = client.ParseResponse(response, "another password")
	require.Error(t, err)
	_, err = server.ParseRequest(response)
	require.ErrorContains(t, err, "expected a Binding request")
}

func TestClassifyDatagramSeparatesProtocols(t *testing.T) {
	for datagram, expected := range map[string]Protocol{
		"": ProtocolUnknown, "\x16\xfe": ProtocolDTLS, "\x90\xe0": ProtocolRTP, "\x81\xc9": ProtocolRTCP, "\xff\x00": ProtocolUnknown,
	} {
		require.Equal(t, expected, ClassifyDatagram([]byte(datagram)))
	}
}

func FuzzParseRequest(f *testing.F) {
	var codec Codec
	f.Add(codec.AppendRequest(nil, TransactionID{}, "client", GenerateCredentials()))
	f.Fuzz(func(t *testing.T, datagram []byte) {
		if _, err := codec.ParseRequest(datagram); err == nil {
			require.Error(t, codec.VerifyIntegrity("unknown password"))
		}
		_, err := codec.ParseResponse(datagram, "unknown password")
		require.Error(t, err)
	})
}
