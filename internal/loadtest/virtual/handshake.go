package virtual

import (
	"context"
	"encoding/binary"
	"time"

	"github.com/galewood-learning/galemeet/internal/transport/dtls"
	"github.com/galewood-learning/galemeet/internal/transport/srtp"
)

const handshakeContentType = 22

// flightBytes has the datagram size of each flight of a DTLS 1.2 handshake. The DTLS client sends the even ones.
var flightBytes = [...]int{180, 720, 620, 75}

// handshake has the flights, sizes and retransmissions of a real one. Each side sends its SRTP key in the clear.
type handshake struct {
	process *Process
	config  dtls.Config
	runStep func(isCostly bool, step func())
	// onEnd is nil once it has been called.
	onEnd  func(dtls.Result, error)
	result dtls.Result
	// sentFlight is the index of the last flight that this side has sent, or -1.
	sentFlight int
	// isComputing means that a step is queued. It stands for the repetitions of its flight too.
	isComputing bool
}

// StartHandshake is a dtls.StartFunc, except that each reaction is a step that runStep must call in an event.
// Each side has one costly step, which stands for its signatures and key agreement.
func (p *Process) StartHandshake(config dtls.Config, timeout time.Duration, onEnd func(dtls.Result, error), runStep func(isCostly bool, step func())) dtls.Exchange {
	h := &handshake{process: p, config: config, runStep: runStep, onEnd: onEnd, sentFlight: -1}
	binary.BigEndian.PutUint64(h.result.LocalKey.Key[:], p.Uint64())
	p.Post(timeout, func() { h.finish(context.DeadlineExceeded) })
	if config.Role == dtls.RoleClient {
		runStep(false, func() {
			h.sendFlight(0)
			h.reportIdle()
		})
	}
	return h
}

func (h *handshake) Cancel() { h.finish(context.Canceled) }

func (h *handshake) DeliverDatagram(datagram []byte) {
	if h.isComputing {
		return
	}
	h.isComputing = true
	flight, key := int(datagram[1]), srtp.MasterKey{}
	copy(key.Key[:], datagram[2:])
	h.runStep(flight == h.sentFlight+1 && flight < 2, func() {
		if h.isComputing = false; flight == h.sentFlight+1 {
			h.result.RemoteKey = key
			h.sendFlight(flight + 1)
		}
		h.reportIdle()
	})
}

func (h *handshake) sendFlight(flight int) {
	if h.onEnd == nil {
		return
	}
	if h.sentFlight = flight; flight == len(flightBytes) {
		h.finish(nil)
		return
	}
	datagram := make([]byte, flightBytes[flight])
	datagram[0], datagram[1] = handshakeContentType, byte(flight)
	copy(datagram[2:], h.result.LocalKey.Key[:])
	h.config.SendDatagram(datagram)
	if flight == len(flightBytes)-1 {
		h.result.FinalFlight = datagram
		h.finish(nil)
		return
	}
	h.process.Post(dtls.RetransmissionInterval, func() {
		if h.sentFlight == flight && !h.isComputing {
			h.sendFlight(flight)
		}
	})
}

func (h *handshake) reportIdle() {
	if h.onEnd != nil && h.config.OnIdle != nil {
		h.config.OnIdle()
	}
}

func (h *handshake) finish(err error) {
	if onEnd := h.onEnd; onEnd != nil {
		h.onEnd = nil
		onEnd(h.result, err)
	}
}
