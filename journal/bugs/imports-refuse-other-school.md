# imports-refuse-other-school

**Found by** the model tester `tester-store`.

**How it showed.** Beside one school's 100 parallel imports, 12 of another's 26 got 503.

**Cause.** All callers waited in one queue for the import slot.

**Fix.** Only one request of each caller waits in that queue.

**Test.** `TestImportWaitsForOneRequestOfAnotherCaller`.
