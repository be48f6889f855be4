package meeting

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
)

func TestEncodeDoesNotExpandHTMLCharacters(t *testing.T) {
	require.Contains(t, string(Encode(&signaling.ServerMessage{Chat: []signaling.ChatMessage{{Text: "<&>"}}})), `"<&>"`)
}
