# chat-ignores-audience

**Found by** a model tester.

**How it showed.** 600 of 3,000 members sent messages of 1,000 bytes. Each member received 3 Mbit/s for 7 s.

**Cause.** Chat had only a budget for the store, and one meeting could use the gateway's whole share of it.

**Fix.** A meeting's students send at most 4,000 bytes per second, in bursts of 32,000. What a member receives does not depend on the meeting's size, so a limit that is divided by the audience would have left classes unprotected. The price: if 3,000 members each send one line at once, the last is accepted after about 90 s (calculated) instead of 9 s. Teachers are exempt.

**Test.** `TestChatOfManyStudentsStaysBelowQuarterOfBaseLayer`.
