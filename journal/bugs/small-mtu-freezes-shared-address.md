# small-mtu-freezes-shared-address

**Found by** the model tester `review`.

**How it showed.** A viewer got 216 of 600 pictures after another one behind its NAT had an MTU of 1,100.

**Cause.** With `IP_PMTUDISC_DO`, the kernel applies a reported path MTU to the whole IP address for 10 minutes.

**Fix.** `IP_PMTUDISC_PROBE`, and the same for IPv6. The script now shows 600 of 600.

**Cost.** IPv6 datagrams are no longer fragmented to a reported path MTU.

**Test.** `TestIgnoreCachedPathMTU` reads the socket option back. Only the script has a router.
