package auth

import (
	"fmt"
	"log/slog"
	"path/filepath"
	"sync"
	"time"

	"github.com/galewood-learning/galemeet/internal/pki"
	"github.com/galewood-learning/galemeet/internal/textfile"
)

// reloadInterval bounds both the file reads per process and the delay of a key rotation.
const reloadInterval = 2 * time.Second

// Keyring signs and verifies tokens with the keys of a file that may be replaced at run
// time. It is safe for concurrent use.
type Keyring struct {
	path string

	mutex    sync.Mutex
	keys     *keySet
	loadTime time.Time
}

type keySet struct {
	signingKeyID string
	keysByID     map[string][]byte
}

// LoadClusterKeyring reads the token keys in a cluster's secretsDirectory.
func LoadClusterKeyring(secretsDirectory string) (*Keyring, error) {
	return LoadKeyring(filepath.Join(secretsDirectory, pki.TokenKeysFile))
}

// LoadKeyring reads the file at path, which has the format of pki.TokenKeysFile.
// It has one "KEY_ID HEX_KEY" line per key. The first key signs, and every key verifies.
func LoadKeyring(path string) (*Keyring, error) {
	keys, err := readKeySet(path)
	if err != nil {
		return nil, err
	}
	return &Keyring{path: path, keys: keys, loadTime: time.Now()}, nil
}

// getKeys returns the current keys. While the file is invalid, the last valid keys stay.
func (k *Keyring) getKeys(now time.Time) *keySet {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if now.Sub(k.loadTime).Abs() > reloadInterval {
		k.loadTime = now
		if keys, err := readKeySet(k.path); err == nil {
			k.keys = keys
		} else {
			slog.Warn("keeping the previous token keys", "error", err)
		}
	}
	return k.keys
}

func readKeySet(path string) (*keySet, error) {
	content, err := textfile.Read(path)
	if err != nil {
		return nil, fmt.Errorf("read token keys (galemeet init creates them): %w", err)
	}
	keys, err := parseKeySet(string(content))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return keys, nil
}

func parseKeySet(content string) (*keySet, error) {
	parsed, _, err := pki.ParseTokenKeys(content)
	if err != nil {
		return nil, err
	}
	keys := &keySet{signingKeyID: parsed[0].ID, keysByID: map[string][]byte{}}
	for _, key := range parsed {
		keys.keysByID[key.ID] = key.Secret
	}
	return keys, nil
}
