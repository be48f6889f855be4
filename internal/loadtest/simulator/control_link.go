package simulator

import (
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	production "github.com/galewood-learning/galemeet/internal/forwarder"
	"github.com/galewood-learning/galemeet/internal/gateway/forwarderlink"
	"github.com/galewood-learning/galemeet/internal/ordered"
)

// controlLink is the stream between one gateway and one forwarder.
type controlLink struct {
	gateway *gateway
	// forwarder is nil if its process has ended.
	forwarder   *forwarder
	incarnation uint64
	latency     time.Duration
	stream      production.ControlStream
	channels    map[string]*controlChannel
	// hasEvents means that sendEvents is about to run.
	hasEvents bool
}

// controlChannel implements forwarderlink.Channel.
type controlChannel struct {
	link      *controlLink
	owner     *ownedMeeting
	meetingID string
	handler   forwarderlink.Handler
}

// OpenChannel implements meeting.ForwarderPool.
func (m *ownedMeeting) OpenChannel(registration *clusterpb.Node, meetingID string, handler forwarderlink.Handler) forwarderlink.Channel {
	g := m.gateway
	link := g.links[registration.Incarnation]
	if link == nil {
		link = &controlLink{gateway: g, incarnation: registration.Incarnation, channels: map[string]*controlChannel{}}
		if n := g.cluster.nodes[link.incarnation]; n != nil {
			link.forwarder, link.latency, link.stream = n.forwarder, g.cluster.getLatency(g.zone, n.zone), n.forwarder.OpenStream(link.noteEvent)
			n.forwarder.links = append(n.forwarder.links, link)
		}
		g.links[link.incarnation] = link
	}
	link.channels[meetingID] = &controlChannel{link: link, owner: m, meetingID: meetingID, handler: handler}
	return link.channels[meetingID]
}

func (c *controlChannel) Send(commands ...*clusterpb.Command) {
	for _, command := range commands {
		c.sendCommand(command)
	}
}

func (c *controlChannel) sendCommand(command *clusterpb.Command) {
	if f := c.link.forwarder; f != nil {
		f.NoteInput()
		f.Post(c.link.latency, func() { c.link.stream.ExecuteCommand(command) })
	}
}

func (c *controlChannel) Resume() {}

func (c *controlChannel) Close() {
	if c.link.channels[c.meetingID] == c {
		delete(c.link.channels, c.meetingID)
	}
}

func (l *controlLink) noteEvent() {
	if !l.hasEvents && l.forwarder != nil {
		l.hasEvents = true
		l.forwarder.Post(0, l.sendEvents)
	}
}

func (l *controlLink) sendEvents() {
	l.hasEvents = false
	for events, _ := l.stream.TakeEvents(); len(events) > 0; events, _ = l.stream.TakeEvents() {
		for _, event := range events {
			if event.GetRefusal().GetCode() == string(signaling.CodeOverloaded) {
				l.forwarder.noteRefusal()
			}
		}
		l.gateway.Post(l.latency, func() { l.deliverEvents(events) })
	}
}

func (l *controlLink) deliverEvents(events []*clusterpb.Event) {
	for _, event := range events {
		if channel := l.channels[event.MeetingId]; channel != nil {
			channel.owner.process.NoteInput()
			channel.handler.HandleForwarderEvents(l.incarnation, event)
		}
	}
}

// closeStream follows the end of the gateway's process.
func (l *controlLink) closeStream() {
	if l.forwarder != nil {
		l.forwarder.Post(l.latency, l.stream.Close)
	}
}

// reset follows the end of the forwarder's process.
func (l *controlLink) reset() {
	l.forwarder, l.stream = nil, production.ControlStream{}
	l.gateway.Post(l.latency, func() {
		for _, channel := range ordered.Entries(l.channels) {
			channel.owner.process.NoteInput()
			channel.handler.HandleStreamReset(l.incarnation)
		}
	})
}
