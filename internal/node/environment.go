// Package node provides what every role's process has in common.
package node

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/netip"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/galewood-learning/galemeet/internal/clusternet"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/pki"
)

// Identity names a process.
type Identity struct {
	Role pki.Role
	Name string
	Zone string
	// Address is the IP address for traffic between nodes.
	Address netip.Addr
}

// Environment is passed to a role's Run function. The context of Run is canceled
// on SIGTERM; the role then drains and returns nil.
type Environment struct {
	Identity
	// Config is the cluster file. GetTopology supersedes its Topology.
	Config  *config.Cluster
	Secrets *pki.Secrets
	Network *clusternet.Network
	// GlobalLeader is the connection for clusterpb.NewGlobalControllerClient.
	GlobalLeader *clusternet.LeaderConnection
	Logger       *slog.Logger
	Metrics      *prometheus.Registry
	// StatusOutput, if set, gets one JSON Status line per change.
	StatusOutput io.Writer
	// Version is that of the binary.
	Version string

	status         atomic.Pointer[Status]
	readinessCheck atomic.Pointer[func() error]
	topology       atomic.Pointer[topologyUpdate]
	// topologyMutex serializes AdoptTopology.
	topologyMutex sync.Mutex
	// parent is nil unless SelectShardGroup has returned the environment.
	parent      *Environment
	shardNumber int
	// stopFollowing is nil before FollowTopology.
	stopFollowing func()
}

// Status is what a node tells its supervisor and its readiness endpoint.
type Status struct {
	// Ready means that the node serves its role.
	Ready bool `json:"ready"`
	// Reason says why the node is not ready, and is ignored otherwise.
	Reason string `json:"-"`
	// Leader is set on the global controller that leads.
	Leader bool `json:"leader,omitempty"`
	// ShardLeader is set on the member that leads its shard.
	ShardLeader bool `json:"shard_leader,omitempty"`
	// PublicURL is a gateway's base URL.
	PublicURL string `json:"public_url,omitempty"`
}

// NewEnvironment loads the secrets of a process. emulation is nil in production.
func NewEnvironment(identity Identity, cluster *config.Cluster, emulation *clusternet.Emulation, logger *slog.Logger) (*Environment, error) {
	if identity.Role != pki.RoleOperator {
		if err := config.ValidateName(identity.Name); err != nil {
			return nil, err
		}
		if identity.Role != pki.RoleRecorder && identity.Role != pki.RoleTURN && cluster.FindZone(identity.Zone) == nil {
			return nil, fmt.Errorf("zone %q is not in the cluster file", identity.Zone)
		}
	}
	secrets, err := pki.Load(cluster.ResolvePath(cluster.SecretsDirectory), identity.Role)
	if err != nil {
		return nil, err
	}
	network := clusternet.New(identity.Address, secrets, emulation)
	globalLeader, err := network.DialLeader(cluster.GlobalControllers)
	if err != nil {
		return nil, err
	}
	return &Environment{
		Identity:     identity,
		Config:       cluster,
		Secrets:      secrets,
		Network:      network,
		GlobalLeader: globalLeader,
		Logger:       logger.With("node", identity.Name),
		Metrics:      prometheus.NewRegistry(),
	}, nil
}

// SelectShardGroup returns the environment in which the members of shardNumber replace the global controllers.
// It shares the connections of e, and must not be closed.
func (e *Environment) SelectShardGroup(shardNumber int) *Environment {
	return &Environment{parent: e, shardNumber: shardNumber, Identity: e.Identity, Config: e.Config.SelectShardGroup(shardNumber), Secrets: e.Secrets, Network: e.Network, Logger: e.Logger.With("shard", shardNumber)}
}

// GetShardNumber returns the argument of SelectShardGroup, or sharding.GlobalGroup.
func (e *Environment) GetShardNumber() int { return e.shardNumber }

// SetStatus publishes the node's status. A role calls it when it becomes ready, and on each change.
func (e *Environment) SetStatus(status Status) {
	e = cmp.Or(e.parent, e)
	previous := e.status.Swap(&status)
	if e.StatusOutput != nil && (previous == nil || *previous != status) {
		// A supervisor that has exited also closes standard input, which ends the process.
		_ = json.NewEncoder(e.StatusOutput).Encode(status)
	}
}

// IsReady returns the last Status.Ready.
func (e *Environment) IsReady() bool {
	status := e.status.Load()
	return status != nil && status.Ready
}

// SetReadinessCheck makes /readyz fail while check returns an error, whatever the last Status says.
func (e *Environment) SetReadinessCheck(check func() error) { e.readinessCheck.Store(&check) }

func (e *Environment) checkReadiness() error {
	if status := cmp.Or(e.status.Load(), &Status{}); !status.Ready {
		return errors.New(cmp.Or(status.Reason, "not ready"))
	}
	if check := e.readinessCheck.Load(); check != nil {
		return (*check)()
	}
	return nil
}

// Close releases the environment's connections.
func (e *Environment) Close() error {
	if e.stopFollowing != nil {
		e.stopFollowing()
	}
	return e.GlobalLeader.Close()
}
