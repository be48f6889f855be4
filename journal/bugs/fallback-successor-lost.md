# fallback-successor-lost

**Found by** the model tester `t4-core`.

**How it showed.** A used fallback and then its successor got SIGTERM within 50 ms. The meeting had no fallback, and the teacher's video froze for 15 s.

**Cause.** A successor counted as unused until a load report showed members there.

**Fix.** A successor gets a successor too while its members have not arrived.

**Failed attempt.** The same for every new fallback removed the backoff of one that is fenced again and again.

**Test.** `TestSuccessorThatIsLostBeforeItsMembersArriveGetsASuccessor`.
