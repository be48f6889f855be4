package client

import "time"

// GetDownlinkKey returns the SRTP master key of the newest transport.
func (c *Client) GetDownlinkKey() []byte {
	return callEngine(c, func(_ time.Duration, e *Engine) []byte { return e.media.getNewestTransport().inboundKey.Key[:] })
}

// CloseMediaSocket cuts the client off from its forwarder.
func (c *Client) CloseMediaSocket() error { return c.host.socket.Close() }
