package volatiledisk

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
)

// Disk is a mounted file system. It is safe for concurrent use.
type Disk struct {
	server                           *fuse.Server
	mountDirectory, backingDirectory string

	mutex sync.Mutex
	// undoLogs has an entry for each file with unsynchronized changes.
	undoLogs   map[fs.StableAttr]*undoLog
	syncDelays []*syncDelay
}

type syncDelay struct {
	directory string
	duration  time.Duration
}

type undoLog struct {
	// path is the file's path below the mount directory at its first change. file follows renames.
	path    string
	file    *os.File
	entries []undoEntry
}

// undoEntry has the size of a file, and its data at offset, before one change.
type undoEntry struct {
	size, offset int64
	data         []byte
}

// Mount serves backingDirectory at mountDirectory, and creates both. It needs /dev/fuse, and root or fusermount3.
func Mount(mountDirectory, backingDirectory string) (*Disk, error) {
	if err := errors.Join(os.MkdirAll(mountDirectory, 0o750), os.MkdirAll(backingDirectory, 0o750)); err != nil {
		return nil, err
	}
	root, err := fs.NewLoopbackRoot(backingDirectory)
	if err != nil {
		return nil, err
	}
	d := &Disk{mountDirectory: mountDirectory, backingDirectory: backingDirectory, undoLogs: map[fs.StableAttr]*undoLog{}}
	if d.server, err = mountFileSystem(mountDirectory, &node{root.(*fs.LoopbackNode), d}); err != nil {
		return nil, fmt.Errorf("mount a volatile disk at %s, which needs /dev/fuse, and root or fusermount3: %w", mountDirectory, err)
	}
	return d, nil
}

// unmountTimeout bounds the wait for the kernel, which can release a killed process's files after reporting its exit.
const unmountTimeout = 30 * time.Second

// Unmount leaves all writes in the backing directory. No running process may have a file open.
func (d *Disk) Unmount() error {
	d.SyncWrites(d.mountDirectory)
	deadline := time.Now().Add(unmountTimeout)
	for {
		// The server sleeps between its own attempts, which end after about 130 ms.
		if err := d.server.Unmount(); !errors.Is(err, syscall.EBUSY) || time.Now().After(deadline) {
			return err
		}
	}
}

// SyncWrites makes the writes below directory durable.
func (d *Disk) SyncWrites(directory string) {
	for _, log := range d.takeUndoLogs(directory) {
		_ = log.file.Close() // Nothing was written through it.
	}
}

// DropUnsyncedWrites returns each file below directory to its content at its last fsync. No process may have one open.
func (d *Disk) DropUnsyncedWrites(directory string) error {
	var errs []error
	for _, log := range d.takeUndoLogs(directory) {
		for _, entry := range slices.Backward(log.entries) {
			_, err := log.file.WriteAt(entry.data, entry.offset)
			errs = append(errs, err, log.file.Truncate(entry.size))
		}
		errs = append(errs, log.file.Close())
	}
	return errors.Join(errs...)
}

// DelaySyncs prolongs each fsync below directory by duration, until restore is called. Of overlapping delays, the longest applies.
func (d *Disk) DelaySyncs(directory string, duration time.Duration) (restore func()) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	delay := &syncDelay{directory, duration}
	d.syncDelays = append(d.syncDelays, delay)
	return func() {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.syncDelays = slices.DeleteFunc(d.syncDelays, func(other *syncDelay) bool { return other == delay })
	}
}

func (d *Disk) getSyncDelay(path string) (duration time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, delay := range d.syncDelays {
		if strings.HasPrefix(path, delay.directory+"/") {
			duration = max(duration, delay.duration)
		}
	}
	return duration
}

func (d *Disk) takeUndoLogs(directory string) []*undoLog {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	var logs []*undoLog
	for id, log := range d.undoLogs {
		if strings.HasPrefix(log.path, directory+"/") {
			logs = append(logs, log)
			delete(d.undoLogs, id)
		}
	}
	return logs
}

// node is a file or a directory.
type node struct {
	*fs.LoopbackNode
	disk *Disk
}

// WrapChild implements fs.NodeWrapChilder.
func (n *node) WrapChild(_ context.Context, child fs.InodeEmbedder) fs.InodeEmbedder {
	return &node{child.(*fs.LoopbackNode), n.disk}
}

// saveRange adds the file's size, and its data from offset up to end, to its undo log. The kernel
// serializes the changes of one file.
func (n *node) saveRange(offset, end int64) error {
	d := n.disk
	d.mutex.Lock()
	defer d.mutex.Unlock()
	log := d.undoLogs[n.StableAttr()]
	if log == nil {
		file, err := os.OpenFile(filepath.Join(d.backingDirectory, n.Path(nil)), os.O_RDWR, 0)
		if errors.Is(err, os.ErrNotExist) {
			return nil // A removed file does not outlive its process.
		} else if err != nil {
			return err
		}
		log = &undoLog{path: filepath.Join(d.mountDirectory, n.Path(nil)), file: file}
		d.undoLogs[n.StableAttr()] = log
	}
	size, err := log.file.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	data := make([]byte, max(0, min(end, size)-offset))
	_, err = log.file.ReadAt(data, offset)
	log.entries = append(log.entries, undoEntry{size, offset, data})
	return err
}

// Write implements fs.NodeWriter.
func (n *node) Write(ctx context.Context, file fs.FileHandle, data []byte, offset int64) (uint32, syscall.Errno) {
	if err := n.saveRange(offset, offset+int64(len(data))); err != nil {
		return 0, fs.ToErrno(err)
	}
	return file.(fs.FileWriter).Write(ctx, data, offset)
}

// Allocate implements fs.NodeAllocater.
func (n *node) Allocate(ctx context.Context, file fs.FileHandle, offset, length uint64, mode uint32) syscall.Errno {
	if err := n.saveRange(int64(offset), int64(offset+length)); err != nil {
		return fs.ToErrno(err)
	}
	return file.(fs.FileAllocater).Allocate(ctx, offset, length, mode)
}

// Setattr implements fs.NodeSetattrer.
func (n *node) Setattr(ctx context.Context, file fs.FileHandle, in *fuse.SetAttrIn, out *fuse.AttrOut) syscall.Errno {
	if size, isTruncation := in.GetSize(); isTruncation {
		if err := n.saveRange(int64(size), math.MaxInt64); err != nil {
			return fs.ToErrno(err)
		}
	}
	return n.LoopbackNode.Setattr(ctx, file, in, out)
}

// Fsync implements fs.NodeFsyncer. It takes as long as on the backing disk, plus the delay of DelaySyncs.
func (n *node) Fsync(ctx context.Context, file fs.FileHandle, flags uint32) syscall.Errno {
	time.Sleep(n.disk.getSyncDelay(filepath.Join(n.disk.mountDirectory, n.Path(nil))))
	errno := file.(fs.FileFsyncer).Fsync(ctx, flags)
	n.disk.mutex.Lock()
	defer n.disk.mutex.Unlock()
	if log := n.disk.undoLogs[n.StableAttr()]; log != nil && errno == 0 {
		delete(n.disk.undoLogs, n.StableAttr())
		return fs.ToErrno(log.file.Close())
	}
	return errno
}
