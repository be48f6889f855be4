# hidden-tab-turn-freeze

**Found by** the model tester `clients-6`.

**How it showed.** A teacher on TURN had another tab in front. A TURN server's crash froze the video for 2.0 to 2.9 s, against 1.25 to 1.4 s in a visible tab.

**Cause.** A hidden page's timers run once per second, and the path's timeouts count polls of 250 ms.

**Fix.** A hidden page also times its polls in a worker, whose timers keep their rate. The tester's script then measured 1.15, 1.23 and 1.36 s.

**Rejected.** Measuring the silence at each slow poll. By calculation, the poll that notices it comes up to 1 s later than in a visible tab, which still exceeds 2 s.

**Cost.** A hidden page reads its statistics four times per second. The page's policy permits `blob:` workers; an embedding page that forbids them keeps the slow polls.

**Test.** `web/test/service_faults.test.js`.
