package forwarding

import (
	"maps"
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
	// list is shared with queued commands, so it is replaced and never modified.
	list []*clusterpb.Publisher
	// isStale means that list may differ from members, and isUnsent that some forwarder has another list.
	isStale, isUnsent bool
}

func (m *member) isPublisher() bool { return m.isCommitted && m.Sources != signaling.MemberState{} }

// updatePublisher is called after a change of m's sources or transports.
func (c *Coordinator) updatePublisher(m *member) {
	p := &c.publishers
	if m.isPublisher() {
		p.members[m.Index], p.isStale = m, true
	} else if p.members[m.Index] != nil {
		delete(p.members, m.Index)
		p.isStale = true
	}
}

func (c *Coordinator) refreshPublishers() {
	p := &c.publishers
	if !p.isStale {
		return
	}
	var list []*clusterpb.Publisher
	for _, index := range slices.Sorted(maps.Keys(p.members)) {
		m := p.members[index]
		for _, t := range m.transports {
			if t.state == stateActive && t.id != 0 {
				list = append(list, &clusterpb.Publisher{
					Transport:            t.getKey(),
					ForwarderIncarnation: t.forwarder.incarnation,
					Microphone:           m.Sources.Microphone,
					Camera:               m.Sources.Camera,
					Screen:               m.Sources.Screen,
					IsTeacher:            m.IsTeacher,
				})
			}
		}
	}
	p.isUnsent = p.isUnsent || !slices.EqualFunc(list, p.list, func(a, b *clusterpb.Publisher) bool { return proto.Equal(a, b) })
	p.list, p.isStale = list, false
}

func (c *Coordinator) syncPublishers(now time.Duration) {
	c.refreshPublishers()
	if !c.publishers.isUnsent || c.recoveryDeadline != 0 {
		return
	}
	c.publishers.isUnsent = false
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
			return t.state == stateActive && (m.lossRequestID == 0 || t.requestID <= m.lossRequestID)
		}
		if m.isCommitted && publisher != m && publisher.findTransport(isEarlier) != nil {
			return true
		}
	}
	return false
}
