package recovery

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/clusternet"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/node"
	"github.com/galewood-learning/galemeet/internal/pki"
	"github.com/galewood-learning/galemeet/internal/sharding"
	"github.com/galewood-learning/galemeet/internal/store"
)

// The moving meetings wait until the new shard serves, and an addition cannot be canceled once a member starts. The members
// first use their ports, their disks and most of their paths during that wait, so they are checked before it.

// diskCheckTimeout leaves the rest of statusTimeout for the response.
const diskCheckTimeout = 2 * time.Second

// CheckShardAddition implements clusterpb.StoreRecoveryServer.
func (m *Manager) CheckShardAddition(ctx context.Context, request *clusterpb.CheckShardAdditionRequest) (*clusterpb.CheckShardAdditionResponse, error) {
	if err := m.authorizeCaller(ctx, pki.RoleOperator, pki.RoleGlobalController); err != nil {
		return nil, err
	}
	if m.firstStart != nil {
		if err := cmp.Or(m.checkNewShardMember(ctx, request.GetDatabaseBytes()), m.checkConfiguredPeers(request.GetAddresses())); err != nil {
			return nil, status.Error(codes.FailedPrecondition, err.Error())
		}
	}
	return m.environment.Network.CheckPaths(ctx, request), nil
}

func (m *Manager) checkNewShardMember(ctx context.Context, databaseBytes int64) error {
	if err := m.reservePorts(); err != nil {
		return err
	}
	if !store.HasRoomForCopy(string(m.directory), databaseBytes) {
		return fmt.Errorf("its disk has no room for a log and a database of %d bytes", databaseBytes)
	}
	if err := m.checkDiskWrite(); err != nil {
		return err
	}
	global, err := store.NewClusterClient(m.firstStart.environment)
	if err != nil {
		return err
	}
	defer global.Close()
	ctx, cancel := context.WithTimeout(ctx, clusternet.PathCheckTimeout)
	defer cancel()
	if _, err := global.ReadEntry(ctx, store.ShardAdditionKey); err != nil {
		return fmt.Errorf("it cannot read from the global controllers of its cluster file: %w", err)
	}
	return nil
}

// checkDiskWrite returns an error unless the data directory syncs a file within diskCheckTimeout.
func (m *Manager) checkDiskWrite() error {
	result := make(chan error, 1)
	go func() {
		_, err := m.diskProber.MeasureLatency()
		result <- err
	}()
	select {
	case err := <-result:
		return err
	case <-time.After(diskCheckTimeout):
		return fmt.Errorf("its disk has not completed a write within %v", diskCheckTimeout)
	}
}

// checkConfiguredPeers returns an error if the member's cluster file has a peer address that is not among addresses. See requireRecordedMembers.
func (m *Manager) checkConfiguredPeers(addresses []string) error {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	for _, member := range m.configured.GlobalControllers {
		if !slices.Contains(addresses, member.StorePeerAddress) {
			return fmt.Errorf("it has the peer %q at %s; restart it with the command's cluster file", member.Name, member.StorePeerAddress)
		}
	}
	return nil
}

// reservePorts listens on the store addresses of a member that has not started, and closes each connection to them.
func (m *Manager) reservePorts() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.member != nil || m.isClosed || len(m.portListeners) > 0 {
		return nil
	}
	// The start would wait for these names too.
	if err := m.configured.CheckResolved(); err != nil {
		return err
	}
	own := m.configured.FindGlobalController(m.options.Name)
	for _, address := range []string{own.StoreClientAddress, own.StorePeerAddress} {
		listener, err := net.Listen("tcp", address)
		if err != nil {
			m.releasePortsLocked()
			return err
		}
		m.portListeners = append(m.portListeners, listener)
		go func() {
			for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
				_ = connection.Close() // It has carried no data.
			}
		}()
	}
	return nil
}

func (m *Manager) releasePortsLocked() {
	for _, listener := range m.portListeners {
		_ = listener.Close() // It fails only if it is already closed.
	}
	m.portListeners = nil
}

// waitForAdditionCheck repeats checkAddition until it passes. Once ctx has ended, it returns the error of the last complete one.
func waitForAdditionCheck(ctx context.Context, environment *node.Environment, global *store.Client, shardNumber int, members []config.GlobalController, sources []seedSource) (lastErr error) {
	for isActive := true; isActive; isActive = clock.Sleep(ctx, retryInterval) {
		err := checkAddition(ctx, environment, global, shardNumber, members, sources)
		if err == nil {
			return nil
		}
		if deadline, hasDeadline := ctx.Deadline(); lastErr == nil || ctx.Err() == nil && (!hasDeadline || time.Now().Before(deadline)) {
			lastErr = err
		}
	}
	return lastErr
}

// checkAddition needs every new member, but only one member of each source and a majority of the global controllers.
func checkAddition(ctx context.Context, environment *node.Environment, global *store.Client, shardNumber int, members []config.GlobalController, sources []seedSource) error {
	var databaseBytes int64
	var memberTargets, globalTargets [][]string
	for _, source := range sources {
		sourceBytes, err := source.readDatabaseBytes(ctx, global)
		if err != nil {
			return err
		}
		var addresses, clientAddresses []string
		for _, member := range source.members {
			addresses, clientAddresses = append(addresses, member.Address), append(clientAddresses, member.StoreClientAddress)
		}
		databaseBytes, memberTargets = max(databaseBytes, sourceBytes), append(memberTargets, addresses, clientAddresses)
	}
	for _, member := range members {
		memberTargets = append(memberTargets, []string{member.Address}, []string{member.StorePeerAddress})
		globalTargets = append(globalTargets, []string{member.StoreClientAddress})
	}
	if errs := checkMembers(ctx, environment, shardNumber, members, memberTargets, databaseBytes); len(errs) > 0 {
		return errs[0]
	}
	controllers := environment.ListGlobalControllers()
	if errs := checkMembers(ctx, environment, sharding.GlobalGroup, controllers, globalTargets, 0); len(controllers)-len(errs) <= len(controllers)/2 {
		return errs[0]
	}
	return checkGateways(ctx, environment, global, slices.Concat(globalTargets...))
}

// checkGateways returns an error if a registered gateway reports that it does not reach all of addresses. One that does not answer may have failed.
func checkGateways(ctx context.Context, environment *node.Environment, global *store.Client, addresses []string) error {
	registrations, err := global.Read(ctx, store.NodePrefix)
	if err != nil {
		return err
	}
	// The end of ctx must not make a gateway count as failed while it still waits for a blocked path.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), statusTimeout)
	defer cancel()
	var checks errgroup.Group
	for _, entry := range registrations.Entries {
		checks.Go(func() error {
			var record clusterpb.NodeRecord
			if err := store.DecodeRecord(entry.Value, &record); err != nil || record.Node.GetRole() != clusterpb.NodeRole_NODE_ROLE_GATEWAY {
				return err
			}
			connection, err := environment.Network.Dial(record.Node.ControlAddress, pki.RoleGateway)
			if err != nil {
				return err
			}
			defer connection.Close()
			response, err := clusterpb.NewGatewayPathsClient(connection).CheckShardAddition(ctx, &clusterpb.CheckShardAdditionRequest{Addresses: addresses})
			missed := slices.IndexFunc(addresses, func(address string) bool { return !slices.Contains(response.GetReachedAddresses(), address) })
			switch code := status.Code(err); {
			case code == codes.Unavailable || code == codes.DeadlineExceeded:
			case err != nil:
				return fmt.Errorf("gateway %q: %w", record.Node.Name, err)
			case missed >= 0:
				return fmt.Errorf("gateway %q cannot connect to %s; check the firewalls", record.Node.Name, addresses[missed])
			}
			return nil
		})
	}
	return checks.Wait()
}

func (s seedSource) readDatabaseBytes(ctx context.Context, global *store.Client) (databaseBytes int64, _ error) {
	err := global.GetShards().GetClient(s.shardNumber).Retry(ctx, func(ctx context.Context, member *clientv3.Client) error {
		response, err := etcdserverpb.NewMaintenanceClient(member.ActiveConnection()).Status(ctx, &etcdserverpb.StatusRequest{})
		databaseBytes = response.GetDbSizeInUse()
		return err
	})
	if err != nil {
		return 0, fmt.Errorf("shard %d reports no size: %w", s.shardNumber, err)
	}
	return databaseBytes, nil
}

// checkMembers returns an error for each of members that fails CheckShardAddition, or reaches no address of one of targets.
// A member's own failure precedes the failed paths, which it can have caused.
func checkMembers(ctx context.Context, environment *node.Environment, shardNumber int, members []config.GlobalController, targets [][]string, databaseBytes int64) []error {
	peers, closePeers, err := dialMembers(environment.Network, shardNumber, members)
	if err != nil {
		return slices.Repeat([]error{err}, len(members))
	}
	defer closePeers()
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	memberErrs, pathErrs := make([]error, len(peers)), make([]error, len(peers))
	var checks sync.WaitGroup
	for index, member := range peers {
		checks.Go(func() {
			response, err := member.client.CheckShardAddition(ctx, &clusterpb.CheckShardAdditionRequest{Addresses: slices.Concat(targets...), DatabaseBytes: databaseBytes})
			isReached := func(address string) bool { return slices.Contains(response.GetReachedAddresses(), address) }
			if err != nil {
				memberErrs[index] = fmt.Errorf("member %q is not ready: %s", member.name, status.Convert(err).Message())
			} else if missed := slices.IndexFunc(targets, func(addresses []string) bool { return !slices.ContainsFunc(addresses, isReached) }); missed >= 0 {
				pathErrs[index] = fmt.Errorf("member %q cannot connect to %s; check the firewalls", member.name, strings.Join(targets[missed], " or "))
			}
		})
	}
	checks.Wait()
	return slices.DeleteFunc(append(memberErrs, pathErrs...), func(err error) bool { return err == nil })
}
