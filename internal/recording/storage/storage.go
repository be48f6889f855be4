// Package storage keeps immutable objects in a directory or an S3 bucket.
package storage

import (
	"context"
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
	// CreateObject returns once the object is durable. It succeeds without a change if the object exists.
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

// Open returns the storage of cluster, without connecting to it.
func Open(cluster *config.Cluster) (Storage, error) {
	if !cluster.Recording.IsEnabled() {
		return nil, config.ErrRecordingDisabled
	}
	if cluster.Recording.Directory != "" {
		return Directory(cluster.ResolvePath(cluster.Recording.Directory)), nil
	}
	return openBucket(cluster)
}
