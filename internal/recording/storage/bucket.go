package storage

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"iter"
	"net/url"
	"path"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/textfile"
)

// attemptCount is small, because callers repeat what must succeed.
const attemptCount = 3

type bucket struct {
	client *minio.Client
	name   string
}

func openBucket(cluster *config.Cluster) (Storage, error) {
	settings := cluster.Recording.S3
	content, err := textfile.Read(cluster.ResolvePath(settings.CredentialsFile))
	if err != nil {
		return nil, fmt.Errorf("read recording.s3.credentials_file: %w", err)
	}
	keys := strings.Fields(string(content))
	if len(keys) != 2 {
		return nil, fmt.Errorf("recording.s3.credentials_file has %d words; expected the access key ID and the secret key", len(keys))
	}
	endpoint, err := url.Parse(settings.Endpoint)
	if err != nil {
		return nil, err
	}
	client, err := minio.New(endpoint.Host, &minio.Options{
		Creds: credentials.NewStaticV4(keys[0], keys[1], ""), Secure: endpoint.Scheme == "https", Region: settings.Region, MaxRetries: attemptCount,
	})
	return &bucket{client, settings.Bucket}, err
}

func (b *bucket) CreateObject(ctx context.Context, recordingID, name string, content []byte) error {
	// The endpoint has TLS or is on loopback, so a signed hash of the content would add only CPU time.
	options := minio.PutObjectOptions{DisableMultipart: true, DisableContentSha256: true}
	// The write is unconditional, because some services refuse If-None-Match.
	_, err := b.client.PutObject(ctx, b.name, path.Join(recordingID, name), bytes.NewReader(content), int64(len(content)), options)
	return err
}

func (b *bucket) ReadObject(ctx context.Context, recordingID, name string) ([]byte, error) {
	object, err := b.client.GetObject(ctx, b.name, path.Join(recordingID, name), minio.GetObjectOptions{})
	if err != nil {
		return nil, err
	}
	defer object.Close()
	return io.ReadAll(object)
}

func (b *bucket) ReadRange(ctx context.Context, recordingID, name string, offset, byteCount int64) ([]byte, error) {
	var options minio.GetObjectOptions
	if err := options.SetRange(offset, offset+byteCount-1); err != nil {
		return nil, err
	}
	body, _, _, err := minio.Core{Client: b.client}.GetObject(ctx, b.name, path.Join(recordingID, name), options)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	content := make([]byte, byteCount)
	_, err = io.ReadFull(body, content)
	return content, err
}

func (b *bucket) ListObjects(ctx context.Context, recordingID string) (objects []Object, _ error) {
	for info := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: recordingID + "/", Recursive: true}) {
		if info.Err != nil {
			return nil, info.Err
		}
		objects = append(objects, Object{path.Base(info.Key), info.Size, info.LastModified})
	}
	// The iterator ends without an error when ctx does.
	return objects, ctx.Err()
}

func (b *bucket) IterateRecordingIDs(ctx context.Context) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		for info := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{}) {
			if recordingID, isPrefix := strings.CutSuffix(info.Key, "/"); (isPrefix || info.Err != nil) && !yield(recordingID, info.Err) || info.Err != nil {
				return
			}
		}
		if ctx.Err() != nil {
			yield("", ctx.Err())
		}
	}
}

func (b *bucket) DeleteObjects(ctx context.Context, recordingID string) error {
	objects, err := b.ListObjects(ctx, recordingID)
	keys := make(chan minio.ObjectInfo, len(objects))
	for _, object := range objects {
		keys <- minio.ObjectInfo{Key: path.Join(recordingID, object.Name)}
	}
	close(keys)
	for failure := range b.client.RemoveObjects(ctx, b.name, keys, minio.RemoveObjectsOptions{}) {
		err = cmp.Or(err, failure.Err)
	}
	return cmp.Or(err, ctx.Err())
}
