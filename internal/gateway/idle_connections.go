package gateway

import (
	"container/list"
	"net"
	"net/http"
	"sync"
)

// idleConnections closes the longest idle HTTP connection when there are more than maxCount.
// Each browser leaves several behind, which would otherwise hold their descriptors for idleTimeout.
type idleConnections struct {
	maxCount int

	mutex    sync.Mutex
	order    list.List
	elements map[net.Conn]*list.Element
}

func newIdleConnections(maxCount int) *idleConnections {
	return &idleConnections{maxCount: maxCount, elements: map[net.Conn]*list.Element{}}
}

// trackState implements http.Server.ConnState.
func (c *idleConnections) trackState(connection net.Conn, state http.ConnState) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.removeConnection(connection)
	if state != http.StateIdle {
		return
	}
	c.elements[connection] = c.order.PushBack(connection)
	if c.order.Len() > c.maxCount {
		oldest := c.order.Front().Value.(net.Conn)
		c.removeConnection(oldest)
		// Closing a TLS connection writes an alert, which can block.
		go oldest.Close()
	}
}

func (c *idleConnections) removeConnection(connection net.Conn) {
	if element := c.elements[connection]; element != nil {
		c.order.Remove(element)
		delete(c.elements, connection)
	}
}
