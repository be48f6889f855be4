package simulator

import (
	"math/rand/v2"
	"time"

	"github.com/galewood-learning/galemeet/internal/loadtest/virtual"
	"github.com/galewood-learning/galemeet/internal/transport/dtls"
	"github.com/galewood-learning/galemeet/internal/transport/udp"
)

// The CPU times of a forwarder's work, from real processes (journal/simulator.md). Options.CPUFactor multiplies them.
const (
	messageCost          = 3600 * time.Nanosecond
	sentDatagramCost     = 1700 * time.Nanosecond
	receivedDatagramCost = 2550 * time.Nanosecond
	handshakeCost        = 2 * time.Millisecond
)

const (
	// A round after a wait finds cold caches. It costs wakeUpFactor times the work since the last wait, up to maxWakeUpCost.
	wakeUpFactor, maxWakeUpCost = 2, 250 * time.Microsecond
	// pollCost is the time of a read of an empty socket.
	pollCost = time.Microsecond
	// maxStallInterval is twice the mean time between two stalls.
	maxStallInterval = 2 * time.Second
)

// processorCore is the core and the socket of one event loop. Each call of the socket takes
// the time of the work that it stands for.
type processorCore struct {
	*virtual.Socket
	node *node
	task *virtual.Task
	// unpaidTime is CPU time that the next call of the socket takes besides its own.
	unpaidTime time.Duration
	// roundTime is the CPU time since the last wait. idleTime is when the last call of the socket returned.
	roundTime, idleTime time.Duration
	// Until handshakeEndTime, the loop and the handshakes' thread get half of the core each.
	handshakeEndTime time.Duration
	handshakeSteps   []func()
	nextStallTime    time.Duration
}

func (p *processorCore) scaleCost(cost time.Duration) time.Duration {
	return time.Duration(float64(cost) * p.node.cluster.options.CPUFactor)
}

func (p *processorCore) addCost(cost time.Duration) { p.unpaidTime += p.scaleCost(cost) }

// payCosts blocks the loop for its unpaid time. Flow mode has no work to pay for.
func (p *processorCore) payCosts() {
	if !p.node.cluster.hasMedia {
		return
	}
	now, cpuTime := p.node.GetTime(), p.unpaidTime
	p.unpaidTime, p.roundTime = 0, p.roundTime+cpuTime
	p.node.Sleep(max(p.node.ChargeWork(cpuTime), cpuTime+min(cpuTime, max(p.handshakeEndTime-now, 0)/2)))
	p.idleTime = p.node.GetTime()
}

func (p *processorCore) Send(messages []udp.Message) int {
	datagramCount := len(messages)
	for index := range messages {
		if message := &messages[index]; message.SegmentBytes > 0 {
			datagramCount += (len(message.Payload) - 1) / message.SegmentBytes
		}
	}
	p.addCost(time.Duration(len(messages))*messageCost + time.Duration(datagramCount)*sentDatagramCost)
	p.payCosts()
	return p.Socket.Send(messages)
}

func (p *processorCore) Receive() ([]udp.Message, error) {
	if p.unpaidTime += pollCost; p.node.GetTime() > p.idleTime {
		p.unpaidTime += min(wakeUpFactor*p.roundTime, maxWakeUpCost)
		p.roundTime = -min(wakeUpFactor*p.roundTime, maxWakeUpCost)
	}
	p.stallIfDue()
	p.payCosts()
	messages, err := p.Socket.Receive()
	p.addCost(time.Duration(len(messages)) * receivedDatagramCost)
	return messages, err
}

func (p *processorCore) stallIfDue() {
	if meanStall := p.node.cluster.options.MeanStall; meanStall > 0 && p.node.GetTime() >= p.nextStallTime {
		random := rand.New(p.node.Process)
		duration, minInterval := time.Duration(random.ExpFloat64()*float64(meanStall)), time.Duration(0)
		if p.node.cluster.options.HasFixedStalls {
			duration, minInterval = meanStall, maxStallInterval
		}
		p.node.Sleep(duration)
		p.nextStallTime = p.node.GetTime() + minInterval + time.Duration(random.Int64N(int64(maxStallInterval)))
	}
}

// findCurrentCore returns the core of the calling loop.
func (f *forwarder) findCurrentCore() *processorCore {
	for _, candidate := range f.cores {
		if candidate.task == f.GetCurrentTask() {
			return candidate
		}
	}
	panic("simulator: the caller is no event loop")
}

// startHandshake runs the costly steps of one loop's handshakes one after another, on that loop's core.
func (f *forwarder) startHandshake(config dtls.Config, timeout time.Duration, onEnd func(dtls.Result, error)) dtls.Exchange {
	p := f.findCurrentCore()
	return f.StartHandshake(config, timeout, onEnd, func(isCostly bool, step func()) {
		if !isCostly {
			f.Post(0, step)
			return
		}
		if p.handshakeSteps = append(p.handshakeSteps, step); len(p.handshakeSteps) == 1 {
			f.Post(0, p.runHandshakeStep)
		}
	})
}

func (p *processorCore) runHandshakeStep() {
	cpuTime := p.scaleCost(handshakeCost)
	duration := max(2*cpuTime, p.node.ChargeWork(cpuTime))
	p.handshakeEndTime = p.node.GetTime() + duration
	p.node.Post(duration, func() {
		step := p.handshakeSteps[0]
		if p.handshakeSteps = p.handshakeSteps[1:]; len(p.handshakeSteps) > 0 {
			p.runHandshakeStep()
		}
		step()
	})
}
