package engine

import (
	"sync"
	"sync/atomic"
)

const (
	// maxInboxBytes bounds the relay messages queued for a stalled loop. Further ones count as packet loss.
	maxInboxBytes = 8 << 20
	// maxInboxTaskCount holds the commands of a full loop's failover. No task may be dropped, so the control streams wait.
	maxInboxTaskCount = 16384
)

// inbox carries tasks and relay messages from other goroutines to a loop.
type inbox struct {
	mutex      sync.Mutex
	pending    inboxContent
	hasContent atomic.Bool
}

type inboxContent struct {
	tasks    []func()
	messages []inboxMessage
	// data holds the bytes of messages, concatenated.
	data []byte
}

type inboxMessage struct {
	sender Peer
	length int
}

func (i *inbox) appendTask(task func()) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.pending.tasks = append(i.pending.tasks, task)
	i.hasContent.Store(true)
}

func (i *inbox) countTasks() int {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return len(i.pending.tasks)
}

func (i *inbox) appendMessage(sender Peer, message []byte) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if len(i.pending.data) < maxInboxBytes {
		i.pending.messages = append(i.pending.messages, inboxMessage{sender, len(message)})
		i.pending.data = append(i.pending.data, message...)
		i.hasContent.Store(true)
	}
}

// swapContent exchanges the pending content with content, whose buffers are then reused.
func (i *inbox) swapContent(content *inboxContent) {
	clear(content.tasks)
	empty := inboxContent{content.tasks[:0], content.messages[:0], content.data[:0]}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	*content, i.pending = i.pending, empty
	i.hasContent.Store(false)
}
