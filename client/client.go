package client

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/galewood-learning/galemeet/api/signaling"
)

// Client is a session with its own WebSocket, UDP socket and timer. Its methods are safe for concurrent use.
type Client struct {
	host *socketHost
}

// Join returns once the gateway has acknowledged the join, after any wait in the lobby. It repeats
// attempts that a retry can fix until ctx ends. A nil httpClient selects http.DefaultClient.
func Join(ctx context.Context, config Config, httpClient *http.Client) (*Client, error) {
	host := newSocketHost(httpClient)
	engine, err := NewEngine(config, host, host)
	if err != nil {
		return nil, err
	}
	host.engine = engine
	if !config.DisableMedia {
		socket, err := net.ListenUDP("udp", nil)
		if err != nil {
			return nil, fmt.Errorf("client: open UDP socket: %w", err)
		}
		host.socket = socket
		host.goroutines.Go(func() { host.readDatagrams(socket) })
	}
	client := &Client{host: host}
	host.PostTask(engine.Start)
	select {
	case <-host.joined:
		return client, nil
	case <-host.closed:
		err = host.getCloseError()
	case <-ctx.Done():
		err = ctx.Err()
		host.PostTask(func(time.Duration) {
			if cause := engine.membership.lastError; cause != nil {
				err = fmt.Errorf("%w: last attempt: %w", err, cause)
			}
		})
	}
	client.Close()
	return nil, err
}

// ReadEvent returns the next event, received picture or audio frame. After the ClosedEvent it returns
// the cause or ErrClosed. A reader that falls behind loses pictures up to a keyframe, and then the oldest events.
func (c *Client) ReadEvent(ctx context.Context) (Event, error) {
	select {
	case event, isOpen := <-c.host.events:
		if !isOpen {
			return nil, c.host.getCloseError()
		}
		return event, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// Change changes the member's state and returns once the change is durable. If ctx ends first, the change may still apply.
func (c *Client) Change(ctx context.Context, change signaling.Change) error {
	return c.awaitRequest(ctx, func(now time.Duration) uint64 { return c.host.engine.Change(now, change) })
}

// Moderate performs a teacher's action and returns once it is durable.
func (c *Client) Moderate(ctx context.Context, moderate signaling.Moderate) error {
	return c.awaitRequest(ctx, func(now time.Duration) uint64 { return c.host.engine.Moderate(now, moderate) })
}

// SendChat writes text to the member's room, and returns once it is durable.
func (c *Client) SendChat(ctx context.Context, text string) error {
	return c.SendAddressedChat(ctx, signaling.Chat{Text: text})
}

// SendAddressedChat is SendChat for any audience, such as one member or all rooms.
func (c *Client) SendAddressedChat(ctx context.Context, chat signaling.Chat) error {
	if !utf8.ValidString(chat.Text) {
		return &signaling.Error{Code: signaling.CodeInvalidRequest, Message: "chat.text is not valid UTF-8"}
	}
	return c.awaitRequest(ctx, func(now time.Duration) uint64 { return c.host.engine.SendAddressedChat(now, chat) })
}

// Vote answers the poll of a PollEvent, and returns once the vote is durable.
func (c *Client) Vote(ctx context.Context, vote signaling.Vote) error {
	return c.awaitRequest(ctx, func(now time.Duration) uint64 { return c.host.engine.Vote(now, vote) })
}

// Leave removes the member from the roster and closes the client, also after an error.
func (c *Client) Leave(ctx context.Context) error {
	defer c.Close()
	return c.awaitRequest(ctx, c.host.engine.Leave)
}

// Close ends the session without leaving, and releases its sockets. It may be called again.
func (c *Client) Close() {
	c.host.PostTask(c.host.engine.Close)
	c.host.goroutines.Wait()
}

func (c *Client) awaitRequest(ctx context.Context, submit func(now time.Duration) uint64) error {
	outcome := make(chan error, 1)
	c.host.PostTask(func(now time.Duration) {
		if c.host.engine.IsClosed() {
			outcome <- c.host.getCloseError()
			return
		}
		// submit can report the outcome before it returns the ID.
		c.host.waiters[c.host.engine.membership.requests.lastID+1] = outcome
		submit(now)
	})
	select {
	case err := <-outcome:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// callEngine returns the result of call, which runs with exclusive access to the engine.
func callEngine[Result any](c *Client, call func(now time.Duration, engine *Engine) Result) (result Result) {
	c.host.PostTask(func(now time.Duration) { result = call(now, c.host.engine) })
	return result
}

// Subscribe replaces the watched video sources, given with the highest priority first.
func (c *Client) Subscribe(subscriptions []Subscription) error {
	return callEngine(c, func(now time.Duration, e *Engine) error { return e.Subscribe(now, subscriptions) })
}

// RequestKeyframe asks for a keyframe of a subscribed source, for a decoder that cannot continue.
func (c *Client) RequestKeyframe(source signaling.SourceID) {
	c.host.PostTask(func(now time.Duration) { c.host.engine.RequestKeyframe(now, source) })
}

// SendHeartbeat sends a heartbeat if the session is joined. Gateways do not require it.
func (c *Client) SendHeartbeat() {
	c.host.PostTask(func(time.Duration) {
		c.host.engine.media.gateway.sendMessage(&signaling.ClientMessage{Heartbeat: &signaling.Empty{}})
	})
}

// CheckSession sends check if the session is joined. A SessionCheckEvent follows if it is still in the roster. The service's recorder uses it.
func (c *Client) CheckSession(check signaling.SessionCheck) {
	c.host.PostTask(func(time.Duration) {
		c.host.engine.media.gateway.sendMessage(&signaling.ClientMessage{SessionCheck: &check})
	})
}

// SetLayerRates is Engine.SetLayerRates.
func (c *Client) SetLayerRates(kind signaling.SourceKind, cumulativeKbps [signaling.LayerCount]int32) error {
	return callEngine(c, func(_ time.Duration, e *Engine) error { return e.SetLayerRates(kind, cumulativeKbps) })
}

// GetEncoderTarget returns what the encoder of a video source should produce now. Call it before each picture.
func (c *Client) GetEncoderTarget(kind signaling.SourceKind) EncoderTarget {
	return callEngine(c, func(now time.Duration, e *Engine) EncoderTarget { return e.GetEncoderTarget(now, kind) })
}

// PublishPicture copies a picture of the camera or the screen into the pacer's queue.
func (c *Client) PublishPicture(kind signaling.SourceKind, picture *Picture) error {
	return callEngine(c, func(now time.Duration, e *Engine) error { return e.PublishPicture(now, kind, picture) })
}

// PublishAudio sends an Opus frame at once, or discards it while no transport is connected.
func (c *Client) PublishAudio(frame AudioFrame) error {
	return callEngine(c, func(now time.Duration, e *Engine) error { return e.PublishAudio(now, frame) })
}

// GetRoster returns a copy of the roster, with the members sorted by Index. Just after the join
// of a large meeting it is a preview, with version 0.
func (c *Client) GetRoster() signaling.RosterSnapshot {
	return callEngine(c, func(_ time.Duration, e *Engine) signaling.RosterSnapshot {
		version, members := e.GetRoster()
		return signaling.RosterSnapshot{Version: version, Members: slices.Clone(members), Settings: e.GetSettings(), Rooms: e.GetRooms()}
	})
}

// GetJoined returns the gateway's acknowledgement of the join.
func (c *Client) GetJoined() signaling.Joined { return c.host.acknowledgement }

// GetSpeaker returns the dominant speaker and the one before it.
func (c *Client) GetSpeaker() signaling.Speaker {
	return callEngine(c, func(_ time.Duration, e *Engine) signaling.Speaker { return e.GetSpeaker() })
}

// GetMemberIndex returns the session's own Member.Index.
func (c *Client) GetMemberIndex() uint32 {
	return callEngine(c, func(_ time.Duration, e *Engine) uint32 { return e.GetMemberIndex() })
}

// GetTURNURL returns the server that relays the media, or "" for direct UDP.
func (c *Client) GetTURNURL() string {
	return callEngine(c, func(_ time.Duration, e *Engine) string {
		if t := e.media.getNewestTransport(); t != nil {
			if selected := c.host.paths.routes[t.remote]; selected != nil && selected.allocation != nil {
				return selected.allocation.url
			}
		}
		return ""
	})
}
