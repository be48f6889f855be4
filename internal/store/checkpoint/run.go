package checkpoint

import (
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/client/pkg/v3/types"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"google.golang.org/protobuf/proto"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/store"
)

const (
	// DefaultInterval bounds the log that a start replays. Each checkpoint costs one scan of the database (journal/store-checkpoints.md).
	DefaultInterval = 10 * time.Second
	// pollsPerInterval lets the two steps after a marker finish early in its interval.
	pollsPerInterval = 20
	// intervalsPerCompaction is how far a watch may fall behind before it needs a snapshot. A compaction blocks commits in short batches.
	intervalsPerCompaction = 6
	// intervalsPerMarkerTimeout is how long the leader waits for the votes on a marker. A member hashes the quota in a few seconds.
	intervalsPerMarkerTimeout = 6
)

// Options configures Run.
type Options struct {
	// Interval separates two markers.
	Interval time.Duration
	Logger   *slog.Logger
	// ReleaseLog is called once no checkpoint needs the log entries up to index.
	ReleaseLog func(index uint64)
}

// participant is one member's part of the protocol.
type participant struct {
	Options
	member *store.Member
	server *etcdserver.EtcdServer
	// vote is this member's hash for the last marker, unless voteErr is set. markerTime is when it found that marker.
	vote       *clusterpb.StoreCheckpoint
	voteErr    error
	markerTime time.Time
	// result is the last one that this member has found.
	result *clusterpb.StoreCheckpoint
	// sampledRevision was the store's at sampleTime, and expiredRevision at the sample before.
	sampledRevision, expiredRevision int64
	sampleTime                       time.Time
}

// Run makes member take part in checkpoints, and compact the store while it leads, until ctx ends. It returns
// early, with an error that wraps ErrCorrupt, if the member's database is corrupt and the member must stop.
func Run(ctx context.Context, member *store.Member, options Options) error {
	p := participant{Options: options, member: member, server: member.GetServer(), markerTime: time.Now()}
	for clock.Sleep(ctx, options.Interval/pollsPerInterval) && !isStopping(p.server) {
		// Any other error is a failed request, which the next step repeats.
		if err := RecoverCorruption(func() error { return p.runStep(ctx) }); errors.Is(err, ErrCorrupt) && !isStopping(p.server) {
			return err
		}
	}
	return nil
}

func (p *participant) runStep(ctx context.Context) error {
	found, err := readRecords(ctx, p.server.KV())
	if err != nil {
		return err
	}
	if err := p.acceptResult(found.result); err != nil {
		return err
	}
	if time.Since(p.sampleTime) >= intervalsPerCompaction*p.Interval {
		p.expiredRevision, p.sampledRevision, p.sampleTime = p.sampledRevision, p.server.KV().Rev(), time.Now()
	}
	if found.marker.GetMarkerId() != p.vote.GetMarkerId() {
		return p.computeVote(ctx, found.marker)
	}
	voterIDs := p.listVoterIDs()
	isPending := found.marker.GetRevision() > found.result.GetRevision()
	if voteKey := votePrefix + p.server.Cfg.Name; isPending && p.voteErr == nil && slices.Contains(voterIDs, p.server.MemberID()) && !proto.Equal(found.votes[voteKey], p.vote) {
		return p.putRecord(ctx, voteKey, p.vote)
	}
	if !p.member.IsLeader() {
		return nil
	}
	switch majorityVote := found.findMajorityVote(len(voterIDs)); {
	case majorityVote.GetRevision() > found.result.GetRevision():
		return p.commitResult(ctx, majorityVote)
	case time.Since(p.markerTime) < p.Interval:
		return nil
	case isPending && !errors.Is(p.voteErr, ErrCompacted):
		if time.Since(p.markerTime) < intervalsPerMarkerTimeout*p.Interval {
			return nil
		}
		p.Logger.Error("no majority of the store's members has equal databases; start all global controllers, then restart one at a time",
			"revision", found.marker.GetRevision())
	}
	return p.proposeMarker(ctx, found.marker)
}

// listVoterIDs omits learners, which may never have started.
func (p *participant) listVoterIDs() (ids []types.ID) {
	for _, member := range p.server.Cluster().Members() {
		if !member.IsLearner {
			ids = append(ids, member.ID)
		}
	}
	return ids
}

// acceptResult returns ErrCorrupt if result contradicts this member's vote. The other members then have a quorum without it.
func (p *participant) acceptResult(result *clusterpb.StoreCheckpoint) error {
	if result.GetRevision() > p.result.GetRevision() {
		// An export in progress may still need the previous checkpoint.
		p.ReleaseLog(p.result.GetPrecedingIndex())
		p.result = result
	}
	switch {
	case result == nil || result.GetMarkerId() != p.vote.GetMarkerId() || errors.Is(p.voteErr, ErrCompacted):
		return nil
	case p.voteErr != nil:
		return p.voteErr
	}
	return compareHash(p.vote.GetHash(), result)
}

func (p *participant) computeVote(ctx context.Context, marker *clusterpb.StoreCheckpoint) error {
	p.markerTime = time.Now()
	err := ViewServer(p.server, func(view View) (err error) {
		marker.Hash, err = view.ComputeHash(ctx, marker.CompactRevision, marker.Revision)
		return err
	})
	// A restore compacts the marker of its backup.
	if err != nil && !errors.Is(err, ErrCorrupt) && !errors.Is(err, ErrCompacted) {
		return err
	}
	p.vote, p.voteErr = marker, err
	return nil
}

// proposeMarker is guarded by previous, so that the compaction revisions of successive markers never decrease.
func (p *participant) proposeMarker(ctx context.Context, previous *clusterpb.StoreCheckpoint) error {
	p.markerTime = time.Now()
	value, err := store.EncodeRecord(&clusterpb.StoreCheckpoint{
		MarkerId: rand.Text(), PrecedingIndex: p.server.AppliedIndex(),
		CompactRevision: max(previous.GetCompactRevision(), p.server.KV().FirstRev(), p.expiredRevision),
	})
	if err != nil {
		return err
	}
	return p.member.GetClient().Attempt(ctx, func(ctx context.Context, etcd *clientv3.Client) error {
		_, err := etcd.Txn(ctx).If(clientv3.Compare(clientv3.ModRevision(markerKey), "=", previous.GetRevision())).Then(clientv3.OpPut(markerKey, value)).Commit()
		return err
	})
}

func (p *participant) commitResult(ctx context.Context, result *clusterpb.StoreCheckpoint) error {
	result.Membership = p.member.GetMembership()
	if err := p.putRecord(ctx, resultKey, result); err != nil || result.CompactRevision <= max(0, p.server.KV().FirstRev()) {
		return err
	}
	return p.member.GetClient().Attempt(ctx, func(ctx context.Context, etcd *clientv3.Client) error {
		if _, err := etcd.Compact(ctx, result.CompactRevision); !errors.Is(err, rpctypes.ErrCompacted) {
			return err
		}
		return nil
	})
}

func (p *participant) putRecord(ctx context.Context, key string, record *clusterpb.StoreCheckpoint) error {
	value, err := store.EncodeRecord(record)
	if err != nil {
		return err
	}
	return p.member.GetClient().Attempt(ctx, func(ctx context.Context, etcd *clientv3.Client) error {
		_, err := etcd.Put(ctx, key, value)
		return err
	})
}
