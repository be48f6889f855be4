// Package clusteradmin is the operator's side of the stored topology: it plans and submits changes, and finds unready controllers.
package clusteradmin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/node"
)

const (
	pollInterval = 100 * time.Millisecond
	// leaderTimeout outlasts several elections.
	leaderTimeout = 10 * time.Second
)

// callLeader repeats call while there is no global leader, and decodes its response.
func callLeader(ctx context.Context, call func(context.Context) (*clusterpb.TopologyProgress, error)) (*config.StoredTopology, []string, error) {
	deadline := time.Now().Add(leaderTimeout)
	for {
		progress, err := call(ctx)
		if err == nil {
			topology, err := config.DecodeTopology(progress.Topology)
			return topology, progress.WaitReasons, err
		}
		if status.Code(err) != codes.Unavailable || time.Now().After(deadline) || !clock.Sleep(ctx, pollInterval) {
			return nil, nil, errors.New(status.Convert(err).Message())
		}
	}
}

// ReadTopology returns the stored topology, and what its unfinished change waits for.
func ReadTopology(ctx context.Context, environment *node.Environment) (topology *config.StoredTopology, waitReasons []string, err error) {
	return callLeader(ctx, func(ctx context.Context) (*clusterpb.TopologyProgress, error) {
		return clusterpb.NewTopologyEditorClient(environment.GlobalLeader).GetTopologyProgress(ctx, &clusterpb.GetTopologyProgressRequest{})
	})
}

// Plan is the change from the stored topology to that of an operator's cluster file.
type Plan struct {
	// Steps describes the change. It is empty if there is nothing to do.
	Steps []string
	// Warnings names the groups whose voters could not be read.
	Warnings []string
	// UnaddedShardCount is the number of shards that only the file has. The change omits them.
	UnaddedShardCount int

	environment *node.Environment
	// target has the version of the stored topology.
	target    config.StoredTopology
	lostNames []string
}

// ComputePlan compares the cluster file of environment with the stored topology.
func ComputePlan(ctx context.Context, environment *node.Environment, lostNames []string) (*Plan, error) {
	// The file may list only global controllers that the change adds.
	if err := environment.AdoptTopology(environment.FindZoneControllerTopology(ctx)); err != nil {
		return nil, err
	}
	stored, _, err := ReadTopology(ctx, environment)
	if err != nil {
		return nil, err
	}
	next, err := stored.WithTarget(&environment.Config.Topology, lostNames)
	if err != nil {
		return nil, err
	}
	plan := &Plan{environment: environment, target: config.StoredTopology{Topology: *next.Target, Version: stored.Version}, lostNames: lostNames}
	plan.UnaddedShardCount = len(environment.Config.Shards) - len(stored.Shards)
	if stored.IsChanging() {
		plan.Steps = append(plan.Steps, "continue from the present state of an unfinished change")
	}
	for _, name := range lostNames {
		plan.Steps = append(plan.Steps, fmt.Sprintf("declare %s lost: if it is only unreachable and still runs, a class can be split or get stale media", name))
	}
	plan.Steps = append(plan.Steps, stored.DescribeChanges(next.Target)...)
	plan.compareVoters(ctx, next)
	return plan, environment.CheckStopped(ctx, next.LostControllers)
}

// Submit stores the plan's target. It fails if the stored topology has changed since ComputePlan.
func (p *Plan) Submit(ctx context.Context) error {
	request := &clusterpb.SetTargetTopologyRequest{Target: p.target.EncodeRecord(), LostNames: p.lostNames}
	_, _, err := callLeader(ctx, func(ctx context.Context) (*clusterpb.TopologyProgress, error) {
		return clusterpb.NewTopologyEditorClient(p.environment.GlobalLeader).SetTargetTopology(ctx, request)
	})
	return err
}

// WaitForCompletion follows Submit. It calls reportWait for each new reason why the change waits.
func (p *Plan) WaitForCompletion(ctx context.Context, reportWait func(reason string)) error {
	var reported []string
	for clock.Sleep(ctx, pollInterval) {
		stored, reasons, err := ReadTopology(ctx, p.environment)
		switch {
		case ctx.Err() != nil:
			continue
		case err != nil:
			reasons = []string{err.Error()}
		case len(cmp.Or(stored.Target, &stored.Topology).DescribeChanges(&p.target.Topology)) > 0:
			return errors.New("another change or a restore has replaced this one")
		case !stored.IsChanging():
			return nil
		}
		for _, reason := range reasons {
			if !slices.Contains(reported, reason) {
				reportWait(reason)
			}
		}
		reported = reasons
	}
	return fmt.Errorf("the change is not complete, and the global leader continues it: %s", cmp.Or(strings.Join(reported, "; "), ctx.Err().Error()))
}
