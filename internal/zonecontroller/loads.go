package zonecontroller

import (
	"maps"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/lease"
)

const (
	// loadBatchInterval bounds both the added age of a load report and the rate
	// of messages to the global leader.
	loadBatchInterval = 50 * time.Millisecond
	// assemblerTimeout deletes the state of a node that has stopped reporting.
	assemblerTimeout = time.Minute
)

type queuedLoad struct {
	load       *clusterpb.NodeLoad
	receivedAt time.Duration
}

type nodeAssembler struct {
	lease.LoadAssembler
	usedAt time.Duration
}

// loadQueue collects the nodes' load reports into batches.
type loadQueue struct {
	assemblers map[uint64]*nodeAssembler
	// queue is ordered by receivedAt.
	queue       []queuedLoad
	nextBatchAt time.Duration
	nextPurgeAt time.Duration
}

func newLoadQueue() *loadQueue {
	return &loadQueue{assemblers: map[uint64]*nodeAssembler{}}
}

// addFragment returns an error if fragment completes a report that is malformed.
func (q *loadQueue) addFragment(now time.Duration, fragment lease.Message) error {
	assembler := q.assemblers[fragment.Session]
	if assembler == nil {
		assembler = &nodeAssembler{}
		q.assemblers[fragment.Session] = assembler
	}
	assembler.usedAt = now
	encoded := assembler.AddFragment(fragment)
	if encoded == nil {
		return nil
	}
	load := &clusterpb.NodeLoad{Incarnation: fragment.Session, SequenceNumber: int64(fragment.SentAt), Report: &clusterpb.LoadReport{}}
	if err := proto.Unmarshal(encoded, load.Report); err != nil {
		return err
	}
	q.queue = append(q.queue, queuedLoad{load: load, receivedAt: now})
	return nil
}

// takeDue removes and returns the reports that are at least delay old, if a batch
// is due. delay is zero except in an emulated cluster.
func (q *loadQueue) takeDue(now, delay time.Duration) []*clusterpb.NodeLoad {
	if now < q.nextBatchAt {
		return nil
	}
	q.nextBatchAt = now + loadBatchInterval
	if now >= q.nextPurgeAt {
		q.nextPurgeAt = now + assemblerTimeout
		maps.DeleteFunc(q.assemblers, func(_ uint64, assembler *nodeAssembler) bool { return now-assembler.usedAt > assemblerTimeout })
	}
	var loads []*clusterpb.NodeLoad
	for len(q.queue) > 0 && now-q.queue[0].receivedAt >= delay {
		oldest := q.queue[0]
		oldest.load.AgeMs = uint32((now - oldest.receivedAt).Milliseconds())
		loads, q.queue = append(loads, oldest.load), q.queue[1:]
	}
	return loads
}
