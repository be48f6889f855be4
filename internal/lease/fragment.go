package lease

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"
)

const (
	// fragmentHeaderBytes holds the fragment's index and the fragment count.
	fragmentHeaderBytes = 4
	// maxFragmentCount allows a report of about 1 MB, or 10,000 meetings.
	maxFragmentCount = 1024
)

// SplitLoadReport returns the datagrams that carry one encoded load report of a
// node. The loss of any of them loses the report, which the next one replaces.
func SplitLoadReport(now time.Duration, zone string, incarnation uint64, report []byte) ([]Message, error) {
	parts := slices.Collect(slices.Chunk(report, MaxPayloadBytes-fragmentHeaderBytes))
	if len(parts) > maxFragmentCount {
		return nil, fmt.Errorf("load report of %d bytes needs %d fragments; the limit is %d", len(report), len(parts), maxFragmentCount)
	}
	fragments := make([]Message, len(parts))
	for index, part := range parts {
		payload := make([]byte, 0, fragmentHeaderBytes+len(part))
		payload = binary.BigEndian.AppendUint16(payload, uint16(index))
		payload = binary.BigEndian.AppendUint16(payload, uint16(len(parts)))
		fragments[index] = Message{Type: LoadFragment, Zone: zone, Session: incarnation, SentAt: now, Payload: append(payload, part...)}
	}
	return fragments, nil
}

// LoadAssembler joins the fragments of one incarnation's load reports.
type LoadAssembler struct {
	// sentAt identifies the newest report. Fragments of older ones are replays.
	sentAt time.Duration
	// parts is nil once the newest report is complete.
	parts        [][]byte
	missingCount int
}

// AddFragment returns the report that fragment completes, or nil. It returns each
// report at most once, and never one that is older than the last.
func (a *LoadAssembler) AddFragment(fragment Message) []byte {
	if len(fragment.Payload) <= fragmentHeaderBytes {
		return nil
	}
	index, count := int(binary.BigEndian.Uint16(fragment.Payload)), int(binary.BigEndian.Uint16(fragment.Payload[2:]))
	if fragment.SentAt > a.sentAt && count <= maxFragmentCount {
		*a = LoadAssembler{sentAt: fragment.SentAt, parts: make([][]byte, count), missingCount: count}
	}
	if fragment.SentAt != a.sentAt || index >= len(a.parts) || a.parts[index] != nil {
		return nil
	}
	a.parts[index] = slices.Clone(fragment.Payload[fragmentHeaderBytes:])
	if a.missingCount--; a.missingCount > 0 {
		return nil
	}
	report := slices.Concat(a.parts...)
	a.parts = nil
	return report
}
