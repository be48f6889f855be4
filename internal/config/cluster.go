// Package config reads and validates the cluster file that every node shares.
package config

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"reflect"

	"go.yaml.in/yaml/v3"

	"github.com/galewood-learning/galemeet/internal/textfile"
	"github.com/galewood-learning/galemeet/internal/yamlfile"
)

// FileName is the default name of the cluster file.
const FileName = "galemeet.yaml"

// Cluster is the content of the cluster file.
type Cluster struct {
	// SecretsDirectory holds the keys and certificates. A relative path starts at the cluster file.
	SecretsDirectory string `yaml:"secrets_directory"`
	// Topology initializes a new store, and tells a starting node where to find the stored one.
	Topology `yaml:",inline"`

	Forwarder Forwarder `yaml:"forwarder,omitempty"`
	Gateway   Gateway   `yaml:"gateway,omitempty"`
	History   History   `yaml:"history,omitempty"`
	Placement Placement `yaml:"placement,omitempty"`
	Recording Recording `yaml:"recording,omitempty"`
	TURN      TURN      `yaml:"turn,omitempty"`

	Transcription Transcription `yaml:"transcription,omitempty"`

	// Path is that from which Load read the cluster file.
	Path string `yaml:"-"`
	// Directory contains the cluster file.
	Directory string `yaml:"-"`
}

// NewCluster returns a cluster with no nodes and the default of every setting.
func NewCluster() *Cluster {
	return &Cluster{
		SecretsDirectory: "secrets",
		Forwarder:        getDefaultForwarder(),
		Gateway:          getDefaultGateway(),
		Topology:         Topology{Lease: getDefaultLease()},
		Placement:        getDefaultPlacement(),
	}
}

// Load reads and validates the cluster file at path, and resolves its DNS names. An unknown key is an error.
func Load(path string) (*Cluster, error) {
	content, err := textfile.Read(path)
	if err != nil {
		return nil, fmt.Errorf("read cluster file (--config or GALEMEET_CONFIG names it): %w", err)
	}
	cluster, err := Parse(content)
	if err == nil {
		cluster.resolveHosts(net.DefaultResolver.LookupNetIP)
		err = cluster.Validate()
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	cluster.Path, cluster.Directory = path, filepath.Dir(path)
	return cluster, nil
}

// Parse decodes and validates the content of a cluster file.
func Parse(content []byte) (*Cluster, error) {
	cluster := NewCluster()
	if err := cluster.decode(content); err != nil {
		return nil, yamlfile.AddWhitespaceHint(err, content)
	}
	return cluster, yamlfile.AddWhitespaceHint(cluster.Validate(), content)
}

func (c *Cluster) decode(content []byte) error {
	root, err := yamlfile.ParseDocument(content)
	if err != nil {
		return err
	}
	// This refuses a recursive alias, which checkSchema would follow without end.
	if err := root.Decode(new(any)); err != nil {
		return err
	}
	if err := checkSchema(root, "", reflect.TypeFor[Cluster]()); err != nil {
		return err
	}
	return root.Decode(c)
}

// Write stores the cluster file at path.
func (c *Cluster) Write(path string) error {
	content, err := yaml.Marshal(c)
	if err != nil {
		return err
	}
	return os.WriteFile(path, content, 0o644)
}

// ResolvePath interprets a path from the cluster file.
func (c *Cluster) ResolvePath(path string) string {
	if filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(c.Directory, path)
}
