package history

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"strings"

	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
)

// Reader gives access to a history. It holds only an index of the blocks in memory, and
// ReadMeeting is safe for concurrent use.
type Reader struct {
	Manifest Manifest
	Plan     *scenario.Plan
	// IncompleteFiles names the files whose Writer was not closed. They lack their last records.
	IncompleteFiles []string

	files     []*os.File
	blocks    map[uint32][]block
	isFormat1 bool
}

type block struct {
	file             *os.File
	offset           int64
	length, checksum uint32
}

// Open reads the manifest, rebuilds the plan and indexes every history file in directory.
func Open(directory string) (*Reader, error) {
	manifest, err := ReadManifest(directory)
	if err != nil {
		return nil, err
	}
	plan, err := manifest.BuildPlan()
	if err != nil {
		return nil, fmt.Errorf("rebuild the plan of %s: %w", directory, err)
	}
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, fmt.Errorf("list history files: %w", err)
	}
	r := &Reader{Manifest: manifest, Plan: plan, blocks: map[uint32][]block{}}
	for _, entry := range entries {
		if !strings.HasSuffix(entry.Name(), fileExtension) {
			continue
		}
		if err := r.indexFile(filepath.Join(directory, entry.Name())); err != nil {
			return nil, errors.Join(err, r.Close())
		}
	}
	return r, nil
}

func (r *Reader) indexFile(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return fmt.Errorf("open history file: %w", err)
	}
	r.files = append(r.files, file)
	information, err := file.Stat()
	if err != nil {
		return fmt.Errorf("open history file: %w", err)
	}
	magic := make([]byte, min(int64(len(fileMagic)), information.Size()))
	_, err = file.ReadAt(magic, 0)
	r.isFormat1 = r.isFormat1 || string(magic) == format1Magic
	expectedMagic := fileMagic
	if r.isFormat1 {
		expectedMagic = format1Magic
	}
	if err != nil || !strings.HasPrefix(expectedMagic, string(magic)) {
		return fmt.Errorf("%s is not a history file of format version 1 or %s, or the directory mixes both", path, formatVersion)
	}
	var header [blockHeaderBytes]byte
	for offset := int64(len(fileMagic)); offset+blockHeaderBytes <= information.Size(); {
		if _, err := file.ReadAt(header[:], offset); err != nil {
			return fmt.Errorf("read history file: %w", err)
		}
		shard := binary.LittleEndian.Uint32(header[0:])
		entry := block{file, offset + blockHeaderBytes, binary.LittleEndian.Uint32(header[4:]), binary.LittleEndian.Uint32(header[8:])}
		if shard == endShard {
			return nil
		}
		if shard != runShard && int(shard) >= len(r.Plan.Meetings) {
			return fmt.Errorf("%s: the block at offset %d names meeting %d, but the plan has %d", path, offset, shard, len(r.Plan.Meetings))
		}
		if offset = entry.offset + int64(entry.length); offset <= information.Size() {
			r.blocks[shard] = append(r.blocks[shard], entry)
		}
	}
	r.IncompleteFiles = append(r.IncompleteFiles, filepath.Base(path))
	return nil
}

// ReadRun returns the records that belong to no meeting.
func (r *Reader) ReadRun() (*Run, error) {
	run := &Run{IsFormat1: r.isFormat1, GeneratorFileNames: map[int]string{}}
	return run, r.readShard(runShard, func(fileName string, records []byte) error {
		firstIndex := len(run.GeneratorSamples)
		err := r.decodeRecords(fileName, records, run, nil)
		for index := firstIndex; index < len(run.GeneratorSamples); index++ {
			run.GeneratorFileNames[index] = fileName
		}
		if machine, _, isFound := strings.Cut(filepath.Base(fileName), WorkerNameSeparator); isFound {
			run.addMachineDelays(machine, run.GeneratorSamples[firstIndex:])
		}
		return err
	})
}

// ReadMeeting returns the records of one meeting of r.Plan, from all files.
func (r *Reader) ReadMeeting(planned *scenario.Meeting) (*Meeting, error) {
	meeting := NewMeeting(planned)
	return meeting, r.readShard(uint32(planned.Index), func(fileName string, records []byte) error { return r.decodeRecords(fileName, records, nil, meeting) })
}

func (r *Reader) readShard(shard uint32, decode func(fileName string, records []byte) error) error {
	var buffer []byte
	for _, entry := range r.blocks[shard] {
		buffer = append(buffer[:0], make([]byte, entry.length)...)
		_, err := entry.file.ReadAt(buffer, entry.offset)
		if err == nil && crc32.Checksum(buffer, checksumTable) != entry.checksum {
			err = errors.New("checksum mismatch")
		}
		if err == nil {
			err = decode(entry.file.Name(), buffer)
		}
		if err != nil {
			return fmt.Errorf("%s: block at offset %d: %w", entry.file.Name(), entry.offset, err)
		}
	}
	return nil
}

// decodeRecords adds the records of one block to run or to meeting; the other one is nil.
func (r *Reader) decodeRecords(fileName string, records []byte, run *Run, meeting *Meeting) error {
	c := &codec{buffer: records, isDecoding: true, isFormat1: r.isFormat1}
	for len(c.buffer) > 0 {
		kind := c.codeVarint(0)
		if kind >= uint64(kindCount) {
			return fmt.Errorf("unknown record kind %d", kind)
		}
		entry := recordConstructors[kind]()
		if _, isRunRecord := entry.(RunRecord); isRunRecord != (run != nil) {
			return fmt.Errorf("record kind %d is in the wrong shard", kind)
		}
		switch entry := entry.(type) {
		case RunRecord:
			entry.codeFields(c)
			entry.addToRun(run)
		case MeetingRecord:
			entry.codeFields(c)
			entry.addToMeeting(meeting)
		case SessionRecord:
			id := SessionID(c.codeVarint(0))
			session := meeting.FindSession(id)
			if session == nil {
				return fmt.Errorf("session %d is not in the plan of meeting %s", id, meeting.ID)
			}
			entry.codeFields(c)
			entry.addToSession(session)
			session.FileName = fileName
		}
	}
	return c.err
}

// Close closes the history's files.
func (r *Reader) Close() error {
	var err error
	for _, file := range r.files {
		err = errors.Join(err, file.Close())
	}
	return err
}
