package forwarding

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
)

// publisherState is the list of sources that forwarders may forward. It follows the
// committed roster, which is how a teacher's mute is enforced.
type publisherState struct {
	// members has the members with a source that is on.
	members map[uint32]*member
	// list is sorted by member index. It is shared with queued commands, so it is replaced and never modified.
	list []*clusterpb.Publisher
	// staleIndexes has the members whose entries in list may be outdated. It may have duplicates.
	staleIndexes []uint32
	// isUnsent means that some forwarder has another list.
	isUnsent bool
}

func (m *member) isPublisher() bool { return m.isCommitted && m.Sources != signaling.MemberState{} }

// updatePublisher is called after a change of m's sources or transports.
func (c *Coordinator) updatePublisher(m *member) {
	p := &c.publishers
	if m.isPublisher() {
		p.members[m.Index], p.staleIndexes = m, append(p.staleIndexes, m.Index)
	} else if p.members[m.Index] != nil {
		delete(p.members, m.Index)
		p.staleIndexes = append(p.staleIndexes, m.Index)
	}
}

// refreshPublishers rebuilds only the entries of staleIndexes, because an assembly may have a thousand unmuted members.
func (c *Coordinator) refreshPublishers() {
	p, isCopied := &c.publishers, false
	for _, index := range p.staleIndexes {
		start, end, entries := p.findListOffset(index), p.findListOffset(index+1), p.buildEntries(index)
		if slices.EqualFunc(entries, p.list[start:end], func(a, b *clusterpb.Publisher) bool { return proto.Equal(a, b) }) {
			continue
		}
		if !isCopied {
			p.list, isCopied = slices.Clone(p.list), true
		}
		p.list, p.isUnsent = slices.Replace(p.list, start, end, entries...), true
	}
	p.staleIndexes = p.staleIndexes[:0]
}

// findListOffset returns the number of entries whose member index is less than memberIndex.
func (p *publisherState) findListOffset(memberIndex uint32) int {
	offset, _ := slices.BinarySearchFunc(p.list, memberIndex, func(entry *clusterpb.Publisher, target uint32) int {
		return cmp.Compare(entry.Transport.MemberIndex, target)
	})
	return offset
}

func (p *publisherState) buildEntries(memberIndex uint32) (entries []*clusterpb.Publisher) {
	m := p.members[memberIndex]
	if m == nil {
		return nil
	}
	for _, t := range m.transports {
		if t.isActive() && t.id != 0 {
			entries = append(entries, &clusterpb.Publisher{
				Transport:            t.getKey(),
				ForwarderIncarnation: t.forwarder.incarnation,
				Microphone:           m.Sources.Microphone,
				Camera:               m.Sources.Camera,
				Screen:               m.Sources.Screen,
				IsTeacher:            m.IsTeacher,
			})
		}
	}
	return entries
}

func (c *Coordinator) syncPublishers(now time.Duration) {
	c.refreshPublishers()
	if !c.rooms.isUnsent && (!c.publishers.isUnsent || c.recoveryDeadline != 0) {
		return
	}
	c.publishers.isUnsent, c.rooms.isUnsent = false, false
	for _, f := range c.forwarders {
		if !f.isCloseSent {
			c.sendSync(now, f)
		}
	}
}

// mayHaveSeenPublisher reports whether m can have received packets of a transport that still
// publishes. That is false after the failure of a meeting's only forwarder.
func (c *Coordinator) mayHaveSeenPublisher(m *member) bool {
	for _, publisher := range c.publishers.members {
		isEarlier := func(t *transport) bool {
			return t.isActive() && (m.lossRequestID == 0 || t.requestID <= m.lossRequestID)
		}
		if m.isCommitted && publisher != m && publisher.findTransport(isEarlier) != nil {
			return true
		}
	}
	return false
}
