package recovery

import (
	"bufio"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	"github.com/galewood-learning/galemeet/internal/store"
	"github.com/galewood-learning/galemeet/internal/store/checkpoint"
)

// The subdirectories of a data directory. Each has etcd's layout.
const (
	// memberDirectory is the one that etcd uses.
	memberDirectory = "member"
	// stagingDirectory receives a copy. It is never read after a restart.
	stagingDirectory = "staging"
	// replacedDirectory holds the previous memberDirectory during an install.
	replacedDirectory = "replaced"
	// previousDirectory is a data directory of its own. It holds the last memberDirectory that has served, until a later one has.
	previousDirectory = "previous"

	// Rosters hold personal data.
	fileMode      = 0o600
	directoryMode = 0o700
)

var errNoData = errors.New("data directory holds no store")

// dataDirectory is the path of a member's data directory.
type dataDirectory string

func (d dataDirectory) getPath(elements ...string) string {
	return filepath.Join(append([]string{string(d)}, elements...)...)
}

func (d dataDirectory) getDatabasePath(subdirectory string) string {
	return d.getPath(subdirectory, "snap", "db")
}

// diagnoseAbsentLog returns errNoData only if the member directory has no trace of a store that has had a leader.
func (d dataDirectory) diagnoseAbsentLog() error {
	if _, err := os.ReadDir(d.getPath(memberDirectory, "wal")); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	// A bootstrap creates the database before the log.
	var applied position
	err := viewDatabase(d.getDatabasePath(memberDirectory), func(view checkpoint.View) error {
		applied = readStoredPosition(view)
		return nil
	})
	if errors.Is(err, fs.ErrNotExist) || err == nil && applied.hasNeverHadLeader() {
		return errNoData
	}
	return errors.Join(fmt.Errorf("%s has a database and no log", d.getPath(memberDirectory)), err)
}

// findLastLogFile returns the path of the newest segment of the write-ahead log in subdirectory.
func (d dataDirectory) findLastLogFile(subdirectory string) (string, error) {
	names, err := d.listSegmentNames(subdirectory)
	if len(names) == 0 {
		return "", errors.Join(fmt.Errorf("%s has no log", d.getPath(subdirectory)), err)
	}
	return d.getPath(subdirectory, "wal", names[len(names)-1]), nil
}

func (d dataDirectory) readLogWriteTime() (time.Time, error) {
	path, err := d.findLastLogFile(memberDirectory)
	if err != nil {
		return time.Time{}, err
	}
	information, err := os.Stat(path)
	if err != nil {
		return time.Time{}, err
	}
	return information.ModTime(), nil
}

func (d dataDirectory) setStagedLogWriteTime(writeTime time.Time) error {
	path, err := d.findLastLogFile(stagingDirectory)
	if err != nil {
		return err
	}
	return os.Chtimes(path, time.Time{}, writeTime)
}

// findDatabase returns the path of the database of the stopped member that has log.
func (d dataDirectory) findDatabase(log raftState) string {
	// The member may have stopped while it installed a snapshot from its leader.
	if path := d.getPath(memberDirectory, "snap", fmt.Sprintf("%016x.snap.db", log.base.index)); fileutil.Exist(path) {
		return path
	}
	return d.getDatabasePath(memberDirectory)
}

// verifyMember returns an error unless the stopped member's database has the content of its last checkpoint.
func (d dataDirectory) verifyMember() error {
	log, err := d.readLog()
	if err != nil {
		return err
	}
	return viewDatabase(d.findDatabase(log), log.verifyCheckpoint)
}

// createStaging empties the staging directory, and returns the path for its database.
func (d dataDirectory) createStaging() (string, error) {
	path := d.getDatabasePath(stagingDirectory)
	return path, errors.Join(d.removeStaging(), d.makeRoomForCopy(), os.MkdirAll(filepath.Dir(path), directoryMode))
}

// completeStaging adds state to the staged database, which has the content of its checkpoint.
func (d dataDirectory) completeStaging(identity clusterIdentity, state raftState) error {
	if err := writeBase(d.getDatabasePath(stagingDirectory), identity, state); err != nil {
		return err
	}
	return d.stageLog(identity, state)
}

// stageLog writes state as the staged write-ahead log of the member of identity.
// The member's vote goes to itself, so it casts no second vote in that term.
func (d dataDirectory) stageLog(identity clusterIdentity, state raftState) error {
	metadata, err := proto.Marshal(&etcdserverpb.Metadata{NodeID: new(identity.memberID), ClusterID: new(identity.clusterID)})
	if err != nil {
		return err
	}
	log, err := wal.Create(zap.NewNop(), d.getPath(stagingDirectory, "wal"), metadata)
	if err != nil {
		return fmt.Errorf("create a log: %w", err)
	}
	if state.base.index > 0 {
		err = log.SaveSnapshot(&walpb.Snapshot{Index: new(state.base.index), Term: new(state.base.term), ConfState: identity.getConfState()})
	}
	if err == nil {
		hardState := &raftpb.HardState{Term: new(state.currentTerm), Vote: new(identity.memberID), Commit: new(max(state.commitIndex, state.base.index))}
		err = log.Save(hardState, state.entries)
	}
	if err = errors.Join(err, log.Close()); err != nil {
		return fmt.Errorf("write a log: %w", err)
	}
	return nil
}

// installStaging replaces the member directory with the staging directory. After
// a crash, completeInterruptedInstall leaves one of the two in place.
func (d dataDirectory) installStaging() error {
	err := syncDirectory(d.getPath(stagingDirectory))
	if err == nil {
		err = d.renameMemberToReplaced()
	}
	if err == nil {
		err = os.Rename(d.getPath(stagingDirectory), d.getPath(memberDirectory))
	}
	return errors.Join(err, d.completeInterruptedInstall())
}

func (d dataDirectory) renameMemberToReplaced() error {
	if err := os.RemoveAll(d.getPath(replacedDirectory)); err != nil {
		return err
	}
	if err := os.Rename(d.getPath(memberDirectory), d.getPath(replacedDirectory)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// completeInterruptedInstall restores the replaced directory if there is no
// member directory, and otherwise moves it into previousDirectory unless that is occupied.
// It deletes the disk reserve and what else an install has left.
func (d dataDirectory) completeInterruptedInstall() error {
	if err := os.MkdirAll(string(d), directoryMode); err != nil {
		return fmt.Errorf("create the data directory: %w", err)
	}
	if err := store.ReleaseDiskReserve(string(d)); err != nil {
		return err
	}
	if !fileutil.Exist(d.getPath(memberDirectory)) && fileutil.Exist(d.getPath(replacedDirectory)) {
		if err := os.Rename(d.getPath(replacedDirectory), d.getPath(memberDirectory)); err != nil {
			return err
		}
	}
	if err := syncDirectory(string(d)); err != nil {
		return err
	}
	if keptPath := d.getPath(previousDirectory, memberDirectory); fileutil.Exist(d.getPath(replacedDirectory)) && !fileutil.Exist(keptPath) {
		err := os.MkdirAll(d.getPath(previousDirectory), directoryMode)
		if err = errors.Join(err, os.Rename(d.getPath(replacedDirectory), keptPath), syncDirectory(d.getPath(previousDirectory))); err != nil {
			return err
		}
	}
	return errors.Join(os.RemoveAll(d.getPath(replacedDirectory)), os.RemoveAll(d.getPath(replayedFileName)), d.removeStaging())
}

// makeRoomForCopy deletes previousDirectory before the member has served, if the disk has no room for a further
// copy and the member directory is intact. The member could otherwise neither start nor receive a snapshot.
func (d dataDirectory) makeRoomForCopy() error {
	path := d.getDatabasePath(memberDirectory)
	if information, err := os.Stat(path); err == nil && fileutil.Exist(d.getPath(previousDirectory)) &&
		!store.HasRoomForCopy(string(d), information.Size()) && d.verifyMember() == nil {
		return os.RemoveAll(d.getPath(previousDirectory))
	}
	return nil
}

func (d dataDirectory) removeStaging() error { return os.RemoveAll(d.getPath(stagingDirectory)) }

// writeSyncedFile creates the file at path, and makes its content and name durable.
func writeSyncedFile(path string, write func(*bufio.Writer) error) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, fileMode)
	if err != nil {
		return err
	}
	writer := bufio.NewWriterSize(file, chunkBytes)
	if err = write(writer); err == nil {
		err = errors.Join(writer.Flush(), file.Sync(), syncDirectory(filepath.Dir(path)))
	}
	return errors.Join(err, file.Close())
}

func syncDirectory(path string) error {
	directory, err := fileutil.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(fileutil.Fsync(directory), directory.Close())
}
