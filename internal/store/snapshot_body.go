package store

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"

	"go.etcd.io/etcd/pkg/v3/ioutil"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// SnapshotBuilder returns the content of a database file that includes exactly the log entries up to index.
type SnapshotBuilder func(ctx context.Context, index uint64) (io.ReadCloser, error)

// replaceSnapshotDatabase closes body, the request body of a Raft snapshot, and returns one with the database of buildSnapshot.
// Such a body is the length of a Raft message in 8 bytes, that message, and a database file.
func replaceSnapshotDatabase(ctx context.Context, body io.ReadCloser, buildSnapshot SnapshotBuilder) (io.ReadCloser, error) {
	defer body.Close()
	var header bytes.Buffer
	var messageBytes int64
	if err := binary.Read(io.TeeReader(body, &header), binary.BigEndian, &messageBytes); err != nil {
		return nil, err
	}
	if _, err := io.CopyN(&header, body, messageBytes); err != nil {
		return nil, err
	}
	var message raftpb.Message
	if err := proto.Unmarshal(header.Bytes()[binary.Size(messageBytes):], &message); err != nil {
		return nil, fmt.Errorf("parse the message of a Raft snapshot: %w", err)
	}
	// etcd counts a transfer as failed unless its own database was read to the end.
	if _, err := io.Copy(io.Discard, body); err != nil {
		return nil, err
	}
	database, err := buildSnapshot(ctx, message.GetSnapshot().GetMetadata().GetIndex())
	if err != nil {
		return nil, err
	}
	return &ioutil.ReaderAndCloser{Reader: io.MultiReader(&header, database), Closer: database}, nil
}
