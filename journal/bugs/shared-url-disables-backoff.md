# shared-url-disables-backoff

**Found by** the model tester `verify-overload`, with real processes on one machine. The fix of [refused-student-knows-one-gateway](refused-student-knows-one-gateway.md) caused it, and no release has it.

**How it showed.** Two gateways had the same `--public-url`, as behind one load balancer, and lost their leases because the controllers were paused. Clients reconnected without any backoff.

| Connections | With the bug | Fixed | Gateways of e29937d4 | Separate URLs |
|---|---|---|---|---|
| 10 Go clients in 15 s | 17,262 and 15,714 | 250 | 243 | 277 |
| 3 Chromium pages in 12 s | 702 | 60 | Not run | Not run |

**Cause.** A client takes a refusal's list only if it is longer than its own, and then restarts its backoff. Its own list has each URL once, and the refusal's has one entry per gateway. So every refusal's list was longer.

**Fix.** Both clients count the distinct URLs. Each list that a client takes from a refusal therefore lengthens its own.

**Cost.** None.

**Test.** The trace "Gateways behind one load balancer share a URL" in `gateway_choice.txt`, for both clients.
