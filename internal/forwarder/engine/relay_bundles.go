package engine

import (
	"slices"

	"github.com/galewood-learning/galemeet/internal/forwarder/relay"
)

type relayScratch struct {
	incoming, outgoing relay.Message
	encoded            []byte
	sequences          []uint32
	// bundles holds the messages of this iteration. The entries beyond its length keep their buffers.
	bundles []relayBundle
}

// relayBundle collects the messages of one meeting for one peer, so that they share a datagram.
type relayBundle struct {
	meeting *meeting
	peer    Peer
	content []byte
}

// sendRelayMessage queues the loop's outgoing scratch message, whose body the caller has set.
func (s *stream) sendRelayMessage(kind relay.Kind, peer Peer) {
	s.source.meeting.sendRelayMessage(kind, s.id, peer)
}

func (m *meeting) sendRelayMessage(kind relay.Kind, streamID relay.StreamID, peer Peer) {
	loop, scratch := m.loop, &m.loop.relayScratch
	scratch.outgoing.Kind, scratch.outgoing.Meeting, scratch.outgoing.Stream = kind, m.state.Key, streamID
	scratch.encoded = scratch.outgoing.Append(scratch.encoded[:0], loop.now)
	bundle := scratch.ensureBundle(m, peer)
	if len(bundle.content) > 0 && len(bundle.content)+relay.LengthBytes+len(scratch.encoded) > relay.MaxBundleBytes {
		loop.sendBundle(bundle)
	}
	bundle.content = relay.AppendToBundle(bundle.content, scratch.encoded)
}

func (r *relayScratch) ensureBundle(meeting *meeting, peer Peer) *relayBundle {
	count := len(r.bundles)
	for index := count - 1; index >= 0; index-- {
		if bundle := &r.bundles[index]; bundle.meeting == meeting && bundle.peer == peer {
			return bundle
		}
	}
	r.bundles = slices.Grow(r.bundles, 1)[:count+1]
	r.bundles[count].meeting, r.bundles[count].peer = meeting, peer
	return &r.bundles[count]
}

func (l *Loop) sendBundle(bundle *relayBundle) {
	if peer := bundle.peer; peer.Incarnation != 0 {
		ipBytes := len(bundle.content) + relay.OverheadBytes + ipOverheadBytes
		l.config.Host.SendRelayMessage(peer.Incarnation, bundle.content)
		l.config.Egress.ChargeBytes(l.now, ipBytes)
		l.counters.RelayBytes += uint64(ipBytes)
		bundle.meeting.relayBytes += uint64(ipBytes)
	} else {
		sibling := l.siblings[peer.LoopIndex]
		sibling.inbox.appendMessage(Peer{LoopIndex: l.index}, bundle.content)
		sibling.socket.Wake()
	}
	bundle.content = bundle.content[:0]
}

// flushRelayBundles sends all queued relay messages.
func (l *Loop) flushRelayBundles() {
	scratch := &l.relayScratch
	for index := range scratch.bundles {
		l.sendBundle(&scratch.bundles[index])
		scratch.bundles[index].meeting = nil
	}
	scratch.bundles = scratch.bundles[:0]
}

func (l *Loop) handleRelayBundle(sender Peer, bundle []byte) {
	for len(bundle) > 0 {
		var encoded []byte
		encoded, bundle = relay.SplitBundle(bundle)
		l.handleRelayMessage(sender, encoded)
	}
}
