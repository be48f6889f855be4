package pki

import (
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
)

// MinTokenKeyBytes is the output size of SHA-256, the minimum of RFC 7518 section 3.2.
const MinTokenKeyBytes = 32

// TokenKey is one key of TokenKeysFile.
type TokenKey struct {
	ID     string
	Secret []byte
}

func (k TokenKey) formatLine() string { return fmt.Sprintf("%s %x\n", k.ID, k.Secret) }

// ParseTokenKeys returns the keys in the content of TokenKeysFile, at least one, and its comment lines, which start with "#".
func ParseTokenKeys(content string) (keys []TokenKey, comments string, err error) {
	for index, line := range strings.Split(content, "\n") {
		fields := strings.Fields(line)
		if len(fields) == 0 {
			continue
		}
		if strings.HasPrefix(strings.TrimPrefix(fields[0], "\ufeff"), "#") {
			comments += line + "\n"
			continue
		}
		secret, err := hex.DecodeString(fields[len(fields)-1])
		if len(fields) != 2 || err != nil || len(secret) < MinTokenKeyBytes {
			return nil, "", fmt.Errorf("line %d is not a key ID followed by at least %d hexadecimal digits", index+1, 2*MinTokenKeyBytes)
		}
		if slices.ContainsFunc(keys, func(key TokenKey) bool { return key.ID == fields[0] }) {
			return nil, "", fmt.Errorf("line %d repeats key ID %q", index+1, fields[0])
		}
		keys = append(keys, TokenKey{ID: fields[0], Secret: secret})
	}
	if len(keys) == 0 {
		return nil, "", fmt.Errorf("no key; expected a line with a key ID and %d hexadecimal digits", 2*MinTokenKeyBytes)
	}
	return keys, comments, nil
}
