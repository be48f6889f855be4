# A dashboard for 2 and for 2,400 forwarders

## Problem

One page must show whether load is even, in a development cluster and in six zones of 400, with no build step and under a strict content security policy.

## Options

| Option | Outcome |
|---|---|
| A table row or an element per forwarder | Not built. 2,400 rows are not readable, and are restyled every second |
| A heat map on a canvas | Not built. Color shows a difference of 10% poorly, and two forwarders would need another design |
| One bar per forwarder, one SVG path per color and zone | Built. Herding shows as spikes, and the page has under 500 elements at any size |

With a generated status of 2,400 forwarders (570 kB of JSON before gzip), polled once a second, headless Chromium's main thread was busy for 23 ms per second (one run, 32-vCPU AMD EPYC VM shared with other work).

The page polls instead of subscribing: a gateway keeps no state for it, and a failure of the gateway or the leader needs no code beyond the next poll. The cost is that plots start empty, and that a failover between two polls would be missed. The leader therefore keeps its last 50 events.

In the first screenshot a forwarder at 99% was a one-pixel blue spike among 400 blue bars. Bars above 95% now have their own color.
