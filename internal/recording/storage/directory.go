package storage

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"runtime"
	"strings"

	"github.com/galewood-learning/galemeet/internal/diskspace"
)

const temporaryPrefix = "."

const (
	// SegmentSuffix ends the name of an object with media.
	SegmentSuffix = ".segment"
	// IndexSuffix ends the name of an object that is named by its digest, so a repeated write can only repair it.
	IndexSuffix = ".index"
	// minFreeBytes is the space that segments leave. The embedded history database may share the disk, and releases as much for a deletion.
	minFreeBytes = 32 << 20
)

// Directory is a Storage with one subdirectory per recording.
type Directory string

// CreateObject implements Storage.
func (d Directory) CreateObject(_ context.Context, recordingID, name string, content []byte) error {
	directory := filepath.Join(string(d), recordingID)
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	// Where the free space is unknown, the write reports a full disk.
	if freeBytes, err := diskspace.ReadFreeBytes(directory); err == nil && strings.HasSuffix(name, SegmentSuffix) && freeBytes-int64(len(content)) < minFreeBytes {
		return fmt.Errorf("%s has %d free bytes, and a segment of %d must leave %d", d, freeBytes, len(content), minFreeBytes)
	}
	file, err := os.CreateTemp(directory, temporaryPrefix)
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	_, err = file.Write(content)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	// Unlike a rename, a link never replaces a file.
	installFile := os.Link
	if strings.HasSuffix(name, IndexSuffix) {
		installFile = os.Rename
	}
	if err := installFile(file.Name(), filepath.Join(directory, name)); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return syncDirectory(directory)
}

func syncDirectory(path string) error {
	if runtime.GOOS == "windows" {
		return nil
	}
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// ReadObject implements Storage.
func (d Directory) ReadObject(_ context.Context, recordingID, name string) ([]byte, error) {
	return os.ReadFile(filepath.Join(string(d), recordingID, name))
}

// ReadRange implements Storage.
func (d Directory) ReadRange(_ context.Context, recordingID, name string, offset, byteCount int64) ([]byte, error) {
	file, err := os.Open(filepath.Join(string(d), recordingID, name))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	content := make([]byte, byteCount)
	_, err = file.ReadAt(content, offset)
	return content, err
}

// ListObjects implements Storage.
func (d Directory) ListObjects(_ context.Context, recordingID string) (objects []Object, _ error) {
	entries, err := os.ReadDir(filepath.Join(string(d), recordingID))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), temporaryPrefix) {
			continue
		}
		info, err := entry.Info()
		if err != nil {
			return nil, err
		}
		objects = append(objects, Object{entry.Name(), info.Size(), info.ModTime()})
	}
	return objects, nil
}

// IterateRecordingIDs implements Storage.
func (d Directory) IterateRecordingIDs(context.Context) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		entries, err := os.ReadDir(string(d))
		for _, entry := range entries {
			if entry.IsDir() && !yield(entry.Name(), nil) {
				return
			}
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			yield("", err)
		}
	}
}

// DeleteObjects implements Storage.
func (d Directory) DeleteObjects(_ context.Context, recordingID string) error {
	return os.RemoveAll(filepath.Join(string(d), recordingID))
}

// DeleteObject deletes one object.
func (d Directory) DeleteObject(recordingID, name string) error {
	return os.Remove(filepath.Join(string(d), recordingID, name))
}
