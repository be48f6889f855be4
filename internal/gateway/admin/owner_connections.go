package admin

import (
	"sync"
	"time"

	"google.golang.org/grpc"
)

// connectionReuseTime is short, so that a gateway that has left is soon dialed no more.
const connectionReuseTime = 10 * time.Second

// ownerConnections lets reads share the connections to owner gateways, because a handshake costs several calls. It is safe for concurrent use.
type ownerConnections struct {
	mutex                    sync.Mutex
	connectionsByIncarnation map[uint64]*grpc.ClientConn
}

// getConnection returns a connection that stays open for at least CallTimeout.
func (o *ownerConnections) getConnection(incarnation uint64, dialOwner func() (*grpc.ClientConn, error)) (*grpc.ClientConn, error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if connection := o.connectionsByIncarnation[incarnation]; connection != nil {
		return connection, nil
	}
	connection, err := dialOwner()
	if err != nil {
		return nil, err
	}
	if o.connectionsByIncarnation == nil {
		o.connectionsByIncarnation = map[uint64]*grpc.ClientConn{}
	}
	o.connectionsByIncarnation[incarnation] = connection
	time.AfterFunc(connectionReuseTime, func() {
		o.mutex.Lock()
		defer o.mutex.Unlock()
		delete(o.connectionsByIncarnation, incarnation)
		time.AfterFunc(CallTimeout, func() { connection.Close() })
	})
	return connection, nil
}
