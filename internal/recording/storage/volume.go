package storage

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"os"
	"path/filepath"
)

// markerName is the file that tells a mounted volume from its empty mount point.
const markerName = ".galemeet-recordings"

// volume is a Directory that fails while it lacks markerName.
type volume struct{ directory Directory }

// DirectoryRegistry remembers the directories that have got their marker file.
type DirectoryRegistry interface {
	// RegisterRecordingDirectory calls createMarker unless an earlier call for path has succeeded.
	RegisterRecordingDirectory(ctx context.Context, path string, createMarker func() error) error
}

// Prepare creates the marker file of a recording.directory at its first use. It never creates one again, because the volume may be unmounted.
func Prepare(ctx context.Context, objects Storage, registry DirectoryRegistry) error {
	v, isVolume := objects.(volume)
	if !isVolume {
		return nil
	}
	path, err := filepath.Abs(string(v.directory))
	if err != nil {
		return err
	}
	return registry.RegisterRecordingDirectory(ctx, path, func() error { return v.directory.CreateObject(ctx, "", markerName, nil) })
}

func (v volume) checkMarker() error {
	if _, err := os.Stat(filepath.Join(string(v.directory), markerName)); err != nil {
		return fmt.Errorf("recording.directory is unavailable; mount its volume, or create the empty file if the directory was replaced: %w", err)
	}
	return nil
}

// callMounted discards the result of call unless the volume was mounted before and after it.
func callMounted[Result any](v volume, call func() (Result, error)) (none Result, _ error) {
	if err := v.checkMarker(); err != nil {
		return none, err
	}
	result, err := call()
	if err := cmp.Or(v.checkMarker(), err); err != nil {
		return none, err
	}
	return result, nil
}

func (v volume) CreateObject(ctx context.Context, recordingID, name string, content []byte) error {
	_, err := callMounted(v, func() (any, error) { return nil, v.directory.CreateObject(ctx, recordingID, name, content) })
	return err
}

func (v volume) ReadObject(ctx context.Context, recordingID, name string) ([]byte, error) {
	return v.directory.ReadObject(ctx, recordingID, name)
}

func (v volume) ReadRange(ctx context.Context, recordingID, name string, offset, byteCount int64) ([]byte, error) {
	return v.directory.ReadRange(ctx, recordingID, name, offset, byteCount)
}

func (v volume) ListObjects(ctx context.Context, recordingID string) ([]Object, error) {
	return callMounted(v, func() ([]Object, error) { return v.directory.ListObjects(ctx, recordingID) })
}

func (v volume) IterateRecordingIDs(ctx context.Context) iter.Seq2[string, error] {
	if err := v.checkMarker(); err != nil {
		return func(yield func(string, error) bool) { yield("", err) }
	}
	return v.directory.IterateRecordingIDs(ctx)
}

func (v volume) DeleteObjects(ctx context.Context, recordingID string) error {
	_, err := callMounted(v, func() (any, error) { return nil, v.directory.DeleteObjects(ctx, recordingID) })
	return err
}
