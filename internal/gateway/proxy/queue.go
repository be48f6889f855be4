package proxy

import (
	"slices"

	"github.com/galewood-learning/galemeet/api/clusterpb"
)

const (
	// minBulkBytes is more than a join's answer to a class, and less than a long chat replay or a large roster.
	minBulkBytes = 16 << 10
	// maxBatchBytes ends a batch. The peer counts only whole batches as heartbeats.
	maxBatchBytes = 1 << 20
)

// frameQueue keeps the order of each connection's frames, and holds a payload that many connections get once.
//
// Frames are sent by stage. A connection starts in stage 0, and each of its bulk payloads takes the next stage and moves it
// to the one after that. Connections that get the same payloads between their own messages therefore meet in one stage.
type frameQueue struct {
	stages [][]*clusterpb.ProxyFrame
	// stageIndexes has the connections that have left stage 0.
	stageIndexes map[uint64]int
	bulkFrames   map[bulkKey]*clusterpb.ProxyFrame
	byteCount    int
}

type bulkKey struct {
	firstByte             *byte
	byteCount, stageIndex int
}

// addMessage adds connectionID to a queued frame with the same payload slice, or else adds a frame.
func (q *frameQueue) addMessage(connectionID uint64, payload []byte) {
	stageIndex := q.stageIndexes[connectionID]
	var frame *clusterpb.ProxyFrame
	if len(payload) >= minBulkBytes {
		frame = q.ensureBulkFrame(stageIndex+1, payload)
		q.stageIndexes[connectionID] = stageIndex + 2
	} else if frame = q.findLastFrame(stageIndex); frame.GetKind() != clusterpb.ProxyFrame_KIND_MESSAGE || !isSameSlice(frame.GetPayload(), payload) {
		frame = &clusterpb.ProxyFrame{Kind: clusterpb.ProxyFrame_KIND_MESSAGE, Payload: payload}
		q.appendToStage(stageIndex, frame)
	}
	frame.ConnectionIds = append(frame.ConnectionIds, connectionID)
}

// addFrame takes a frame of one connection.
func (q *frameQueue) addFrame(frame *clusterpb.ProxyFrame) {
	q.appendToStage(q.stageIndexes[frame.ConnectionIds[0]], frame)
}

func (q *frameQueue) ensureBulkFrame(stageIndex int, payload []byte) *clusterpb.ProxyFrame {
	if q.bulkFrames == nil {
		q.bulkFrames, q.stageIndexes = map[bulkKey]*clusterpb.ProxyFrame{}, map[uint64]int{}
	}
	key := bulkKey{&payload[0], len(payload), stageIndex}
	if q.bulkFrames[key] == nil {
		q.bulkFrames[key] = &clusterpb.ProxyFrame{Kind: clusterpb.ProxyFrame_KIND_MESSAGE, Payload: payload}
		q.appendToStage(stageIndex, q.bulkFrames[key])
	}
	return q.bulkFrames[key]
}

func (q *frameQueue) findLastFrame(stageIndex int) *clusterpb.ProxyFrame {
	if stageIndex >= len(q.stages) || len(q.stages[stageIndex]) == 0 {
		return nil
	}
	return q.stages[stageIndex][len(q.stages[stageIndex])-1]
}

func (q *frameQueue) appendToStage(stageIndex int, frame *clusterpb.ProxyFrame) {
	for len(q.stages) <= stageIndex {
		q.stages = append(q.stages, nil)
	}
	q.stages[stageIndex], q.byteCount = append(q.stages[stageIndex], frame), q.byteCount+len(frame.Payload)
}

func isSameSlice(a, b []byte) bool { return len(a) == len(b) && len(a) > 0 && &a[0] == &b[0] }

// buildBatches returns at least one batch. An empty one is a heartbeat.
func (q *frameQueue) buildBatches() []*clusterpb.ProxyBatch {
	var batches []*clusterpb.ProxyBatch
	frames, startIndex, batchBytes := slices.Concat(q.stages...), 0, 0
	for index, frame := range frames {
		if batchBytes >= maxBatchBytes {
			batches, startIndex, batchBytes = append(batches, &clusterpb.ProxyBatch{Frames: frames[startIndex:index]}), index, 0
		}
		batchBytes += len(frame.Payload)
	}
	return append(batches, &clusterpb.ProxyBatch{Frames: frames[startIndex:]})
}
