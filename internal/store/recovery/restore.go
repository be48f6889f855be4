package recovery

import (
	"bufio"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/pkg/v3/traceutil"
	etcdlease "go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/events"
	"github.com/galewood-learning/galemeet/internal/fileowner"
	"github.com/galewood-learning/galemeet/internal/lease"
	"github.com/galewood-learning/galemeet/internal/node"
	"github.com/galewood-learning/galemeet/internal/pki"
	"github.com/galewood-learning/galemeet/internal/sharding"
	"github.com/galewood-learning/galemeet/internal/store"
	"github.com/galewood-learning/galemeet/internal/store/checkpoint"
	"github.com/galewood-learning/galemeet/internal/store/migration"
)

const (
	// probeTimeout bounds Restore's requests to nodes that are probably down.
	probeTimeout = 2 * time.Second
	// restoreIndexCount is half of the Raft indexes of a generation. The other half remains for the entries after the restore.
	restoreIndexCount = 1 << 39
	// snapshotDirectory, in the data directory, holds the backup's history database during Restore.
	snapshotDirectory = "restored-history"
)

// RestoreOptions configures Restore.
type RestoreOptions struct {
	BackupPath string
	// Name and DataDirectory select the global controller that receives the backup.
	Name          string
	DataDirectory string
	// FindMinGeneration, which may be nil, covers the generations that neither the backup, the data
	// directory nor a running zone controller records. The restore of a shard does not call it.
	FindMinGeneration func(context.Context) (uint64, error)
	// KeepsAPITokens leaves the API tokens valid that the backup does not list as revoked. By default all
	// earlier ones are revoked, because nothing records which of them were revoked after the backup.
	KeepsAPITokens bool
	// CheckRelocation, which may be nil, can refuse a restore that may be a copy of a cluster that still exists: no global controller
	// has an address of the backup's, and neither the data directory nor a running zone controller has known a store.
	CheckRelocation func(context.Context) error
	// FindEnds, which may be nil, selects the lessons of the backup that the restore ends again.
	FindEnds EndFinder
	// ReadSummary, which may be nil, describes the history database. databaseID is that of RestoreHistory, or empty.
	ReadSummary func(ctx context.Context, databaseID string) events.DatabaseSummary
	// RestoreHistory, which may be nil, is the last step that can refuse the restore. databaseID names the database that the backup has attached.
	// snapshotPath has the output of the backup's AttachmentWriter, or is empty.
	RestoreHistory func(ctx context.Context, databaseID, snapshotPath string) error
}

// Restore replaces one stopped member's data with a backup under a new cluster
// generation, which it returns. The other members copy it when they start, and
// the new generation fences every earlier epoch and incarnation.
func Restore(ctx context.Context, environment *node.Environment, options RestoreOptions) (generation uint64, err error) {
	// The member could not read the restored files, and the others would start without them.
	if userID, isFound := fileowner.FindOtherUser(options.DataDirectory); isFound {
		return 0, fmt.Errorf("data directory %s belongs to user %d; run the restore as that user", options.DataDirectory, userID)
	}
	cluster := environment.Config
	_, shardNumber := cluster.FindStoreMember(options.Name)
	var requestedGeneration uint64
	if shardNumber != sharding.GlobalGroup {
		if requestedGeneration, err = readRestoreGeneration(ctx, environment, shardNumber); err != nil {
			return 0, err
		}
		environment = environment.SelectShardGroup(shardNumber)
	}
	memberOptions, err := completeOptions(environment.Config, options.Name, store.MemberOptions{})
	if err != nil {
		return 0, err
	}
	identity, err := computeIdentity(memberOptions)
	if err = errors.Join(err, environment.Config.CheckResolved()); err != nil {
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
	// An unreadable directory is the usual reason for a restore. Gateways and the audit logs have its revocations too.
	previous, _ := directory.readLog()
	var revocations []*mvccpb.KeyValue
	var reportedTime time.Time
	if shardNumber == sharding.GlobalGroup {
		revocations, reportedTime, _ = directory.readRevocations(ctx, previous)
	}
	var snapshotPath, databaseID string
	defer func() { err = errors.Join(err, os.RemoveAll(directory.getPath(snapshotDirectory))) }()
	err = stageBackup(directory, options.BackupPath, func(snapshot io.Reader) (err error) {
		snapshotPath, err = directory.saveSnapshot(snapshot)
		return err
	})
	if err != nil {
		return 0, fmt.Errorf("read backup %s: %w", options.BackupPath, err)
	}
	if shardNumber == sharding.GlobalGroup && options.FindMinGeneration != nil {
		if requestedGeneration, err = options.FindMinGeneration(ctx); err != nil {
			return 0, err
		}
	}
	minGeneration := max(requestedGeneration, previous.currentTerm>>generationTermShift+1)
	var mayBeCopy bool
	if shardNumber == sharding.GlobalGroup {
		voterGeneration := findVoterGeneration(ctx, environment)
		minGeneration, mayBeCopy = max(minGeneration, voterGeneration+1), voterGeneration == 0 && previous.currentTerm == 0
	}
	if err := advanceRevision(directory.getDatabasePath(stagingDirectory), time.Now()); err != nil {
		return 0, err
	}
	var backupRevision int64
	err = editKeys(directory.getDatabasePath(stagingDirectory), func(keys mvcc.KV, _ backend.Backend) (err error) {
		backupRevision = keys.Rev()
		if err := restoreShardRecords(ctx, keys, cluster, shardNumber); err != nil {
			return err
		}
		if mayBeCopy && options.CheckRelocation != nil && hasOnlyOtherControllers(ctx, keys, &cluster.Topology) {
			if err := options.CheckRelocation(ctx); err != nil {
				return err
			}
		}
		if err := repeatEnds(ctx, environment.Logger, keys, options.FindEnds); err != nil {
			return err
		}
		attached, err := keys.Range(ctx, []byte(events.DatabaseIDKey), nil, mvcc.RangeOptions{})
		if err != nil {
			return err
		}
		if len(attached.KVs) > 0 {
			databaseID = string(attached.KVs[0].Value)
		}
		writeRevocations(keys, revocations)
		writePeakTime(keys, reportedTime)
		if !options.KeepsAPITokens {
			if err := revokeEarlierTokens(ctx, keys, reportedTime); err != nil {
				return err
			}
		}
		generation, err = raiseGeneration(ctx, keys, minGeneration)
		if err == nil && shardNumber != sharding.GlobalGroup && generation != requestedGeneration {
			return fmt.Errorf("the shard has already had generation %d; if that is from this restore, start its members, and otherwise restore the global controllers with --min-generation %d", requestedGeneration, generation)
		}
		if err != nil || options.ReadSummary == nil {
			return err
		}
		return writeSummary(ctx, keys, shardNumber, generation, options.ReadSummary(ctx, databaseID))
	})
	if err == nil {
		err = directory.stagePendingRestore(ctx, identity, generation<<generationTermShift, backupRevision)
	}
	if err == nil && databaseID != "" && options.RestoreHistory != nil {
		err = options.RestoreHistory(ctx, databaseID, snapshotPath)
	}
	if err != nil {
		return 0, fmt.Errorf("restore backup %s: %w", options.BackupPath, err)
	}
	return generation, directory.installStaging()
}

// saveSnapshot writes the attachment of a backup to a file in snapshotDirectory.
func (d dataDirectory) saveSnapshot(snapshot io.Reader) (path string, _ error) {
	path = d.getPath(snapshotDirectory, "history.db")
	if err := errors.Join(os.RemoveAll(filepath.Dir(path)), os.Mkdir(filepath.Dir(path), directoryMode)); err != nil {
		return "", err
	}
	return path, writeSyncedFile(path, func(file *bufio.Writer) error {
		_, err := file.ReadFrom(snapshot)
		return err
	})
}

func requireStoppedControllers(ctx context.Context, environment *node.Environment) error {
	peers, closePeers, err := dialPeers(environment, "")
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

// stageBackup builds the staged database from the backup at path, with a migration if it needs one.
func stageBackup(directory dataDirectory, path string, restoreAttachment func(io.Reader) error) error {
	return readBackupFile(path, func(header string, content *bufio.Reader) error {
		stagedPath, err := directory.createStaging()
		if err != nil {
			return err
		}
		if header == migration.BackupHeader {
			return stageUnmigratedBackup(content, stagedPath)
		}
		if _, err := importState(stagedPath, func(send sendFunc) error { return readExport(content, send) }); err != nil {
			return err
		}
		if _, err := content.Peek(1); errors.Is(err, io.EOF) || restoreAttachment == nil {
			return nil
		}
		return restoreAttachment(content)
	})
}

func stageUnmigratedBackup(content io.Reader, stagedPath string) error {
	unmigratedPath := generatePartialPath(stagedPath)
	defer os.Remove(unmigratedPath)
	err := writeSyncedFile(unmigratedPath, func(file *bufio.Writer) error {
		_, err := file.ReadFrom(content)
		return err
	})
	if err != nil {
		return err
	}
	return viewDatabase(unmigratedPath, func(view checkpoint.View) error { return buildMigratedDatabase(view, stagedPath) })
}

// stagePendingRestore completes the staging directory, whose database this process has built, as the start of a new lineage with term.
func (d dataDirectory) stagePendingRestore(ctx context.Context, identity clusterIdentity, term uint64, compactRevision int64) (err error) {
	restoreTime := time.Now()
	// Raft takes logs with equal positions for equal, so each restore of one lineage gets its own index.
	base := position{term: term, index: store.NewVersion(term>>generationTermShift, restoreTime.UnixMilli()%restoreIndexCount)}
	state := raftState{currentTerm: term, base: base, restoreID: uint64(restoreTime.UnixNano())}
	if state.checkpoint, err = computeCheckpoint(ctx, d.getDatabasePath(stagingDirectory), compactRevision); err != nil {
		return err
	}
	return d.completeStaging(identity, state)
}

func raiseGeneration(ctx context.Context, keys mvcc.KV, minGeneration uint64) (uint64, error) {
	result, err := keys.Range(ctx, []byte(store.GenerationKey), nil, mvcc.RangeOptions{})
	if err != nil || len(result.KVs) == 0 {
		return 0, errors.Join(err, fmt.Errorf("key %q is absent", store.GenerationKey))
	}
	backupGeneration, err := store.ParseGeneration(store.UpgradeGeneration(result.KVs[0].Value))
	generation := max(backupGeneration+1, minGeneration)
	if err != nil || generation > store.MaxGeneration {
		return 0, fmt.Errorf("generation %q cannot be raised to %d; the limit is %d", result.KVs[0].Value, generation, store.MaxGeneration)
	}
	writeGeneration(keys, generation)
	return generation, nil
}

func writeGeneration(keys mvcc.KV, generation uint64) {
	write := keys.Write(traceutil.TODO())
	write.Put([]byte(store.GenerationKey), []byte(store.FormatGeneration(generation)), etcdlease.NoLease)
	write.Put([]byte(store.GenerationIDKey), []byte(rand.Text()), etcdlease.NoLease)
	// The first generation means that no running zone controller has known an earlier store.
	if generation > store.FirstGeneration {
		write.Put([]byte(store.RestoreHoldKey), nil, etcdlease.NoLease)
	}
	write.End()
	keys.Commit()
}

// writePeakTime keeps the age of the backup from counting as a downtime. replacedTime is the reportedTime of readRevocations.
func writePeakTime(keys mvcc.KV, replacedTime time.Time) {
	if !replacedTime.IsZero() {
		keys.Put([]byte(store.PeakTimeKey), strconv.AppendInt(nil, replacedTime.UnixMilli(), 10), etcdlease.NoLease)
	}
}
