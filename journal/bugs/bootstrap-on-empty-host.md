# A bootstrap on an empty host revived tokens and repeated event IDs

**Found by** the model tester `operator-8`.

**How it showed.** A host lost its data disk, with the stores and the history, and had no backup. After `bootstrap`, a revoked API token worked again, and 41 to 46 of the webhook's 51 IDs named a second event.

**Cause.** Without remains, the command took the cluster for a new one: generation 1, revisions from 1, and no cutoff for tokens. Its later generations also started their revisions at 2.

**Fix.** Nothing tells that host from a new one, so every `bootstrap` is now the restore of an empty backup. Its revision is the milliseconds since 2026, and it revokes the earlier tokens. Generation 1 only omits the wait for earlier leases.

**Cost.** Tokens from before a new cluster's `bootstrap` are invalid. The manual has always issued them afterwards.

**Test.** `TestBootstrapOnEmptyHostRepeatsNoVersionAndRevokesEarlierTokens`.
