# earlier-client-loops-in-lobby

**Found by** the model tester `sdk`.

**How it showed.** The browser client of 1bae2d4 reconnected to an ended lesson's lobby without end.

**Cause.** The lobby redirected its rejoin, which named the old lesson again.

**Fix.** A rejoin that would be redirected gets `meeting_ended`.

**Cost.** None.

**Test.** `TestWaitingRejoinIsNotRedirected`.
