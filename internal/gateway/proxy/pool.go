package proxy

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/gateway/meeting"
	"github.com/galewood-learning/galemeet/internal/lease"
)

var (
	// ErrRejected means that the join had no effect: the callee is not the owner, or was not reached.
	ErrRejected = errors.New("the gateway did not take the connection")
	// ErrUnanswered means that the owner may have received the join.
	ErrUnanswered = errors.New("the owner gateway did not answer")

	errGatewayGone = errors.New("the other gateway has left the cluster")
)

// Upstream is a client's way to its meeting. *meeting.Client implements it.
type Upstream interface {
	Deliver(payload []byte)
	Detach()
	// DetachAfterSilence is Detach for a connection whose client was last heard silence ago.
	DetachAfterSilence(silence time.Duration)
}

// Pool has a gateway's streams to owner gateways. It is safe for concurrent use.
type Pool struct {
	gatewayName      string
	dial             func(address string) (*grpc.ClientConn, error)
	reportFailedPath func(lease.Path)
	logger           *slog.Logger

	mutex sync.Mutex
	links map[uint64]*link
}

// NewPool returns the pool of the gateway with gatewayName. It calls reportFailedPath
// while an owner is unreachable, which may hold its lease and would otherwise keep its meetings.
func NewPool(gatewayName string, dial func(address string) (*grpc.ClientConn, error), reportFailedPath func(lease.Path), logger *slog.Logger) *Pool {
	return &Pool{gatewayName: gatewayName, dial: dial, reportFailedPath: reportFailedPath, logger: logger, links: map[uint64]*link{}}
}

type link struct {
	*endpoint
	// hasStream is set before the first frame is sent.
	hasStream atomic.Bool

	tableMutex sync.Mutex
	// clients is nil after the stream has ended.
	clients map[uint64]*remoteClient
	lastID  uint64
}

type remoteClient struct {
	// silence is the argument of DetachAfterSilence.
	silence time.Duration

	link       *link
	id         uint64
	connection meeting.Connection
	// answers gets the owner's decision. isAnswered, guarded by link.tableMutex, is set then.
	answers    chan error
	isAnswered bool
	// hasMessages means that connection cannot be passed to another owner.
	hasMessages bool
}

// Open passes connection, whose join message is joinPayload, to owner and waits for its
// decision. From then on the owner's messages go to connection, which is closed if the
// stream ends. selected is the assignment that the global leader has selected for the join, or nil. The error is ErrRejected or ErrUnanswered.
func (p *Pool) Open(ctx context.Context, owner *clusterpb.Node, selected *clusterpb.Assignment, connection meeting.Connection, joinPayload []byte, connectionAge time.Duration) (Upstream, error) {
	l := p.getLink(owner)
	client := l.addClient(connection)
	if client == nil {
		return nil, ErrRejected
	}
	l.mutex.Lock()
	l.appendFrame(&clusterpb.ProxyFrame{
		Kind: clusterpb.ProxyFrame_KIND_OPEN, ConnectionIds: []uint64{client.id}, Payload: joinPayload,
		AssignmentKey: selected.GetMeetingId(), AssignmentEpoch: selected.GetEpoch(), GatewayName: p.gatewayName, ConnectionAgeMs: uint32(connectionAge.Milliseconds()),
	})
	l.mutex.Unlock()
	defer context.AfterFunc(ctx, client.cancelOpen)()
	if err := <-client.answers; err != nil {
		return nil, err
	}
	return client, nil
}

// RetainLinks ends the streams to all gateways but those in gateways.
func (p *Pool) RetainLinks(gateways []*clusterpb.Node) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for incarnation, l := range p.links {
		if !slices.ContainsFunc(gateways, func(gateway *clusterpb.Node) bool { return gateway.Incarnation == incarnation }) {
			l.abort(errGatewayGone)
			delete(p.links, incarnation)
		}
	}
}

func (p *Pool) getLink(owner *clusterpb.Node) *link {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	l := p.links[owner.Incarnation]
	if l == nil || l.ctx.Err() != nil {
		reportOwner := func() { p.reportFailedPath(lease.Path{Kind: lease.PathProxy, Target: owner.Incarnation}) }
		l = &link{endpoint: newEndpoint(context.Background(), reportOwner), clients: map[uint64]*remoteClient{}}
		p.links[owner.Incarnation] = l
		go func() {
			l.abort(l.run(p.dial, owner.ControlAddress))
			if !l.hasStream.Load() {
				reportOwner()
			}
			if l.closeClients() > 0 {
				p.logger.Info("proxy stream ended", "gateway", owner.Name, "error", context.Cause(l.ctx))
			}
		}()
	}
	return l
}

func (l *link) run(dial func(string) (*grpc.ClientConn, error), address string) error {
	connection, err := dial(address)
	if err != nil {
		return err
	}
	defer connection.Close()
	stream, err := clusterpb.NewGatewayClient(connection).Proxy(l.ctx)
	if err != nil {
		return err
	}
	l.hasStream.Store(true)
	return l.exchangeFrames(stream, l.handleFrame)
}

func (l *link) addClient(connection meeting.Connection) *remoteClient {
	l.tableMutex.Lock()
	defer l.tableMutex.Unlock()
	if l.clients == nil {
		return nil
	}
	l.lastID++
	client := &remoteClient{link: l, id: l.lastID, connection: connection, answers: make(chan error, 1)}
	l.clients[client.id] = client
	return client
}

func (l *link) handleFrame(frame *clusterpb.ProxyFrame, connectionID uint64) {
	l.tableMutex.Lock()
	defer l.tableMutex.Unlock()
	client := l.clients[connectionID]
	if client == nil {
		return
	}
	switch frame.Kind {
	case clusterpb.ProxyFrame_KIND_REJECT:
		client.answer(ErrRejected)
		delete(l.clients, connectionID)
	case clusterpb.ProxyFrame_KIND_CLOSE:
		client.connection.Close(frame.Payload)
		client.answer(nil)
		delete(l.clients, connectionID)
	case clusterpb.ProxyFrame_KIND_ACCEPT:
		client.answer(nil)
	case clusterpb.ProxyFrame_KIND_MESSAGE:
		// The meeting's first message may overtake KIND_ACCEPT.
		client.hasMessages = true
		client.connection.Send(frame.Payload)
	}
}

// closeClients returns how many connections it closed.
func (l *link) closeClients() (closedCount int) {
	l.tableMutex.Lock()
	defer l.tableMutex.Unlock()
	openError := ErrRejected
	if l.hasStream.Load() {
		openError = ErrUnanswered
	}
	for _, client := range l.clients {
		if client.disconnect(openError) {
			closedCount++
		}
	}
	l.clients = nil
	return closedCount
}

// cancelOpen ends the wait for the owner's decision, unless that has arrived.
func (c *remoteClient) cancelOpen() {
	c.link.tableMutex.Lock()
	defer c.link.tableMutex.Unlock()
	if !c.isAnswered {
		c.removeFromLink()
		c.disconnect(ErrUnanswered)
	}
}

// disconnect closes the connection and returns true if the owner has taken it or has sent it a message.
// Otherwise Open returns openError. It requires link.tableMutex.
func (c *remoteClient) disconnect(openError error) (isClosed bool) {
	if !c.isAnswered && !c.hasMessages {
		c.answer(openError)
		return false
	}
	c.connection.Close(meeting.EncodeError(0, meeting.ErrReconnect))
	c.answer(nil)
	return true
}

func (c *remoteClient) answer(err error) {
	if !c.isAnswered {
		c.isAnswered = true
		c.answers <- err
	}
}

func (c *remoteClient) Deliver(payload []byte) {
	c.link.queueFrame(clusterpb.ProxyFrame_KIND_MESSAGE, c.id, payload)
}

func (c *remoteClient) Detach() { c.DetachAfterSilence(0) }

func (c *remoteClient) DetachAfterSilence(silence time.Duration) {
	c.link.tableMutex.Lock()
	defer c.link.tableMutex.Unlock()
	c.silence = silence
	c.removeFromLink()
}

// removeFromLink requires link.tableMutex.
func (c *remoteClient) removeFromLink() {
	if c.link.clients[c.id] != nil {
		delete(c.link.clients, c.id)
		c.link.mutex.Lock()
		defer c.link.mutex.Unlock()
		c.link.appendFrame(&clusterpb.ProxyFrame{Kind: clusterpb.ProxyFrame_KIND_CLOSE, ConnectionIds: []uint64{c.id}, SilenceMs: uint32(c.silence.Milliseconds())})
	}
}
