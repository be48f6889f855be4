package store

import (
	"errors"
	"net/http"
	"reflect"
	"sync"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
)

// enableStreamTimeout makes server redial a Raft stream that has been silent for rafthttp.ConnReadTimeout.
// Otherwise a stream outlasts a partition in TCP's retransmission backoff, for up to the partition's duration.
//
// etcd sets that timeout in http.Transport.Dial, which its DialContext overrides, and exports neither transport.
// The restarted peers pass their messages to receiver.
func enableStreamTimeout(server *etcdserver.EtcdServer, receiver rafthttp.Raft) error {
	peers := getPointerField[rafthttp.Transport](server, "r", "transport")
	streams, mutex := getPointerField[http.Transport](peers, "streamRt"), getFieldAddress[sync.RWMutex](peers, "mu")
	if streams == nil || mutex == nil {
		return errors.New("EtcdServer.r.transport lacks the *http.Transport streamRt or the sync.RWMutex mu in this version of etcd")
	}
	corrected := streams.Clone()
	corrected.DialContext = nil
	// Unlike an assignment to DialContext, RegisterProtocol is safe while streams is in use.
	streams.RegisterProtocol("http", corrected)
	streams.RegisterProtocol("https", corrected)
	// etcd has already dialed its first streams. It restarts its peers in the same way after a Raft snapshot.
	peers.RemoveAllPeers()
	mutex.Lock()
	peers.Raft = receiver
	mutex.Unlock()
	for _, member := range server.Cluster().Members() {
		if member.ID != server.MemberID() {
			peers.AddPeer(member.ID, member.PeerURLs)
		}
	}
	return nil
}

// getPointerField returns the *T in the interface field that fieldNames select in *structPointer, or nil if there is none.
func getPointerField[T any](structPointer any, fieldNames ...string) *T {
	value := selectField(structPointer, fieldNames)
	if value.Kind() != reflect.Interface || value.IsNil() || value.Elem().Type() != reflect.TypeFor[*T]() {
		return nil
	}
	return (*T)(value.Elem().UnsafePointer())
}

// getFieldAddress returns the address of the field that fieldNames select in *structPointer, or nil unless it has the type T.
func getFieldAddress[T any](structPointer any, fieldNames ...string) *T {
	value := selectField(structPointer, fieldNames)
	if !value.IsValid() || value.Type() != reflect.TypeFor[T]() {
		return nil
	}
	return (*T)(value.Addr().UnsafePointer())
}

func selectField(structPointer any, fieldNames []string) reflect.Value {
	value := reflect.ValueOf(structPointer).Elem()
	for _, name := range fieldNames {
		if value = reflect.Indirect(value); value.Kind() != reflect.Struct {
			return reflect.Value{}
		}
		value = value.FieldByName(name)
	}
	return value
}
