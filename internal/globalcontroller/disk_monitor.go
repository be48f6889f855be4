package globalcontroller

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/clusternet"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/node"
	"github.com/galewood-learning/galemeet/internal/pki"
	"github.com/galewood-learning/galemeet/internal/store"
	"github.com/galewood-learning/galemeet/internal/store/diskprobe"
)

const (
	diskProbeInterval = 250 * time.Millisecond
	// diskTransferInterval separates one replica's transfers. The leadership returns to a slow disk if the
	// other replicas resign for another cause, and a slow leader serves better than a changing one.
	diskTransferInterval = time.Minute
)

// diskMonitor transfers the leadership away from a slow disk, and answers the probes of another leader.
type diskMonitor struct {
	clusterpb.UnimplementedStoreDiskServer
	environment *node.Environment
	prober      diskprobe.Prober
	// canLead is true while monitorDisk runs.
	canLead atomic.Bool
}

// ProbeDisk implements clusterpb.StoreDiskServer.
func (m *diskMonitor) ProbeDisk(ctx context.Context, _ *clusterpb.ProbeDiskRequest) (*clusterpb.ProbeDiskResponse, error) {
	if err := clusternet.RequireCallerRole(ctx, pki.RoleGlobalController); err != nil {
		return nil, err
	}
	if !m.canLead.Load() {
		return nil, status.Error(codes.Unavailable, "the store member is not running")
	}
	latency, err := m.prober.MeasureLatency()
	return &clusterpb.ProbeDiskResponse{LatencyNs: int64(latency.Max)}, err
}

// monitorDisk probes the disk whenever member leads, until ctx ends.
func (m *diskMonitor) monitorDisk(ctx context.Context, member *store.Member) error {
	return node.RunPerTopology(ctx, m.environment, m.environment.ListGlobalControllers, func(ctx context.Context, controllers []config.GlobalController) error {
		return m.compareWithFollowers(ctx, member, controllers)
	})
}

func (m *diskMonitor) compareWithFollowers(ctx context.Context, member *store.Member, controllers []config.GlobalController) error {
	followers := map[string]*grpc.ClientConn{}
	defer func() {
		for _, connection := range followers {
			_ = connection.Close() // It fails only if it is already closed.
		}
	}()
	for _, controller := range controllers {
		if controller.Name == m.environment.Name {
			continue
		}
		connection, err := m.environment.Network.Dial(controller.Address, pki.RoleGlobalController)
		if err != nil {
			return fmt.Errorf("dial global controller %q: %w", controller.Name, err)
		}
		followers[controller.Name] = connection
	}
	m.canLead.Store(true)
	defer m.canLead.Store(false)
	for ctx.Err() == nil && member.WaitForLeadership(ctx, true) == nil {
		if successorNames := m.waitForSuccessors(ctx, member, followers); successorNames != nil {
			if err := member.TransferLeadershipTo(ctx, successorNames); err != nil {
				m.environment.Logger.Error("the leadership was not transferred", "error", err)
			}
			clock.Sleep(ctx, diskTransferInterval)
		}
	}
	return ctx.Err()
}

// waitForSuccessors returns the names of the followers with faster disks, or nil once ctx or member's leadership has ended.
func (m *diskMonitor) waitForSuccessors(ctx context.Context, member *store.Member, followers map[string]*grpc.ClientConn) []string {
	comparison := diskprobe.Comparison{MemberCount: len(followers) + 1}
	for round := (diskprobe.Round{}); ctx.Err() == nil && member.IsLeader(); {
		if round.IsLeaderSlow() {
			round = m.probeDisks(ctx, followers)
		} else {
			round = m.probeDisks(ctx, nil)
		}
		if successorNames := comparison.AddRound(round); successorNames != nil && member.IsLeader() {
			m.environment.Logger.Warn("transferring the leadership", "cause", "the disk is slow", "latency", round.LeaderLatency, "successors", successorNames)
			return successorNames
		}
		clock.Sleep(ctx, round.StartTime+diskProbeInterval-round.EndTime)
	}
	return nil
}

// probeDisks omits the followers that answer later than the own disk.
func (m *diskMonitor) probeDisks(ctx context.Context, followers map[string]*grpc.ClientConn) diskprobe.Round {
	ctx, cancel := context.WithCancel(ctx)
	round := diskprobe.Round{StartTime: clock.ReadBootTime(), FollowerLatencies: map[string]time.Duration{}}
	var mutex sync.Mutex
	var requests sync.WaitGroup
	for name, connection := range followers {
		requests.Go(func() {
			if response, err := clusterpb.NewStoreDiskClient(connection).ProbeDisk(ctx, &clusterpb.ProbeDiskRequest{}); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				round.FollowerLatencies[name] = time.Duration(response.GetLatencyNs())
			}
		})
	}
	// A disk that refuses writes stops the member, so an error needs no transfer.
	if latency, err := m.prober.MeasureLatency(); err == nil {
		round.LeaderLatency = latency.Min
	}
	cancel()
	requests.Wait()
	round.EndTime = clock.ReadBootTime()
	return round
}
