package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/node"
	"github.com/galewood-learning/galemeet/internal/pki"
	"github.com/galewood-learning/galemeet/internal/store"
)

const (
	// memberFailureTimeout is how long a member of a new shard may be silent, or keep failing, while the moving meetings wait for it.
	memberFailureTimeout = 3 * time.Second
	// minStallTimeout is how long one step of the copy of an empty store may take.
	minStallTimeout = 4 * time.Second
	// minStepBytesPerSecond is the lowest rate at which one step, such as a sync or a hash, processes the sources' data.
	minStepBytesPerSecond = 16 << 20
	// stallTimeoutFactor multiplies the timeout in each repeated attempt, so that slower members complete a later one.
	stallTimeoutFactor = 4
	// maxAdditionAttemptCount bounds how often one command makes meetings wait for a copy that keeps failing.
	maxAdditionAttemptCount = 3
	// additionRetryInterval is how often a new member looks for a canceled addition to repeat.
	additionRetryInterval = time.Second
)

// GetStartFailure implements clusterpb.StoreRecoveryServer.
func (m *Manager) GetStartFailure(ctx context.Context, _ *clusterpb.GetStartFailureRequest) (*clusterpb.GetStartFailureResponse, error) {
	failure := m.startFailure.Load()
	response := &clusterpb.GetStartFailureResponse{FailureId: failure.FailureId, Reason: failure.Reason, ProgressCount: m.progress.readCount()}
	return response, m.authorizeCaller(ctx, pki.RoleGlobalController)
}

// computeStallTimeout returns how long a member may report no progress during the addition of record.
func computeStallTimeout(record *clusterpb.ShardRecord) time.Duration {
	timeout := minStallTimeout + time.Duration(record.SourceBytes/minStepBytesPerSecond)*time.Second
	for attempt := uint32(1); attempt < record.AttemptCount; attempt++ {
		timeout *= stallTimeoutFactor
	}
	return timeout
}

// WaitForAdditionFailure returns the causes once the last shard of records has no majority of members that have not failed,
// or once ctx has ended. It has no timeout for a copy that makes progress, whose duration grows with the sources.
func WaitForAdditionFailure(ctx context.Context, environment *node.Environment, records []store.Entry) error {
	shards, err := store.AppendAddedShards(nil, records[len(records)-1:])
	var record clusterpb.ShardRecord
	if err = cmp.Or(err, store.DecodeRecord(records[len(records)-1].Value, &record)); err != nil {
		return err
	}
	members, closeMembers, err := dialMembers(environment.Network, len(records), shards[0].Members)
	if err != nil {
		return err
	}
	defer closeMembers()
	var monitors sync.WaitGroup
	defer monitors.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	failures := make(chan error, len(members))
	for _, member := range members {
		monitors.Go(func() {
			failures <- fmt.Errorf("member %q %w", member.name, waitForMemberFailure(ctx, member.client, computeStallTimeout(&record)))
		})
	}
	var errs []error
	for len(members)-len(errs) > len(members)/2 {
		errs = append(errs, <-failures)
	}
	return errors.Join(errs...)
}

// waitForMemberFailure returns once member has been silent for memberFailureTimeout, has had two failed attempts or restarts
// that far apart, or has reported no progress for stallTimeout.
func waitForMemberFailure(ctx context.Context, member clusterpb.StoreRecoveryClient, stallTimeout time.Duration) error {
	var failureID string
	var progressCount uint64
	var firstFailureTime, progressTime time.Time
	for answerTime := time.Now(); clock.Sleep(ctx, retryInterval); {
		requestContext, cancel := context.WithDeadline(ctx, answerTime.Add(memberFailureTimeout))
		response, err := member.GetStartFailure(requestContext, &clusterpb.GetStartFailureRequest{}, grpc.WaitForReady(true))
		if cancel(); err != nil {
			if time.Since(answerTime) >= memberFailureTimeout {
				return fmt.Errorf("has not answered for %v: %w", memberFailureTimeout, err)
			}
			continue
		}
		answerTime = time.Now()
		if failureID != "" && response.FailureId != failureID {
			if firstFailureTime = cmp.Or(firstFailureTime, answerTime); answerTime.Sub(firstFailureTime) >= memberFailureTimeout {
				return fmt.Errorf("keeps failing: %s", cmp.Or(response.Reason, "it has restarted"))
			}
		}
		if response.ProgressCount != progressCount || response.ProgressCount == 0 {
			progressTime = answerTime
		} else if answerTime.Sub(progressTime) >= stallTimeout {
			return fmt.Errorf("has made no progress for %v; check its disk, and its paths to its peers and the global controllers", stallTimeout)
		}
		failureID, progressCount = response.FailureId, response.ProgressCount
	}
	return ctx.Err()
}

// startAdditionRetries repeats a canceled addition of this member's shard as soon as all its checks pass, until stop is called.
// An addition therefore completes after a crash, also without the operator's command.
func (m *Manager) startAdditionRetries(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var task sync.WaitGroup
	// The addition needs every member, so one of them suffices for this.
	if m.environment.Config.GlobalControllers[0].Name == m.options.Name {
		task.Go(func() {
			warnings := rate.Sometimes{Interval: time.Minute}
			for clock.Sleep(ctx, additionRetryInterval) {
				if err := m.retryAddition(ctx); err != nil && ctx.Err() == nil {
					warnings.Do(func() { m.environment.Logger.Warn("the canceled shard addition cannot be repeated yet", "reason", err) })
				}
			}
		})
	}
	return func() {
		cancel()
		task.Wait()
	}
}

func (m *Manager) retryAddition(ctx context.Context) error {
	environment, shardNumber := m.firstStart.environment, m.firstStart.shardNumber
	global, err := store.NewClusterClient(environment)
	if err != nil {
		return err
	}
	defer global.Close()
	ctx, cancel := context.WithTimeout(ctx, transferIdleTimeout)
	defer cancel()
	layout, err := global.ReadShardLayout(ctx)
	// StartMember reports an outage of the global group.
	if layout.CanceledAddition.Version == 0 || len(layout.Records)+1 != shardNumber {
		return nil
	}
	var canceled clusterpb.ShardRecord
	if err = cmp.Or(err, store.DecodeRecord(layout.CanceledAddition.Value, &canceled)); err != nil {
		return err
	}
	// The cluster file of environment lacks the names that have resolved since the start.
	m.mutex.RLock()
	shard := config.Shard{Members: m.configured.GlobalControllers}
	m.mutex.RUnlock()
	if canceled.AttemptCount >= maxAdditionAttemptCount || !slices.Equal(canceled.ClientAddresses, listClientAddresses(shard)) {
		return nil
	}
	return beginAddition(ctx, environment, global, layout, shard, canceled.AttemptCount+1)
}
