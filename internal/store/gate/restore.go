package gate

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"strconv"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/pkg/v3/traceutil"
	"go.etcd.io/etcd/server/v3/etcdserver/cindex"
	etcdlease "go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.uber.org/zap"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/fileowner"
	"github.com/galewood-learning/galemeet/internal/lease"
	"github.com/galewood-learning/galemeet/internal/node"
	"github.com/galewood-learning/galemeet/internal/pki"
	"github.com/galewood-learning/galemeet/internal/store"
)

const (
	// probeTimeout bounds Restore's requests to nodes that are probably down.
	probeTimeout = 2 * time.Second
	// restoreIndexCount is half of the Raft indexes of a generation. The other half remains for the entries after the restore.
	restoreIndexCount = 1 << 39
)

// RestoreOptions configures Restore.
type RestoreOptions struct {
	BackupPath string
	// Name and DataDirectory select the global controller that receives the backup.
	Name          string
	DataDirectory string
	// MinGeneration is needed if the cluster reached a generation that neither the
	// backup, the data directory nor a running zone controller records.
	MinGeneration uint64
	// KeepsAPITokens leaves the API tokens valid that the backup does not list as revoked. By default all
	// earlier ones are revoked, because nothing records which of them were revoked after the backup.
	KeepsAPITokens bool
}

// Restore replaces one stopped member's data with a backup under a new cluster
// generation, which it returns. The other members copy it when they start, and
// the new generation fences every earlier epoch and incarnation.
func Restore(ctx context.Context, environment *node.Environment, options RestoreOptions) (generation uint64, err error) {
	// The member could not read the restored files, and the others would start without them.
	if userID, isFound := fileowner.FindOtherUser(options.DataDirectory); isFound {
		return 0, fmt.Errorf("data directory %s belongs to user %d; run the restore as that user", options.DataDirectory, userID)
	}
	memberOptions, err := completeOptions(environment.Config, options.Name, store.MemberOptions{})
	if err != nil {
		return 0, err
	}
	identity, err := computeIdentity(memberOptions)
	if err != nil {
		return 0, err
	}
	if err := requireStoppedControllers(ctx, environment); err != nil {
		return 0, err
	}
	directory := dataDirectory(options.DataDirectory)
	if err := directory.completeInterruptedInstall(); err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, directory.removeStaging()) }()
	if err := stageBackup(directory, options.BackupPath); err != nil {
		return 0, fmt.Errorf("read backup %s: %w", options.BackupPath, err)
	}
	// An unreadable directory is the usual reason for a restore.
	previous, _, _ := directory.readState()
	minGeneration := max(options.MinGeneration, previous.currentTerm>>generationTermShift+1, findVoterGeneration(ctx, environment)+1)
	base, generation, err := rewriteDatabase(ctx, directory.getDatabasePath(stagingDirectory), identity, minGeneration, options.KeepsAPITokens)
	if err != nil {
		return 0, fmt.Errorf("restore backup %s: %w", options.BackupPath, err)
	}
	if err := directory.stageLog(identity, raftState{currentTerm: base.term, base: base}); err != nil {
		return 0, err
	}
	return generation, directory.installStaging()
}

func requireStoppedControllers(ctx context.Context, environment *node.Environment) error {
	peers, closePeers, err := dialGates(environment, "")
	if err != nil {
		return err
	}
	defer closePeers()
	if statuses := collectStatuses(ctx, peers, &clusterpb.GetLogStatusRequest{}); len(statuses) > 0 {
		return fmt.Errorf("global controller %q is running; stop all global controllers before a restore", statuses[0].name)
	}
	return nil
}

// findVoterGeneration returns the highest generation that a running zone controller knows.
func findVoterGeneration(ctx context.Context, environment *node.Environment) uint64 {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	var mutex sync.Mutex
	var generation uint64
	var probes sync.WaitGroup
	for _, id := range lease.ListControllers(environment.Config.GetLeaseConfig().ListZones()...) {
		probes.Go(func() {
			connection, err := environment.Network.Dial(environment.Config.GetControllerAddress(id).String(), pki.RoleZoneController)
			if err != nil {
				return
			}
			defer connection.Close()
			// A controller that is down has no fences to keep, and counts as generation 0.
			response, _ := clusterpb.NewZoneControllerClient(connection).GetFences(ctx, &clusterpb.GetFencesRequest{})
			mutex.Lock()
			defer mutex.Unlock()
			generation = max(generation, store.GetGeneration(response.GetView().GetVersion()))
		})
	}
	probes.Wait()
	return generation
}

func stageBackup(directory dataDirectory, path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	information, err := file.Stat()
	if err != nil {
		return err
	}
	err = directory.createStagedDatabase(func(database *bufio.Writer) error { return extractDatabase(database, file, information.Size()) })
	if err == nil {
		err = verifyDatabase(directory.getDatabasePath(stagingDirectory))
	}
	return err
}

// rewriteDatabase gives the database at path a new generation and the members of
// identity, and returns its new Raft position.
func rewriteDatabase(ctx context.Context, path string, identity clusterIdentity, minGeneration uint64, keepsAPITokens bool) (base position, generation uint64, err error) {
	database := backend.NewDefaultBackend(zap.NewNop(), path)
	defer func() { err = errors.Join(err, database.Close()) }()
	if generation, err = raiseGeneration(ctx, database, minGeneration, keepsAPITokens); err != nil {
		return position{}, 0, err
	}
	members := schema.NewMembershipBackend(zap.NewNop(), database)
	if err := members.TrimMembershipFromBackend(); err != nil {
		return position{}, 0, err
	}
	for _, member := range identity.members {
		members.MustSaveMemberToBackend(member)
	}
	transaction := database.BatchTx()
	transaction.LockOutsideApply()
	schema.MustUnsafeSaveConfStateToBackend(zap.NewNop(), transaction, identity.getConfState())
	// An alarm names a member that may no longer exist to clear it.
	transaction.UnsafeDeleteBucket(schema.Alarm)
	restoreTime := time.Now()
	transaction.UnsafePut(schema.Meta, []byte(restoreIDKey), binary.BigEndian.AppendUint64(nil, uint64(restoreTime.UnixNano())))
	transaction.Unlock()
	// Raft takes logs with equal positions for equal, so each restore of one generation gets its own index.
	base = position{term: generation << generationTermShift, index: store.NewVersion(generation, restoreTime.UnixMilli()%restoreIndexCount)}
	cindex.UpdateConsistentIndexForce(transaction, base.index, base.term)
	database.ForceCommit()
	return base, generation, nil
}

func raiseGeneration(ctx context.Context, database backend.Backend, minGeneration uint64, keepsAPITokens bool) (uint64, error) {
	keys := mvcc.NewStore(zap.NewNop(), database, &etcdlease.FakeLessor{}, mvcc.StoreConfig{})
	defer keys.Close()
	result, err := keys.Range(ctx, []byte(store.GenerationKey), nil, mvcc.RangeOptions{})
	if err != nil || len(result.KVs) == 0 {
		return 0, errors.Join(err, fmt.Errorf("key %q is absent", store.GenerationKey))
	}
	backupGeneration, err := strconv.ParseUint(string(result.KVs[0].Value), 10, 64)
	generation := max(backupGeneration+1, minGeneration)
	if err != nil || generation > store.MaxGeneration {
		return 0, fmt.Errorf("generation %q cannot be raised to %d; the limit is %d", result.KVs[0].Value, generation, store.MaxGeneration)
	}
	nodes, err := keys.Range(ctx, []byte(store.NodePrefix), []byte(clientv3.GetPrefixRangeEnd(store.NodePrefix)), mvcc.RangeOptions{Limit: 1})
	if err != nil {
		return 0, err
	}
	write := keys.Write(traceutil.TODO())
	write.Put([]byte(store.GenerationKey), []byte(store.FormatGeneration(generation)), etcdlease.NoLease)
	if len(nodes.KVs) == 0 { // Otherwise their registrations start the hold.
		write.Put([]byte(store.RestoreHoldKey), nil, etcdlease.NoLease)
	}
	if !keepsAPITokens {
		write.Put([]byte(store.TokenCutoffKey), strconv.AppendInt(nil, time.Now().Unix(), 10), etcdlease.NoLease)
	}
	write.End()
	keys.Commit()
	return generation, nil
}
