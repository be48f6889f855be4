package recovery

import (
	"context"
	"fmt"
	"slices"

	"google.golang.org/grpc"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/clusternet"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/node"
	"github.com/galewood-learning/galemeet/internal/pki"
	"github.com/galewood-learning/galemeet/internal/store"
)

// peer is the manager of another member.
type peer struct {
	// name is unique among a member's peers and the member itself.
	name        string
	peerAddress string
	client      clusterpb.StoreRecoveryClient
}

// findPeer returns the one of peers that has name.
func findPeer(peers []peer, name string) peer {
	return peers[slices.IndexFunc(peers, func(candidate peer) bool { return candidate.name == name })]
}

// dialPeers returns a client for every global controller of the cluster file except excludedName.
func dialPeers(environment *node.Environment, excludedName string) (peers []peer, closePeers func(), err error) {
	return dialMembers(environment.Network, environment.GetShardNumber(), listPeers(environment.Config.GlobalControllers, nil, excludedName))
}

// listPeers returns configured without excludedName, followed by the others of recorded.
func listPeers(configured, recorded []config.GlobalController, excludedName string) (members []config.GlobalController) {
	for index, member := range config.MergeGlobalControllers(configured, recorded) {
		if index >= len(configured) {
			member.Name += " at " + member.Address // A moved controller keeps its name.
		} else if member.Name == excludedName {
			continue
		}
		members = append(members, member)
	}
	return members
}

// dialMembers returns a client for each of members. Only a member of the group with shardNumber answers it.
func dialMembers(network *clusternet.Network, shardNumber int, members []config.GlobalController) (peers []peer, closePeers func(), err error) {
	var connections []*grpc.ClientConn
	closePeers = func() {
		for _, connection := range connections {
			_ = connection.Close() // It fails only if it is already closed.
		}
	}
	for _, member := range members {
		connection, err := network.Dial(member.Address, pki.RoleGlobalController)
		if err != nil {
			closePeers()
			return nil, nil, fmt.Errorf("dial global controller %q: %w", member.Name, err)
		}
		connections = append(connections, connection)
		client := clusterpb.NewStoreRecoveryClient(groupConnection{connection, grpc.PerRPCCredentials(store.FormatGroupName(shardNumber))})
		peers = append(peers, peer{name: member.Name, peerAddress: member.StorePeerAddress, client: client})
	}
	return peers, closePeers, nil
}

// groupConnection adds a store.GroupName to each call.
type groupConnection struct {
	connection *grpc.ClientConn
	groupName  grpc.CallOption
}

func (c groupConnection) Invoke(ctx context.Context, method string, request, response any, options ...grpc.CallOption) error {
	return c.connection.Invoke(ctx, method, request, response, append(options, c.groupName)...)
}

func (c groupConnection) NewStream(ctx context.Context, description *grpc.StreamDesc, method string, options ...grpc.CallOption) (grpc.ClientStream, error) {
	return c.connection.NewStream(ctx, description, method, append(options, c.groupName)...)
}

// authorizeCaller returns an error unless the request of ctx is from one of allowedRoles, and for this member's group.
func (m *Manager) authorizeCaller(ctx context.Context, allowedRoles ...pki.Role) error {
	if err := clusternet.RequireCallerRole(ctx, allowedRoles...); err != nil {
		return err
	}
	return m.options.GroupName.CheckRequest(ctx)
}

// resolvePeers looks up the DNS names that have not resolved so far. The member must not have started.
func (m *Manager) resolvePeers() error {
	if m.configured.CheckResolved() == nil {
		return nil
	}
	resolved := m.configured.Resolve(m.lookUpHost)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.configured, m.options.Peers = resolved, listRaftPeers(resolved.GlobalControllers)
	identity, err := computeIdentity(m.options)
	if err == nil {
		m.identity = identity
	}
	return err
}

func listRaftPeers(members []config.GlobalController) (peers []store.Peer) {
	for _, member := range members {
		peers = append(peers, store.Peer{Name: member.Name, Address: member.StorePeerAddress})
	}
	return peers
}
