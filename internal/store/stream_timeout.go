package store

import (
	"errors"
	"net/http"
	"reflect"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
)

// enableStreamTimeout makes server redial a Raft stream that has been silent for rafthttp.ConnReadTimeout.
// Otherwise a stream outlasts a partition in TCP's retransmission backoff, for up to the partition's duration.
//
// etcd sets that timeout in http.Transport.Dial, which its DialContext overrides, and exports neither transport.
func enableStreamTimeout(server *etcdserver.EtcdServer) error {
	peers := getPointerField[rafthttp.Transport](server, "r", "transport")
	streams := getPointerField[http.Transport](peers, "streamRt")
	if streams == nil {
		return errors.New("EtcdServer.r.transport.streamRt is not an *http.Transport in this version of etcd")
	}
	corrected := streams.Clone()
	corrected.DialContext = nil
	// Unlike an assignment to DialContext, RegisterProtocol is safe while streams is in use.
	streams.RegisterProtocol("http", corrected)
	streams.RegisterProtocol("https", corrected)
	// etcd has already dialed its first streams. It restarts its peers in the same way after a Raft snapshot.
	peers.RemoveAllPeers()
	for _, member := range server.Cluster().Members() {
		if member.ID != server.MemberID() {
			peers.AddPeer(member.ID, member.PeerURLs)
		}
	}
	return nil
}

// getPointerField returns the *T in the interface field that fieldNames select in *structPointer, or nil if there is none.
func getPointerField[T any](structPointer any, fieldNames ...string) *T {
	value := reflect.ValueOf(structPointer).Elem()
	for _, name := range fieldNames {
		if value.Kind() != reflect.Struct {
			return nil
		}
		value = value.FieldByName(name)
	}
	if value.Kind() != reflect.Interface || value.IsNil() || value.Elem().Type() != reflect.TypeFor[*T]() {
		return nil
	}
	return (*T)(value.Elem().UnsafePointer())
}
