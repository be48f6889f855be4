package meeting

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
)

func TestJoinCacheParsesOnlyChangedJoins(t *testing.T) {
	var cache JoinCache
	parseJoin := func(requestID uint64) *Message {
		join := &signaling.Join{SessionID: "session", Offer: &signaling.Offer{TransportID: 1, SDP: offerSDP}}
		message, err := cache.ParseMessage(t.Context(), encodeRequest(signaling.ClientMessage{RequestID: requestID, Join: join}))
		require.Nil(t, err)
		require.Equal(t, requestID, message.RequestID)
		return message
	}
	first := parseJoin(1)
	require.Same(t, first, parseJoin(1))
	second := parseJoin(2)
	cache.Clear()
	require.NotSame(t, second, parseJoin(2))
	for range 2 {
		_, err := cache.ParseMessage(t.Context(), []byte(`{"request_id":3,"join":{}}`))
		require.Equal(t, signaling.CodeInvalidRequest, err.Code)
	}
}
