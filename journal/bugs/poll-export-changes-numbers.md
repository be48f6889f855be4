# poll-export-changes-numbers

**Found by** a model tester of the pages, in Chromium.

**How it showed.** The answers -3 and +3 were exported with an apostrophe.

**Cause.** Each leading sign counted as a formula.

**Fix.** An answer that is only a signed number is not escaped.

**Test.** `TestPollsCSVKeepsNumbersAndNeutralizesFormulas`.
