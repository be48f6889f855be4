package pki

import (
	"encoding/hex"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/galewood-learning/galemeet/internal/textfile"
)

// MinTokenKeyBytes is the output size of SHA-256, the minimum of RFC 7518 section 3.2.
const MinTokenKeyBytes = 32

// tokenKeysFormatLine stops the binaries that would ignore revocations, which take it for an invalid key.
// It is written last, because portals sign with the first line.
const tokenKeysFormatLine = "format 3"

// ErrRotationRevokesTokens refuses a rotation that would delete a key without the caller's consent.
var ErrRotationRevokesTokens = errors.New("this rotation would revoke every token and meeting link that was issued before the previous rotation")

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
		if len(fields) == 0 || isFormatLine(line) {
			continue
		}
		if strings.HasPrefix(fields[0], "#") {
			comments += line + "\n"
			continue
		}
		secret, err := hex.DecodeString(fields[len(fields)-1])
		if len(fields) != 2 || err != nil || len(secret) < MinTokenKeyBytes {
			return nil, "", fmt.Errorf("line %d is not a key ID followed by at least %d hexadecimal digits, or %q", index+1, 2*MinTokenKeyBytes, tokenKeysFormatLine)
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

func isFormatLine(line string) bool {
	return strings.Join(strings.Fields(line), " ") == tokenKeysFormatLine
}

// UpgradeTokenKeys appends tokenKeysFormatLine to the TokenKeysFile in directory, unless it has that line.
func UpgradeTokenKeys(directory string) error {
	path := filepath.Join(directory, TokenKeysFile)
	content, err := textfile.Read(path)
	if err != nil {
		return fmt.Errorf("read token keys (galemeet init creates them): %w", err)
	}
	if slices.ContainsFunc(strings.Split(string(content), "\n"), isFormatLine) {
		return nil
	}
	if _, _, err := ParseTokenKeys(string(content)); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	// Replacing a symbolic link would hide later rotations of its target.
	targetPath, err := filepath.EvalSymlinks(path)
	if err == nil {
		err = writeSecretFile(targetPath, []byte(strings.TrimSuffix(string(content), "\n")+"\n"+tokenKeysFormatLine+"\n"))
	}
	if err != nil {
		return fmt.Errorf("append the line %q to %s, which this process cannot write: %w", tokenKeysFormatLine, path, err)
	}
	return nil
}

// RotateTokenKeys advances TokenKeysFile, whose keys are the signing key, the next key and the previous key.
// Every gateway already accepts the next key, so the file may be distributed in any order.
// Deleting a previous key requires mayRevoke. Comment lines move to the top.
func RotateTokenKeys(directory string, mayRevoke bool) error {
	path := filepath.Join(directory, TokenKeysFile)
	content, err := textfile.Read(path)
	if err != nil {
		return err
	}
	keys, comments, err := ParseTokenKeys(string(content))
	switch {
	case err != nil:
		return fmt.Errorf("%s: %w", path, err)
	case len(keys) < 2:
		return fmt.Errorf("%s must have at least two lines of the form KEY_ID HEX_KEY", path)
	case len(keys) > 2 && !mayRevoke:
		return ErrRotationRevokesTokens
	}
	return writeSecretFile(path, []byte(comments+keys[1].formatLine()+generateTokenKeyLine()+keys[0].formatLine()+tokenKeysFormatLine+"\n"))
}
