package client

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// GetDownlinkKey returns the SRTP master key of the newest transport.
func (c *Client) GetDownlinkKey() []byte {
	return callEngine(c, func(_ time.Duration, e *Engine) []byte { return e.media.getNewestTransport().inboundKey.Key[:] })
}

// CloseMediaSocket cuts the client off from its forwarder.
func (c *Client) CloseMediaSocket() error { return c.host.socket.Close() }

// BlockUDP closes the media socket, and returns a function that opens another.
func (c *Client) BlockUDP(t *testing.T) func() {
	require.NoError(t, c.CloseMediaSocket())
	return func() {
		socket, err := net.ListenUDP("udp", nil)
		require.NoError(t, err)
		c.host.PostTask(func(time.Duration) { c.host.socket = socket })
		c.host.goroutines.Go(func() { c.host.readDatagrams(socket) })
	}
}

// CountAllocations includes those that are opening.
func (c *Client) CountAllocations() int {
	return callEngine(c, func(time.Duration, *Engine) int { return len(c.host.paths.allocations) })
}

// CountOpenAllocations omits those that their server has not granted yet.
func (c *Client) CountOpenAllocations() int {
	return callEngine(c, func(time.Duration, *Engine) (count int) {
		for _, allocation := range c.host.paths.allocations {
			if allocation.isOpen {
				count++
			}
		}
		return count
	})
}
