// Package storage keeps immutable objects in a directory or an S3 bucket.
package storage

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"github.com/galewood-learning/galemeet/internal/config"
)

// Object describes a stored object.
type Object struct {
	Name      string
	ByteCount int64
	// CreationTime is that of the storage's clock.
	CreationTime time.Time
}

// Storage groups objects by recording. It is safe for concurrent use.
type Storage interface {
	// CreateObject returns once the object is durable. A repeated call must have the same content, and succeeds.
	CreateObject(ctx context.Context, recordingID, name string, content []byte) error
	ReadObject(ctx context.Context, recordingID, name string) ([]byte, error)
	// ReadRange returns exactly byteCount bytes, which must be positive.
	ReadRange(ctx context.Context, recordingID, name string, offset, byteCount int64) ([]byte, error)
	// ListObjects returns the objects in the order of their names.
	ListObjects(ctx context.Context, recordingID string) ([]Object, error)
	// IterateRecordingIDs ends after its first error.
	IterateRecordingIDs(ctx context.Context) iter.Seq2[string, error]
	DeleteObjects(ctx context.Context, recordingID string) error
}

// Open returns the storage of cluster, without connecting to it. It fails until some process has called Prepare.
func Open(cluster *config.Cluster) (Storage, error) {
	if !cluster.Recording.IsEnabled() {
		return nil, config.ErrRecordingDisabled
	}
	if cluster.Recording.Directory != "" {
		return volume{Directory(cluster.ResolvePath(cluster.Recording.Directory))}, nil
	}
	return openBucket(cluster)
}

// Probe writes, lists, reads and deletes an object that belongs to no recording. Concurrent calls need different values of callerName.
func Probe(ctx context.Context, objects Storage, callerName string) error {
	const name, content = "probe", "probe"
	prefix := "probe-" + callerName
	if err := objects.CreateObject(ctx, prefix, name, []byte(content)); err != nil {
		return fmt.Errorf("write an object: %w", err)
	}
	listed, listErr := objects.ListObjects(ctx, prefix)
	suffix, readErr := objects.ReadRange(ctx, prefix, name, 1, int64(len(content)-1))
	if err := errors.Join(listErr, readErr, objects.DeleteObjects(ctx, prefix)); err != nil {
		return fmt.Errorf("list, read and delete an object: %w", err)
	}
	if len(listed) != 1 || string(suffix) != content[1:] {
		return fmt.Errorf("after a write, the list has %d objects and a range has %q; expected 1 and %q", len(listed), suffix, content[1:])
	}
	return nil
}
