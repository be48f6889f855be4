package meeting

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRefuseChatWithInvalidUnicode(t *testing.T) {
	for text, isValid := range map[string]bool{"M\xfcller": false, `\ud83d`: false, `Müller \ud83d\ude00`: true} {
		message, refusal := ParseMessage([]byte(`{"request_id":7,"chat":{"text":"` + text + `"}}`))
		require.Equal(t, isValid, refusal == nil, "%q", text)
		require.EqualValues(t, 7, message.RequestID)
	}
}
