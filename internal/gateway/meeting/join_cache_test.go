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

func TestRepetitionOfAnAcknowledgedJoinIsNotParsedAgain(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		student := c.addStudent("a")
		payload := encodeRequest(signaling.ClientMessage{RequestID: student.lastRequestID, Join: &student.join})
		attachedJoin := student.upstream.joins.last.Load()
		require.NotNil(t, attachedJoin)
		student.upstream.Deliver(payload)
		c.advance(stepDuration)
		require.Same(t, attachedJoin, student.upstream.joins.last.Load())

		student.notify(signaling.ClientMessage{Subscribe: &signaling.Subscribe{}})
		c.advance(stepDuration)
		require.Nil(t, student.upstream.joins.last.Load(), "the join is still in memory")
	})
}
