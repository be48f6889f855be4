// Package jsonunicode finds the input that encoding/json would silently replace with U+FFFD.
package jsonunicode

import (
	"bytes"
	"errors"
	"fmt"
	"strconv"
	"unicode/utf16"
	"unicode/utf8"
)

const escapeLength = len(`\u0000`)

// Validate returns an error if document is not UTF-8, or has an escaped surrogate outside a pair. It does not check JSON syntax.
func Validate(document []byte) error {
	if !utf8.Valid(document) {
		return errors.New("JSON text is not valid UTF-8; convert it from its encoding, such as Latin-1")
	}
	for {
		index := bytes.IndexByte(document, '\\')
		if index < 0 {
			return nil
		}
		document = document[index:]
		switch codeUnit := parseEscape(document); {
		case !utf16.IsSurrogate(codeUnit):
			document = document[min(2, len(document)):]
		case utf16.DecodeRune(codeUnit, parseEscape(document[escapeLength:])) == utf8.RuneError:
			return fmt.Errorf("JSON text has the unpaired surrogate %s, which UTF-8 cannot encode", document[:escapeLength])
		default:
			document = document[2*escapeLength:]
		}
	}
}

// parseEscape returns the UTF-16 code unit of the \u escape that starts text, or zero.
func parseEscape(text []byte) rune {
	if len(text) < escapeLength || !bytes.HasPrefix(text, []byte(`\u`)) {
		return 0
	}
	codeUnit, _ := strconv.ParseUint(string(text[2:escapeLength]), 16, 16) // It is zero after a syntax error.
	return rune(codeUnit)
}
