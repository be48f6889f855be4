package zonecontroller

import (
	"net/netip"

	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/lease"
)

// answerDatagrams handles the datagrams that have arrived since the last tick. A
// wakeup for each of them would cost several times more than its processing.
func (c *zoneController) answerDatagrams() {
	c.receiver.HandleQueuedMessages(func(message lease.Message, source netip.AddrPort) {
		if response, hasResponse := c.handleMessage(message); hasResponse {
			c.metrics.responseCounter.Inc()
			c.sender.SendMessage(response, source)
		}
	})
}

func (c *zoneController) handleMessage(message lease.Message) (response lease.Message, hasResponse bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := clock.ReadBootTime()
	if message.Type != lease.LoadFragment {
		return c.leases.HandleMessage(now, message)
	}
	if err := c.loads.addFragment(now, message); err != nil {
		c.metrics.invalidLoadCounter.Inc()
	}
	return lease.Message{}, false
}
