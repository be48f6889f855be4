package generator

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/client"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/system"
	"github.com/galewood-learning/galemeet/internal/transport/dtls"
	"github.com/galewood-learning/galemeet/internal/transport/udp"
)

// connectionHandshakeCount is the number of round trips of TCP, TLS and the WebSocket upgrade.
const connectionHandshakeCount = 3

var errGatewayDown = errors.New("generator: the simulated gateway is down")

// VirtualCluster is the simulator, as the clients see it. It runs all its tasks on one thread.
type VirtualCluster interface {
	system.System
	IssueToken(claims auth.Claims) (string, error)
	ListenUDP(options udp.Options) (udp.Socket, error)
	StartHandshake(config dtls.Config, timeout time.Duration, onEnd func(dtls.Result, error)) dtls.Exchange
	// IsGatewayListening reports whether the gateway's kernel accepts connections, as it does during a pause.
	IsGatewayListening(gatewayURL string) bool
	// WaitForGateway calls onRunning once the gateway's process is not paused, unless it is killed first.
	WaitForGateway(gatewayURL string, onRunning func())
	// ConnectGateway returns the gateway's end of a new WebSocket, or nil if it is down.
	ConnectGateway(gatewayURL string, clientEnd VirtualPeer) VirtualPeer
}

// VirtualPeer is one end of a WebSocket in the simulator.
type VirtualPeer interface {
	HandlePayload(payload []byte)
	// HandleClose reports that the other end has closed or, with isSilent, that it has vanished.
	HandleClose(isSilent bool)
}

// StartVirtual is Run for Options.Virtual, with the current time as time 0. It calls onEnd with the result.
func (g *Generator) StartVirtual(ctx context.Context, onEnd func(error)) {
	g.virtualStart = g.system.ReadClock()
	remainingCount := len(g.loops)
	for _, loop := range g.loops {
		g.system.StartTask(func() {
			loop.run(ctx)
			if remainingCount--; remainingCount == 0 {
				onEnd(g.releaseResources())
			}
		})
	}
}

// StartHandshake lets the simulator replace the client's DTLS handshakes.
func (s *session) StartHandshake(config dtls.Config, timeout time.Duration, onEnd func(dtls.Result, error)) dtls.Exchange {
	if cluster := s.loop.generator.options.Virtual; cluster != nil {
		return cluster.StartHandshake(config, timeout, onEnd)
	}
	return dtls.Start(config, timeout, onEnd)
}

// virtualConnection is a WebSocket to a simulated gateway, through the emulated link.
type virtualConnection struct {
	session          *session
	id               client.ConnectionID
	uplink, downlink scheduledLink
	// sendTime and deliveryTime are those of the latest message in each direction.
	sendTime, deliveryTime time.Duration
	progress               client.HandshakeProgress
	// gateway is nil until the handshakes have ended. Messages wait in queue until then.
	gateway  VirtualPeer
	queue    []*signaling.ClientMessage
	onOpen   func()
	isClosed bool
}

// startHandshake follows signalingConnection: the TCP handshake needs only the gateway's kernel, and survives a
// change of address. The later ones need the gateway's process and an intact connection.
func (c *virtualConnection) startHandshake(gatewayURL string, remainingCount int) {
	g := c.session.loop.generator
	startTime, isTCP := g.readClock(), remainingCount == connectionHandshakeCount
	g.system.ScheduleTask(c.uplink.getStreamDelay(startTime, 0)+c.downlink.getStreamDelay(startTime, 0), func() {
		switch {
		case c.isClosed && !isTCP:
		case !g.options.Virtual.IsGatewayListening(gatewayURL):
			c.session.postClose(c.id, 0, errGatewayDown)
		case isTCP:
			c.finishHandshake(gatewayURL, remainingCount, startTime)
		default:
			g.options.Virtual.WaitForGateway(gatewayURL, func() {
				if !c.isClosed {
					c.finishHandshake(gatewayURL, remainingCount, startTime)
				}
			})
		}
	})
}

func (c *virtualConnection) finishHandshake(gatewayURL string, remainingCount int, startTime time.Duration) {
	g := c.session.loop.generator
	duration := g.readClock() - startTime
	c.progress.Elapsed += duration
	if c.progress.RoundTripTime == 0 || duration < c.progress.RoundTripTime {
		c.progress.RoundTripTime = duration
	}
	if remainingCount > 1 {
		c.startHandshake(gatewayURL, remainingCount-1)
		return
	}
	if c.gateway = g.options.Virtual.ConnectGateway(gatewayURL, c); c.gateway == nil {
		c.session.postClose(c.id, 0, errGatewayDown)
		return
	}
	for _, message := range c.queue {
		c.SendMessage(message)
	}
	c.onOpen()
}

func (c *virtualConnection) GetHandshakeProgress() client.HandshakeProgress { return c.progress }

func (c *virtualConnection) SendMessage(message *signaling.ClientMessage) {
	if c.gateway == nil {
		c.queue = append(c.queue, message)
		return
	}
	payload, _ := json.Marshal(message) // The message types have no field that JSON cannot represent.
	c.passUplink(len(payload), func() { c.gateway.HandlePayload(payload) })
}

func (c *virtualConnection) Close()      { c.closeUplink(false) }
func (c *virtualConnection) disconnect() { c.closeUplink(true) }

func (c *virtualConnection) closeUplink(isSilent bool) {
	c.passUplink(0, func() { c.gateway.HandleClose(isSilent) })
	c.isClosed = true
}

func (c *virtualConnection) passUplink(byteCount int, deliver func()) {
	if g := c.session.loop.generator; c.gateway != nil && !c.isClosed {
		now := g.readClock()
		c.sendTime = max(c.sendTime, now+c.uplink.getStreamDelay(now, byteCount))
		g.system.ScheduleTask(c.sendTime-now, deliver)
	}
}

func (c *virtualConnection) passDownlink(byteCount int) time.Duration {
	now := c.session.loop.generator.readClock()
	c.deliveryTime = max(c.deliveryTime, now+c.downlink.getStreamDelay(now, byteCount))
	return c.deliveryTime
}

func (c *virtualConnection) HandlePayload(payload []byte) {
	var message signaling.ServerMessage
	if err := json.Unmarshal(payload, &message); err != nil {
		c.session.loop.reportError(err)
	} else if !c.isClosed {
		c.session.postMessage(c.id, c.passDownlink(len(payload)), &message, len(payload))
	}
}

func (c *virtualConnection) HandleClose(bool) {
	if !c.isClosed {
		c.session.postClose(c.id, c.passDownlink(0), io.EOF)
	}
}
