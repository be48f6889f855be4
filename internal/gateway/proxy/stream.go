// Package proxy carries a client's messages between the gateway that it is connected to
// and the gateway that owns its meeting. All clients between two gateways share one
// stream, and a broadcast crosses it once.
package proxy

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/lease"
)

const (
	heartbeatInterval = 200 * time.Millisecond
	// maxMissedHeartbeatCount ends a stream across a partition after 2 s. The failure of the
	// peer itself is reported sooner, by the global leader. Intervals are counted, not timed,
	// so that a process that was paused does not suspect its peer.
	maxMissedHeartbeatCount = 10
	// lateHeartbeatCount is the silence from which the peer is reported as unreachable. Only
	// reports that continue for seconds replace a gateway.
	lateHeartbeatCount = 2
	// maxQueuedBytes bounds the memory for a peer that reads too slowly.
	maxQueuedBytes = 256 << 20
)

var (
	errPeerSilent = errors.New("the other gateway is silent")
	errPeerSlow   = errors.New("the other gateway does not read its messages")
)

// batchStream is either end of a Gateway.Proxy call.
type batchStream interface {
	Send(*clusterpb.ProxyBatch) error
	Recv() (*clusterpb.ProxyBatch, error)
}

// endpoint is the part of a stream's end that the caller and the owner have in common.
type endpoint struct {
	ctx   context.Context
	abort context.CancelCauseFunc
	// missedHeartbeatCount is reset by each received batch.
	missedHeartbeatCount atomic.Int32
	// peerSilentIntervalCount is that of the last received batch. If only the path to the peer fails, the peer's batches
	// continue to arrive for a while, and that time counts toward maxMissedHeartbeatCount too.
	peerSilentIntervalCount atomic.Int32
	wakeups                 chan struct{}

	mutex sync.Mutex
	queue frameQueue
	// silenceReports keeps a peer that is only slow from being replaced.
	silenceReports lease.SlowPathFilter
}

// newEndpoint returns an endpoint that ends with ctx, or when nothing is received in time.
// It calls reportSilence repeatedly while the peer's heartbeats are late.
func newEndpoint(ctx context.Context, reportSilence func()) *endpoint {
	e := &endpoint{wakeups: make(chan struct{}, 1)}
	e.ctx, e.abort = context.WithCancelCause(ctx)
	go e.monitorPeer(reportSilence)
	return e
}

// queueFrame does not block.
func (e *endpoint) queueFrame(kind clusterpb.ProxyFrame_Kind, connectionID uint64, payload []byte) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if kind != clusterpb.ProxyFrame_KIND_MESSAGE {
		e.appendFrame(&clusterpb.ProxyFrame{Kind: kind, ConnectionIds: []uint64{connectionID}, Payload: payload})
		return
	}
	previousBytes := e.queue.byteCount
	if e.queue.addMessage(connectionID, payload); e.queue.byteCount > previousBytes {
		e.handleQueueGrowth()
	}
}

// appendFrame requires e.mutex.
func (e *endpoint) appendFrame(frame *clusterpb.ProxyFrame) {
	e.queue.addFrame(frame)
	e.handleQueueGrowth()
}

func (e *endpoint) handleQueueGrowth() {
	if e.queue.byteCount > maxQueuedBytes {
		e.abort(errPeerSlow)
		return
	}
	e.wakeSender()
}

func (e *endpoint) wakeSender() {
	select {
	case e.wakeups <- struct{}{}:
	default:
	}
}

func (e *endpoint) monitorPeer(reportSilence func()) {
	ticker := time.NewTicker(heartbeatInterval)
	defer ticker.Stop()
	for {
		select {
		case <-e.ctx.Done():
			return
		case <-ticker.C:
			missedCount := e.missedHeartbeatCount.Add(1)
			if missedCount > lateHeartbeatCount && e.allowSilenceReport() {
				reportSilence()
			}
			if missedCount+e.peerSilentIntervalCount.Load() > maxMissedHeartbeatCount {
				e.abort(errPeerSilent)
			}
			e.wakeSender()
		}
	}
}

func (e *endpoint) allowSilenceReport() bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.silenceReports.AllowReport(time.Now())
}

// exchangeFrames returns the cause of the endpoint's end. Its goroutines return once the
// caller has ended stream, and handleFrame may be called until then.
func (e *endpoint) exchangeFrames(stream batchStream, handleFrame func(frame *clusterpb.ProxyFrame, connectionID uint64)) error {
	go func() { e.abort(e.sendFrames(stream)) }()
	go func() { e.abort(e.receiveFrames(stream, handleFrame)) }()
	<-e.ctx.Done()
	return context.Cause(e.ctx)
}

func (e *endpoint) sendFrames(stream batchStream) error {
	for {
		select {
		case <-e.ctx.Done():
			return nil
		case <-e.wakeups:
		}
		e.mutex.Lock()
		queue := e.queue
		e.queue = frameQueue{}
		e.mutex.Unlock()
		for _, batch := range queue.buildBatches() {
			batch.SilentIntervalCount = max(e.missedHeartbeatCount.Load()-1, 0)
			if err := stream.Send(batch); err != nil {
				return err
			}
		}
	}
}

func (e *endpoint) receiveFrames(stream batchStream, handleFrame func(*clusterpb.ProxyFrame, uint64)) error {
	for {
		batch, err := stream.Recv()
		if err != nil {
			return err
		}
		e.missedHeartbeatCount.Store(0)
		e.peerSilentIntervalCount.Store(batch.SilentIntervalCount)
		e.mutex.Lock()
		e.silenceReports.RecordAnswer()
		e.mutex.Unlock()
		for _, frame := range batch.Frames {
			for _, connectionID := range frame.ConnectionIds {
				handleFrame(frame, connectionID)
				// Heartbeats that wait behind this batch are no silence of the peer.
				e.missedHeartbeatCount.Store(0)
			}
		}
	}
}
