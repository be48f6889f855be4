package config

import (
	"errors"
	"path/filepath"
	"strings"
)

// The directories of the systemd unit, which cannot write to the first.
const (
	systemConfigDirectory = "/etc/galemeet"
	systemStateDirectory  = "/var/lib/galemeet"
)

// History selects the SQL database of attendance, audit records and webhook events.
type History struct {
	// DatabaseURLFile holds a PostgreSQL connection URL. Without it, the gateways share an embedded database.
	DatabaseURLFile string `yaml:"database_url_file,omitempty"`
	// EmbeddedFile overrides the path of the embedded database.
	EmbeddedFile string `yaml:"embedded_file,omitempty"`
}

func (h History) validate() error {
	if h.DatabaseURLFile != "" && h.EmbeddedFile != "" {
		return errors.New("history.database_url_file and history.embedded_file are both set; expected at most one")
	}
	// Any later error would print the password.
	if strings.Contains(h.DatabaseURLFile, "://") {
		return errors.New("history.database_url_file is a URL; expected the path of a file that has the URL")
	}
	return nil
}

// GetEmbeddedDatabasePath returns the absolute path of the embedded database.
func (c *Cluster) GetEmbeddedDatabasePath() (string, error) {
	if c.History.EmbeddedFile != "" {
		return filepath.Abs(c.ResolvePath(c.History.EmbeddedFile))
	}
	directory, err := filepath.Abs(c.Directory)
	if directory == systemConfigDirectory {
		directory = systemStateDirectory
	}
	return filepath.Join(directory, "history", "history.db"), err
}
