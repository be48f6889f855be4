# Intermittent test failures

| Failure | Cause | Change |
|---|---|---|
| A nil callback in the tests of `zonecontroller` | The harness omitted three of the driver's callbacks, which only some timings reach | It sets them |
| `address already in use` at the first start of a store member, once | Inferred, not reproduced: a process that a parallel test had forked still held the listener with which `nodetest` probes a port | On Linux, the probe uses another address than any node |
