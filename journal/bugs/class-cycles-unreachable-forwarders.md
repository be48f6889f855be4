# class-cycles-unreachable-forwarders

**Found by** the model tester `overflow`.

**How it showed.** With 4 of 6 forwarders unreachable, a class had no picture in 120 s.

**Cause.** At most half are excluded, for 30 s, and the idle ones rank first.

**Fix.** A class leaves a forwarder that it does not reach even if that is not excluded, and avoids those that it has tried.

**Cost.** The first picture came after 10 s and 4 moves, in one run. A class behind a firewall visits idle forwarders faster.

**Test.** `TestClassWithoutMediaTriesEveryForwarderOnce`.
