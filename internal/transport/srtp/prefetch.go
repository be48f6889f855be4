package srtp

import "github.com/galewood-learning/galemeet/internal/prefetch"

// ListRTPKey adds the key of SealRTP and OpenRTP to list.
func (c *Context) ListRTPKey(list *prefetch.List) { prefetch.AddValue(list, &c.rtp) }

// ListRTCPKey adds the key of SealRTCP and OpenRTCP to list.
func (c *Context) ListRTCPKey(list *prefetch.List) { prefetch.AddValue(list, &c.rtcp) }
