package history

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"sync"

	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
	"github.com/galewood-learning/galemeet/internal/ordered"
)

// A file is fileMagic and a sequence of blocks. A block is a header (shard, length and CRC-32C of
// the records, each a little-endian uint32) and the records of one shard: a meeting's index, or
// runShard. Close appends an empty block of endShard, so a reader can tell a complete file.
const (
	formatVersion    = "2"
	format1Magic     = "galemeet history 1\n"
	fileMagic        = "galemeet history " + formatVersion + "\n"
	fileExtension    = ".history"
	blockHeaderBytes = 12
	runShard         = 1<<32 - 1
	endShard         = 1<<32 - 2

	// blockBytes is the size at which a shard's buffer becomes a block. Larger blocks mean fewer
	// reads, but a writer holds one buffer for each of its meetings.
	blockBytes = 16 << 10
	// fileBufferBytes keeps one write system call, which takes a generator loop's core, near 50 µs.
	fileBufferBytes = 64 << 10
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// WorkerNameSeparator follows the machine's name in the name of a generator loop's file.
const WorkerNameSeparator = "-worker-"

// Writer appends records to one file. It is safe for concurrent use, but meant to be owned by one
// event loop, so that its lock is never contended. All records of a session go to one Writer.
// The write methods do not retain a record; Close returns the first I/O error.
type Writer struct {
	mutex  sync.Mutex
	file   *backgroundFile
	output *bufio.Writer
	// shards is nil after Close, and later records are discarded.
	shards map[uint32]*codec
}

// NewWriter creates the file NAME.history in directory. name must be unique in the run.
func NewWriter(directory, name string) (*Writer, error) {
	if err := os.MkdirAll(directory, 0o750); err != nil {
		return nil, fmt.Errorf("create history directory: %w", err)
	}
	file, err := os.OpenFile(filepath.Join(directory, name+fileExtension), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o640)
	if err != nil {
		return nil, fmt.Errorf("create history file: %w", err)
	}
	background := newBackgroundFile(file)
	w := &Writer{file: background, output: bufio.NewWriterSize(background, fileBufferBytes), shards: map[uint32]*codec{}}
	_, _ = w.output.WriteString(fileMagic) // bufio.Writer keeps the first error for Flush.
	return w, nil
}

// WriteSession appends an observation of one client.
func (w *Writer) WriteSession(session *scenario.Session, record SessionRecord) {
	w.write(uint32(session.Participant.Meeting.Index), session, record)
}

// WriteMeeting appends an entry of the store's log.
func (w *Writer) WriteMeeting(meeting *scenario.Meeting, record MeetingRecord) {
	w.write(uint32(meeting.Index), nil, record)
}

// WriteRun appends an observation that belongs to no meeting.
func (w *Writer) WriteRun(record RunRecord) { w.write(runShard, nil, record) }

func (w *Writer) write(shard uint32, session *scenario.Session, entry record) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.shards == nil {
		return
	}
	c := w.shards[shard]
	if c == nil {
		c = &codec{}
		w.shards[shard] = c
	}
	c.codeVarint(uint64(entry.getKind()))
	if session != nil {
		c.codeVarint(uint64(session.ID))
	}
	entry.codeFields(c)
	if len(c.buffer) >= blockBytes {
		w.writeBlock(shard, c.buffer)
		c.buffer = c.buffer[:0]
	}
}

func (w *Writer) writeBlock(shard uint32, records []byte) {
	header := w.output.AvailableBuffer()
	for _, field := range []uint32{shard, uint32(len(records)), crc32.Checksum(records, checksumTable)} {
		header = binary.LittleEndian.AppendUint32(header, field)
	}
	_, _ = w.output.Write(header) // bufio.Writer keeps the first error for Flush.
	_, _ = w.output.Write(records)
}

// Close writes the buffered records and marks the file as complete. A second call does nothing.
func (w *Writer) Close() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.shards == nil {
		return nil
	}
	for shard, c := range ordered.Entries(w.shards) {
		w.writeBlock(shard, c.buffer)
	}
	w.shards = nil
	w.writeBlock(endShard, nil)
	if err := errors.Join(w.output.Flush(), w.file.Close()); err != nil {
		return fmt.Errorf("write history: %w", err)
	}
	return nil
}
