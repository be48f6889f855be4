# webhook-holder-without-url

**Found by** the model tester `t4-history`, by reading.

**How it showed.** On real processes, `webhook_url` was added and one of two gateways restarted. Nothing was delivered for 70 s, until the other restarted too, and the backlog's age read 0 on both.

**Cause.** The gateway without the setting kept the lease for the background work, which includes delivery.

**Fix.** Such a holder marks its lease, and a gateway with a webhook replaces it at once.

**Lost events.** None that was queued: all 20 arrived after the last restart. A gateway without the setting queues no events of its own meetings, before and after this fix. They are in attendance only, as docs/api.md now says.

**Cost.** The two may run maintenance together for half a second. Its steps are guarded transactions.

**Test.** `TestGatewayWithWebhookTakesLeaseFromGatewayWithoutOne`.
