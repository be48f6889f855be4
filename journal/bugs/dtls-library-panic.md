# dtls-library-panic

**Found by** a model that reviewed the containment of panics. No input is known that causes one.

**How it showed.** An injected panic in a DTLS handshake or in a command of the control stream ended the forwarder.

**Cause.** Those goroutines had no recovery.

**Fix.** A panic in a command ends that meeting and that stream. One in a handshake's setup, key export or callbacks fails that handshake. **Open:** pion/dtls 3.1.16 parses records and runs its state machine on two goroutines of its own, without recovery. Go cannot recover from another goroutine, so that needs a change of the library. 3.1.16 is its latest release. A private copy would stop receiving its security fixes, which is the greater risk. A search for an input found none in 52,792 handshakes in memory, each with one mutated record of the peer.

**Failed attempt.** In a copy of the library with a `recover` on the state machine's goroutine, the injected panic failed only its handshake. It was not kept: the copy has 18,000 lines of security code, and `go install` refuses a module with a `replace` directive. The fix belongs in pion.

**Cost.** After a panic in a command, the gateway synchronizes its other meetings on that forwarder again. If the cleanup panics too, a part of the meeting's cost stays in the budget until a restart.

**Test.** `TestPanicInCommandEndsOnlyItsStreamAndMeeting`, `TestPanicFailsOnlyItsHandshake`, `TestPanicInCallbackFailsOnlyItsHandshake`; `TestPanicOnLibraryGoroutineFailsOnlyItsHandshake`, expected to fail. `TestPanicClosesItsConnection` and `TestPanicRefusesItsProxiedJoin` cover the gateway.
