# own-name-resolves-to-loopback

**Found by** the model tester `core-6`, by reading.

**How it would show.** Debian's `/etc/hosts` maps a host's own name to 127.0.1.1. A controller with that name in the cluster file listened where no other host reaches it, and `cluster apply` on that host could store the address.

**Fix.** If the file has any routable address, a name whose address is a loopback one counts as unresolved. The controller's start, `bootstrap` and `apply` then fail with an error that says so.

**Test.** `TestLoopbackAddressOfNameCountsOnlyOnOneHost`.
