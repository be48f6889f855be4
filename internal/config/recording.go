package config

import (
	"errors"
	"fmt"
	"net/url"
	"path/filepath"
)

// ErrRecordingDisabled refuses every use of recordings in a cluster without their storage.
var ErrRecordingDisabled = errors.New("the cluster file sets neither recording.directory nor recording.s3")

// Recording selects the storage of recordings. Without one, the cluster does not record.
type Recording struct {
	// Directory must be shared by all gateways and recorders.
	Directory string `yaml:"directory,omitempty"`
	S3        S3     `yaml:"s3,omitempty"`
}

// S3 names a bucket of an S3-compatible service.
type S3 struct {
	// Endpoint is a URL without a path.
	Endpoint string `yaml:"endpoint"`
	Bucket   string `yaml:"bucket"`
	// Region is optional. Without it, the service is asked for the bucket's.
	Region string `yaml:"region,omitempty"`
	// CredentialsFile holds the access key ID and the secret key, separated by white space.
	CredentialsFile string `yaml:"credentials_file"`
}

// IsEnabled reports whether the cluster records.
func (r Recording) IsEnabled() bool { return r.Directory != "" || r.S3 != S3{} }

// EnableLocalRecording selects a directory beside the cluster file, or the writable one of the systemd unit.
func (c *Cluster) EnableLocalRecording() {
	c.Recording.Directory = "recordings"
	if directory, err := filepath.Abs(c.Directory); err == nil && directory == systemConfigDirectory {
		c.Recording.Directory = filepath.Join(systemStateDirectory, c.Recording.Directory)
	}
}

func (r Recording) validate() error {
	switch {
	case r.S3 == S3{}:
		return nil
	case r.Directory != "":
		return errors.New("recording.directory and recording.s3 are both set; expected at most one")
	case r.S3.Bucket == "" || r.S3.CredentialsFile == "":
		return errors.New("recording.s3 needs endpoint, bucket and credentials_file")
	}
	endpoint, err := url.Parse(r.S3.Endpoint)
	if err != nil || endpoint.Host == "" || len(endpoint.Path) > 1 || endpoint.Scheme != "https" && (endpoint.Scheme != "http" || !IsLoopbackHost(endpoint.Hostname())) {
		return fmt.Errorf("recording.s3.endpoint is %q; expected https://HOST[:PORT], or http for a loopback host", r.S3.Endpoint)
	}
	return nil
}
