// Package config reads and validates the cluster file that every node shares.
package config

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"

	"go.yaml.in/yaml/v3"

	"github.com/galewood-learning/galemeet/internal/yamlfile"
)

// FileName is the default name of the cluster file.
const FileName = "galemeet.yaml"

// Cluster is the content of the cluster file.
type Cluster struct {
	// SecretsDirectory holds the keys and certificates. A relative path starts at the cluster file.
	SecretsDirectory  string             `yaml:"secrets_directory"`
	GlobalControllers []GlobalController `yaml:"global_controllers"`
	Zones             []Zone             `yaml:"zones"`
	// Shards store the meetings, once galemeet shard add has added them.
	Shards []Shard `yaml:"shards,omitempty"`

	Forwarder Forwarder `yaml:"forwarder,omitempty"`
	Gateway   Gateway   `yaml:"gateway,omitempty"`
	History   History   `yaml:"history,omitempty"`
	Lease     Lease     `yaml:"lease,omitempty"`
	Placement Placement `yaml:"placement,omitempty"`

	// Directory contains the cluster file.
	Directory string `yaml:"-"`
}

// GlobalController is one replica of the global controller and the store. Addresses are ip:port.
type GlobalController struct {
	Name               string `yaml:"name"`
	Zone               string `yaml:"zone"`
	Address            string `yaml:"address"`
	StoreClientAddress string `yaml:"store_client_address"`
	StorePeerAddress   string `yaml:"store_peer_address"`
}

// ZoneRole says whether a zone always runs or starts on demand.
type ZoneRole string

// The zone roles.
const (
	ZoneRoleHome     ZoneRole = "home"
	ZoneRoleOverflow ZoneRole = "overflow"
)

// Zone is one failure domain of forwarders and gateways.
type Zone struct {
	Name        string           `yaml:"name"`
	Role        ZoneRole         `yaml:"role"`
	Controllers []ZoneController `yaml:"controllers"`
	// Provisioner starts and stops an overflow zone.
	Provisioner Provisioner `yaml:"provisioner,omitempty"`
}

// ZoneController is one lease voter. Its ip:port serves both gRPC over TCP and leases over UDP.
type ZoneController struct {
	Name    string `yaml:"name"`
	Address string `yaml:"address"`
}

// NewCluster returns a cluster with no nodes and the default of every setting.
func NewCluster() *Cluster {
	return &Cluster{
		SecretsDirectory: "secrets",
		Forwarder:        getDefaultForwarder(),
		Gateway:          getDefaultGateway(),
		Lease:            getDefaultLease(),
		Placement:        getDefaultPlacement(),
	}
}

// Load reads and validates the cluster file at path. An unknown key is an error.
func Load(path string) (*Cluster, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read cluster file (--config or GALEMEET_CONFIG names it): %w", err)
	}
	cluster, err := Parse(content)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	cluster.Directory = filepath.Dir(path)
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

// FindZone returns the zone with the name, or nil.
func (c *Cluster) FindZone(name string) *Zone {
	for index := range c.Zones {
		if c.Zones[index].Name == name {
			return &c.Zones[index]
		}
	}
	return nil
}

// FindGlobalController returns the global controller with the name, or nil.
func (c *Cluster) FindGlobalController(name string) *GlobalController {
	for index := range c.GlobalControllers {
		if c.GlobalControllers[index].Name == name {
			return &c.GlobalControllers[index]
		}
	}
	return nil
}

// FindZoneController returns the zone controller with the name and its zone, or two nils.
func (c *Cluster) FindZoneController(name string) (*ZoneController, *Zone) {
	for zoneIndex := range c.Zones {
		zone := &c.Zones[zoneIndex]
		for index := range zone.Controllers {
			if zone.Controllers[index].Name == name {
				return &zone.Controllers[index], zone
			}
		}
	}
	return nil, nil
}
