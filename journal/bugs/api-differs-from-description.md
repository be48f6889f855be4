# api-differs-from-description

**Found by** the model tester `connectors`.

**How it showed.** Three operations were logged without `target`; attendance refused `limit` and audit ignored it; `lifetime_s: 0` was accepted.

**Cause.** Each was omitted in its handler.

**Fix.** They follow the description. A page is cut from the whole list, which the store can only read as a whole.

**Test.** `TestAPIMatchesItsDescription`.
