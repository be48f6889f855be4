package virtual

import (
	"container/heap"
	"time"
)

type event struct {
	time     time.Duration
	sequence uint64
	run      func()
	// process is nil for an event that no kill or pause affects.
	process *Process
	// isTask means that run may block.
	isTask bool
}

type eventNode struct {
	event
	next *eventNode
}

// eventList is a FIFO queue of the events with one delay. It is sorted, because time does not decrease.
type eventList struct {
	delay       time.Duration
	first, last *eventNode
}

// eventQueue merges one list per delay. Most events have one of a few
// delays, so the heap stays small with a timer for each of 50,000 meetings.
type eventQueue struct {
	// lists and listsByDelay hold the lists that are not empty.
	lists        listHeap
	listsByDelay map[time.Duration]*eventList
	lastSequence uint64
	freeNodes    freeList[eventNode]
	freeLists    freeList[eventList]
}

// pushEvent sets the time and sequence of added. now must not be less than in the previous call.
func (q *eventQueue) pushEvent(now, delay time.Duration, added event) {
	delay = max(delay, 0)
	q.lastSequence++
	added.time, added.sequence = now+delay, q.lastSequence
	node := q.freeNodes.takeValue()
	node.event = added
	if list := q.listsByDelay[delay]; list != nil {
		list.last.next, list.last = node, node
		return
	}
	list := q.freeLists.takeValue()
	*list, q.listsByDelay[delay] = eventList{delay, node, node}, list
	q.lists = append(q.lists, heapEntry{added.time, added.sequence, list})
	heap.Fix(&q.lists, len(q.lists)-1)
}

func (q *eventQueue) hasEventUntil(endTime time.Duration) bool {
	return len(q.lists) > 0 && q.lists[0].time <= endTime
}

// popEvent removes the earliest event, which must exist.
func (q *eventQueue) popEvent() event {
	list := q.lists[0].list
	node, earliest := list.first, list.first.event
	if list.first = node.next; list.first != nil {
		q.lists[0].time, q.lists[0].sequence = list.first.time, list.first.sequence
		heap.Fix(&q.lists, 0)
	} else {
		heap.Pop(&q.lists)
		delete(q.listsByDelay, list.delay)
		q.freeLists.releaseValue(list)
	}
	q.freeNodes.releaseValue(node)
	return earliest
}

// freeList holds zero values for reuse.
type freeList[T any] []*T

func (f *freeList[T]) takeValue() (value *T) {
	if len(*f) == 0 {
		return new(T)
	}
	value, *f = (*f)[len(*f)-1], (*f)[:len(*f)-1]
	return value
}

func (f *freeList[T]) releaseValue(value *T) {
	var zero T
	*value, *f = zero, append(*f, value)
}

// heapEntry has the time and sequence of list's first event.
type heapEntry struct {
	time     time.Duration
	sequence uint64
	list     *eventList
}

// listHeap implements heap.Interface. No entry passes through Push or Pop, which would allocate.
type listHeap []heapEntry

func (h listHeap) Len() int      { return len(h) }
func (h listHeap) Swap(a, b int) { h[a], h[b] = h[b], h[a] }
func (h listHeap) Push(any)      {}

func (h listHeap) Less(a, b int) bool {
	return h[a].time < h[b].time || h[a].time == h[b].time && h[a].sequence < h[b].sequence
}

func (h *listHeap) Pop() any {
	*h = (*h)[:len(*h)-1]
	return nil
}
