package meeting

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
)

func TestChatWithEmptyRecipientIsRefused(t *testing.T) {
	for _, chat := range []string{`{"text": "private", "to": "student"}`, `{"text": "public"}`} {
		_, refusal := ParseMessage([]byte(`{"request_id": 1, "chat": ` + chat + `}`))
		require.Nil(t, refusal, chat)
	}
	for _, recipient := range []string{`""`, "null"} {
		message, refusal := ParseMessage([]byte(`{"chat": {"text": "private", "to": ` + recipient + `}, "request_id": 1}`))
		require.Equal(t, &signaling.Error{Code: signaling.CodeInvalidRequest, Message: ErrEmptyRecipient.Error()}, refusal, recipient)
		require.EqualValues(t, 1, message.RequestID)
	}
}
