package store

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"

	"github.com/galewood-learning/galemeet/internal/clock"
)

const snapshotPollInterval = 250 * time.Millisecond

var errSnapshotTimeout = errors.New("snapshot transfer is idle, and the Raft streams of its receiver have been interrupted")

// installSnapshotTransport makes server use buildSnapshot, and abort the transfer of a Raft snapshot that a partition has interrupted.
// etcd waits for TCP's retransmission backoff, and Raft sends that follower nothing else meanwhile.
func installSnapshotTransport(server *etcdserver.EtcdServer, buildSnapshot SnapshotBuilder) error {
	peers := getPointerField[rafthttp.Transport](server, "r", "transport")
	pipelines := getPointerField[http.Transport](peers, "pipelineRt")
	if pipelines == nil {
		return errors.New("EtcdServer.r.transport.pipelineRt is not an *http.Transport in this version of etcd")
	}
	snapshots := &snapshotTransport{server: server, peers: peers, transport: pipelines.Clone(), buildSnapshot: buildSnapshot}
	// An idle connection may predate a partition.
	snapshots.transport.DisableKeepAlives = true
	pipelines.RegisterProtocol("http", snapshots)
	pipelines.RegisterProtocol("https", snapshots)
	return nil
}

// snapshotTransport sends the requests that carry a Raft snapshot, and leaves all others to etcd's transport.
type snapshotTransport struct {
	server    *etcdserver.EtcdServer
	peers     *rafthttp.Transport
	transport *http.Transport
	// buildSnapshot may be nil.
	buildSnapshot SnapshotBuilder
}

// RoundTrip implements http.RoundTripper.
func (t *snapshotTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Path != rafthttp.RaftSnapshotPrefix {
		return nil, http.ErrSkipAltProtocol
	}
	body := &countingBody{ReadCloser: request.Body}
	if t.buildSnapshot != nil {
		var err error
		if body.ReadCloser, err = replaceSnapshotDatabase(request.Context(), request.Body, t.buildSnapshot); err != nil {
			return nil, err
		}
	}
	// etcd cancels the parent context once it has read the response.
	ctx, cancel := context.WithCancelCause(request.Context())
	request = request.WithContext(ctx)
	request.Body = body
	var receiverID types.ID
	for _, member := range t.server.Cluster().Members() {
		if slices.Contains(member.PeerURLs, request.URL.Scheme+"://"+request.URL.Host) {
			receiverID = member.ID
		}
	}
	go func() { cancel(t.waitForTimeout(ctx, receiverID, body)) }()
	return t.transport.RoundTrip(request)
}

// waitForTimeout returns errSnapshotTimeout if nothing was read from body for rafthttp.ConnReadTimeout, and the streams
// of receiverID have failed or reconnected since the transfer began. Idleness alone is normal: the receiver syncs the
// database before it responds. The streams have heartbeats, so they time out in a partition.
func (t *snapshotTransport) waitForTimeout(ctx context.Context, receiverID types.ID, body *countingBody) error {
	connectionTime, progressTime, byteCount := t.peers.ActiveSince(receiverID), time.Now(), int64(0)
	for clock.Sleep(ctx, snapshotPollInterval) {
		if newByteCount := body.byteCount.Load(); newByteCount != byteCount {
			progressTime, byteCount = time.Now(), newByteCount
		} else if time.Since(progressTime) >= rafthttp.ConnReadTimeout && !t.peers.ActiveSince(receiverID).Equal(connectionTime) {
			return errSnapshotTimeout
		}
	}
	return ctx.Err()
}

// countingBody counts the bytes that have been read.
type countingBody struct {
	io.ReadCloser
	byteCount atomic.Int64
}

func (b *countingBody) Read(buffer []byte) (int, error) {
	byteCount, err := b.ReadCloser.Read(buffer)
	b.byteCount.Add(int64(byteCount))
	return byteCount, err
}
