package recovery

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/galewood-learning/galemeet/internal/store"
)

// readLog reads every segment of the write-ahead log. etcd's own reader starts at its last snapshot, which can follow the last checkpoint.
func (d dataDirectory) readLog() (raftState, error) { return d.readLogAfter(0) }

// readLogAfter omits the segments that have no entry after releasedIndex. The member may be running.
func (d dataDirectory) readLogAfter(releasedIndex uint64) (raftState, error) {
	if !store.HasData(string(d)) {
		return raftState{}, d.diagnoseAbsentLog()
	}
	names, err := d.listSegmentNames(memberDirectory)
	if err != nil {
		return raftState{}, err
	}
	names = names[countReleasedSegments(names, releasedIndex):]
	var segments []fileutil.FileReader
	for index, name := range names {
		file, err := os.Open(d.getPath(memberDirectory, "wal", name))
		if errors.Is(err, fs.ErrNotExist) && index < len(names)-1 {
			segments = nil // deleteLogSegments has deleted it and all earlier ones.
			continue
		} else if err != nil {
			return raftState{}, err
		}
		defer file.Close()
		segments = append(segments, fileutil.NewFileReader(file))
	}
	var state raftState
	for decoder, record := wal.NewDecoder(segments...), (&walpb.Record{}); err == nil; {
		if err = decoder.Decode(record); err == nil {
			err = state.addRecord(decoder, record)
		}
	}
	// A crash or a concurrent write leaves an incomplete last record.
	if !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) {
		return raftState{}, fmt.Errorf("read log %s: %w", d.getPath(memberDirectory, "wal"), err)
	}
	return state, nil
}

func (s *raftState) addRecord(decoder wal.Decoder, record *walpb.Record) (err error) {
	switch record.GetType() {
	case wal.CrcType:
		// The first segment continues a checksum that is unknown.
		if decoder.LastCRC() != 0 {
			err = record.Validate(decoder.LastCRC())
		}
		decoder.UpdateCRC(record.GetCrc())
	case wal.MetadataType:
		var metadata etcdserverpb.Metadata
		err = proto.Unmarshal(record.Data, &metadata)
		s.clusterID = metadata.GetClusterID()
	case wal.StateType:
		var hardState raftpb.HardState
		err = proto.Unmarshal(record.Data, &hardState)
		s.currentTerm, s.commitIndex = hardState.GetTerm(), hardState.GetCommit()
	case wal.SnapshotType:
		var snapshot walpb.Snapshot
		err = proto.Unmarshal(record.Data, &snapshot)
		// The member's own snapshots name a committed entry. Any other one has replaced the database and the log.
		if base := (position{snapshot.GetTerm(), snapshot.GetIndex()}); base.index > s.commitIndex && !s.hasPosition(base) {
			s.base, s.entries = base, nil
		}
	case wal.EntryType:
		entry := &raftpb.Entry{}
		err = proto.Unmarshal(record.Data, entry)
		s.entries = append(s.entries[:s.countEntriesUpTo(entry.GetIndex()-1)], entry)
	}
	return err
}

// countReleasedSegments returns how many of the first segments in names have no entry after releasedIndex.
func countReleasedSegments(names []string, releasedIndex uint64) (segmentCount int) {
	for ; segmentCount+1 < len(names); segmentCount++ {
		var sequence, firstIndex uint64
		if _, err := fmt.Sscanf(names[segmentCount+1], "%016x-%016x.wal", &sequence, &firstIndex); err != nil || firstIndex > releasedIndex {
			break
		}
	}
	return segmentCount
}

// deleteLogSegments deletes the running member's segments that have no entry after releasedIndex, unless etcd still needs them.
func (d dataDirectory) deleteLogSegments(releasedIndex uint64) error {
	names, err := d.listSegmentNames(memberDirectory)
	for _, name := range names[:countReleasedSegments(names, releasedIndex)] {
		file, err := fileutil.TryLockFile(d.getPath(memberDirectory, "wal", name), os.O_WRONLY, fileMode)
		if errors.Is(err, fileutil.ErrLocked) {
			break
		} else if err == nil {
			err = errors.Join(file.Close(), os.Remove(file.Name()))
		}
		if err != nil {
			return err
		}
	}
	return err
}

// listSegmentNames returns the sorted file names of the write-ahead log in subdirectory.
func (d dataDirectory) listSegmentNames(subdirectory string) ([]string, error) {
	return fileutil.ReadDir(d.getPath(subdirectory, "wal"), fileutil.WithExt(".wal"))
}
