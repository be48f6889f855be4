package store

import (
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
)

// ReconnectPeer replaces the member's connection to other, as a restart of other does.
func (m *Member) ReconnectPeer(other *Member) {
	peers, otherID := m.getPeerTransport(), other.etcd.Server.MemberID()
	peers.RemovePeer(otherID)
	peers.AddPeer(otherID, m.etcd.Server.Cluster().Member(otherID).PeerURLs)
}

// GetConnectionTime returns the time since which the member is connected to other, or zero.
func (m *Member) GetConnectionTime(other *Member) time.Time {
	return m.getPeerTransport().ActiveSince(other.etcd.Server.MemberID())
}

func (m *Member) getPeerTransport() *rafthttp.Transport {
	return getPointerField[rafthttp.Transport](m.etcd.Server, "r", "transport")
}
