package jsonunicode

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzValidateRejectsExactlyWhatDecodingReplaces(f *testing.F) {
	for _, text := range []string{
		"Müller 😀", "M\xfcller", "\xed\xa0\xbd", `\ud83d\ude00`, `\uD83D`, `\ude00\ud83d`, `\ud83d\u0041`, `\\ud83d`, `\\\ud83d`, `\u00fc\r\n`, `\`, `\ud8`,
	} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		var decoded string
		err := Validate([]byte(text))
		hasReplacement := strings.Contains(text, "\ufffd") || strings.Contains(strings.ToLower(text), `\ufffd`)
		if !hasReplacement && json.Unmarshal([]byte(`"`+text+`"`), &decoded) == nil {
			require.Equal(t, strings.Contains(decoded, "\ufffd"), err != nil)
		}
	})
}
