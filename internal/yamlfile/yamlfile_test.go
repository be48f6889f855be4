package yamlfile

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestErrorNamesMarkdownFence(t *testing.T) {
	for text, expectedLine := range map[string]string{
		"```yaml\nkey: 1\n```\n": "line 1", "\ufeff```\r\nkey: 1\r\n": "line 1", "key: 1\n\n  ```": "line 3", "~~~\nkey: 1\n~~~": "line 1",
	} {
		_, err := ParseDocument([]byte(text))
		require.ErrorContains(t, err, expectedLine+" is a Markdown code fence")
	}
	_, err := ParseDocument([]byte("# ```\nkey: '```'\n"))
	require.NoError(t, err)
}
