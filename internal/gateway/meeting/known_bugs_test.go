package meeting

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/knownbug"
)

func TestChatWithEmptyRecipientIsRefused(t *testing.T) {
	_, refusal := ParseMessage([]byte(`{"request_id": 1, "chat": {"text": "private", "to": "student"}}`))
	require.Nil(t, refusal)
	knownbug.ExpectFailure(t, "empty-recipient-is-public", "is accepted as a public message", func(t *testing.T) {
		_, refusal := ParseMessage([]byte(`{"request_id": 1, "chat": {"text": "private", "to": ""}}`))
		require.NotNil(t, refusal, "a chat with an empty to is accepted as a public message")
	})
}
