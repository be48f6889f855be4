package zonecontroller

import (
	"net/netip"

	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/lease"
	"github.com/galewood-learning/galemeet/internal/lease/leasewire"
)

// receiveDatagrams serves the lease socket until it is closed.
func (c *zoneController) receiveDatagrams() {
	sender := leasewire.NewSender(c.environment, c.socket)
	leasewire.NewReceiver(c.environment).HandleMessages(c.socket, func(message lease.Message, source netip.AddrPort) {
		if response, hasResponse := c.handleMessage(message); hasResponse {
			c.metrics.responseCounter.Inc()
			sender.SendMessage(response, source)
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
