package gateway

import (
	"bytes"
	"container/list"
	"encoding/json"
	"sync"
	"sync/atomic"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/gateway/meeting"
)

// joinedField occurs in a server message only as its joined field, because JSON escapes the quotes in strings.
var joinedField = []byte(`"joined":{`)

// overloadedField likewise occurs only in a refusal for overload.
var overloadedField = []byte(`"code":"` + signaling.CodeOverloaded + `"`)

// unavailableField and outcomeUnknownField likewise occur only in those refusals.
var unavailableField, outcomeUnknownField = []byte(`"code":"` + signaling.CodeUnavailable + `"`), []byte(`"code":"` + signaling.CodeOutcomeUnknown + `"`)

// clientConnection is implemented by socket.Socket.
type clientConnection interface {
	meeting.Connection
	SetWaiting(isWaiting bool)
}

var errEvictedDuringJoin = &signaling.Error{Code: signaling.CodeOutcomeUnknown, Message: "this gateway has reached its connection limit; the join may have been applied"}

// connectionSlots enforces the connection limit, and prefers members to newcomers. A connection beyond the limit
// may send its join. If that is a resume and the owner acknowledges it, it gets the slot of a connection that has not
// joined. If there is none, it is closed after the acknowledgement, which has restarted its member timeout and names the
// owner and further gateways. It is safe for concurrent use.
type connectionSlots struct {
	limits connectionLimits
	// getGatewayURLs is clusterView.GetGatewayURLs.
	getGatewayURLs func() (urls, zones []string)

	mutex     sync.Mutex
	usedCount int
	// unjoined has the *slotHolder values with a slot and no acknowledged join, and excess and resuming those
	// without a slot, before and after they have sent a resume. The first is evicted first.
	unjoined, excess, resuming list.List
}

// slotHolder is a client's connection, which notices the answers to its join.
type slotHolder struct {
	clientConnection
	slots *connectionSlots
	// knowsGateways is set by a resume, whose client has its owner's list, and by the first message with this gateway's list.
	knowsGateways atomic.Bool
	// closeWithError closes the connection without blocking.
	closeWithError          func(*signaling.Error)
	hasPassedJoin, isJoined atomic.Bool
	// onJoined, unless nil, is called before the join's acknowledgement is sent.
	onJoined func()

	// slots.mutex guards the remaining fields. queue is the list that has element, or nil.
	hasSlot bool
	queue   *list.List
	element *list.Element
}

// addConnection registers connection until the result's releaseSlot.
func (s *connectionSlots) addConnection(connection clientConnection, closeWithError func(*signaling.Error)) (holder *slotHolder, hasSlot bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	holder = &slotHolder{clientConnection: connection, slots: s, closeWithError: closeWithError}
	if !holder.takeFreeSlot() {
		if holder.moveToQueue(&s.excess); s.excess.Len()+s.resuming.Len() > s.limits.getMaxExcessCount() {
			evictFirstHolder(&s.excess)
		}
	}
	return holder, holder.hasSlot
}

// acquireSlot reports whether the connection may pass on a join.
func (h *slotHolder) acquireSlot(isResume bool) (isAllowed bool) {
	s := h.slots
	s.mutex.Lock()
	defer s.mutex.Unlock()
	h.knowsGateways.CompareAndSwap(false, isResume)
	defer func() { h.hasPassedJoin.CompareAndSwap(false, isAllowed) }()
	if h.hasSlot || h.queue == nil || h.takeFreeSlot() || !isResume {
		return h.hasSlot
	}
	// Refused resumes must leave room for the connections whose join has not been read.
	if h.moveToQueue(nil); s.resuming.Len() >= max(s.limits.getMaxExcessCount()/2, 1) {
		evictFirstHolder(&s.resuming)
	}
	h.moveToQueue(&s.resuming)
	return true
}

// completeJoin gives a connection without a slot one of another, and returns false if members have all.
func (h *slotHolder) completeJoin() (hasSlot bool) {
	s := h.slots
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if h.queue == &s.resuming && !h.takeFreeSlot() {
		if s.unjoined.Len() > 0 {
			evictFirstHolder(&s.unjoined)
		}
		h.takeFreeSlot()
	}
	h.moveToQueue(nil)
	return h.hasSlot
}

func (h *slotHolder) evict() {
	if h.hasPassedJoin.Load() {
		h.closeWithError(errEvictedDuringJoin)
	} else {
		h.closeWithError(errTooManyConnections)
	}
}

func (h *slotHolder) releaseSlot() {
	h.slots.mutex.Lock()
	defer h.slots.mutex.Unlock()
	h.removeFromSlots()
}

// Send implements meeting.Connection.
func (h *slotHolder) Send(payload []byte) {
	switch {
	case h.isJoined.Load():
	case bytes.Contains(payload, joinedField):
		h.isJoined.Store(true)
		h.SetWaiting(false)
		if h.onJoined != nil {
			h.onJoined()
		}
		if !h.completeJoin() {
			defer h.closeWithError(errTooManyConnections)
		}
	case bytes.Contains(payload, overloadedField):
		h.SetWaiting(true)
		defer h.announceGateways()
	case !h.knowsGateways.Load() && (bytes.Contains(payload, unavailableField) || bytes.Contains(payload, outcomeUnknownField)):
		var isAdded bool
		if payload, isAdded = h.slots.addGateways(payload); isAdded {
			h.knowsGateways.Store(true)
		}
	}
	h.clientConnection.Send(payload)
}

// Close implements meeting.Connection.
func (h *slotHolder) Close(lastPayload []byte) {
	if !h.isJoined.Load() && !h.knowsGateways.Load() {
		lastPayload, _ = h.slots.addGateways(lastPayload)
	}
	h.clientConnection.Close(lastPayload)
}

// addGateways adds this gateway's list to payload if that is a retryable refusal. A separate message could arrive after the
// client has left, and would restart its pass over the gateways.
func (s *connectionSlots) addGateways(payload []byte) (_ []byte, isAdded bool) {
	var message signaling.ServerMessage
	if json.Unmarshal(payload, &message) != nil || message.Error == nil || message.Error.RetryAfterMs == 0 {
		return payload, false
	}
	message.Gateways = s.buildAnnouncement()
	return meeting.Encode(&message), message.Gateways != nil
}

// buildAnnouncement returns nil at a gateway that is starting, and has no list yet.
func (s *connectionSlots) buildAnnouncement() *signaling.GatewayAnnouncement {
	if urls, zones := s.getGatewayURLs(); len(urls) > 0 {
		return &signaling.GatewayAnnouncement{GatewayURLs: urls, GatewayZones: zones}
	}
	return nil
}

// announceGateways names other gateways once. A refused newcomer may know only this one, and can wait for minutes.
func (h *slotHolder) announceGateways() {
	if announcement := h.slots.buildAnnouncement(); announcement != nil && !h.knowsGateways.Swap(true) {
		h.clientConnection.Send(meeting.Encode(&signaling.ServerMessage{Gateways: announcement}))
	}
}

// The remaining functions require slots.mutex.

func (h *slotHolder) takeFreeSlot() bool {
	if s := h.slots; s.usedCount < s.limits.maxConnectionCount {
		s.usedCount++
		h.hasSlot = true
		h.moveToQueue(&s.unjoined)
	}
	return h.hasSlot
}

func (h *slotHolder) removeFromSlots() {
	if h.moveToQueue(nil); h.hasSlot {
		h.slots.usedCount--
		h.hasSlot = false
	}
}

func (h *slotHolder) moveToQueue(queue *list.List) {
	if h.queue != nil {
		h.queue.Remove(h.element)
	}
	if h.queue = queue; queue != nil {
		h.element = queue.PushBack(h)
	}
}

func evictFirstHolder(queue *list.List) {
	holder, _ := queue.Front().Value.(*slotHolder)
	holder.removeFromSlots()
	holder.evict()
}
