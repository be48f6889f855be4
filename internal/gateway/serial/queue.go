// Package serial runs a consumer on a goroutine that exists only while there is work.
package serial

import "sync"

// Queue passes items to one consumer, in order and in batches. An idle Queue has no
// goroutine and no buffer, so a process can keep one per connection.
type Queue[T any] struct {
	consume func([]T)
	// StartTask, if it is set before the first Push, replaces the go statement.
	StartTask func(task func())

	mutex     sync.Mutex
	items     []T
	isRunning bool
}

// NewQueue returns a queue whose calls of consume never overlap. consume owns its argument.
func NewQueue[T any](consume func([]T)) *Queue[T] { return &Queue[T]{consume: consume} }

// Push adds item without blocking, and returns the number of items that wait for the consumer.
func (q *Queue[T]) Push(item T) int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.items = append(q.items, item)
	if !q.isRunning {
		q.isRunning = true
		if q.StartTask != nil {
			q.StartTask(q.drain)
		} else {
			go q.drain()
		}
	}
	return len(q.items)
}

// GetLength returns the number of items that wait for the consumer.
func (q *Queue[T]) GetLength() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.items)
}

func (q *Queue[T]) drain() {
	for items := q.takeItems(); items != nil; items = q.takeItems() {
		q.consume(items)
	}
}

func (q *Queue[T]) takeItems() []T {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	items := q.items
	q.items, q.isRunning = nil, items != nil
	return items
}
