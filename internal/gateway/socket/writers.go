package socket

import (
	"sync"

	"github.com/galewood-learning/galemeet/internal/stack"
)

// maxGroupWriteCount takes about 2 ms. A goroutine for each write would cost half as much again as the write.
// One for all writes would get a single time slice per round of the Go scheduler, beside thousands of readers.
const maxGroupWriteCount = 64

// writerPool runs writes that do not block, in groups that share a goroutine. The zero value is ready for use.
type writerPool struct {
	mutex sync.Mutex
	// open is the newest group while its goroutine exists, else nil.
	open *writeGroup
}

type writeGroup struct{ writes []func() }

func (p *writerPool) startWrite(write func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.open == nil || len(p.open.writes) == maxGroupWriteCount {
		p.open = &writeGroup{}
		go p.runGroup(p.open)
	}
	p.open.writes = append(p.open.writes, write)
}

func (p *writerPool) runGroup(group *writeGroup) {
	stack.Grow()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for index := 0; index < len(group.writes); index++ {
		write := group.writes[index]
		p.mutex.Unlock()
		write()
		p.mutex.Lock()
	}
	if p.open == group {
		p.open = nil
	}
}
