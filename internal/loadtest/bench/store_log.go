package bench

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/loadtest/history"
	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
	"github.com/galewood-learning/galemeet/internal/loadtest/storelog"
	"github.com/galewood-learning/galemeet/internal/node"
	"github.com/galewood-learning/galemeet/internal/pki"
	"github.com/galewood-learning/galemeet/internal/store"
)

// storeTimeout lets the store recover from a fault at the very end of the run.
const storeTimeout = 30 * time.Second

// connectToStore returns an operator's client that has completed a read.
func connectToStore(ctx context.Context, cluster *config.Cluster) (client *store.Client, disconnect func(), err error) {
	environment, err := node.NewEnvironment(node.Identity{Role: pki.RoleOperator}, cluster, nil, slog.New(slog.DiscardHandler))
	if err != nil {
		return nil, nil, err
	}
	environment.FollowTopology()
	if client, err = store.NewClusterClient(environment); err != nil {
		return nil, nil, errors.Join(err, environment.Close())
	}
	disconnect = func() { _, _ = client.Close(), environment.Close() }
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	if _, err := client.ReadGeneration(ctx); err != nil {
		disconnect()
		return nil, nil, fmt.Errorf("connect to the store: %w", err)
	}
	return client, disconnect, nil
}

// recordStoreLog records the store's commits while action runs, and its state afterwards.
func (r *run) recordStoreLog(ctx context.Context, client *store.Client, action func() error) (err error) {
	writer, err := history.NewWriter(r.HistoryDirectory, "store")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, writer.Close()) }()
	recorder, err := storelog.Start(ctx, client, prefixMeetingIDs(r.plan, r.settings.MeetingIDPrefix), writer, r.readClock)
	if err != nil {
		return fmt.Errorf("follow the store: %w", err)
	}
	defer recorder.Stop()
	if err := action(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	if err := recorder.Finish(ctx); err != nil {
		r.reportError(fmt.Errorf("read the store at the end of the run: %w", err))
	}
	return nil
}

// prefixMeetingIDs returns a plan whose meetings have the IDs under which the cluster knows them.
func prefixMeetingIDs(plan *scenario.Plan, prefix string) *scenario.Plan {
	prefixed := *plan
	prefixed.Meetings = nil
	for _, meeting := range plan.Meetings {
		renamed := *meeting
		renamed.ID = prefix + meeting.ID
		prefixed.Meetings = append(prefixed.Meetings, &renamed)
	}
	return &prefixed
}
