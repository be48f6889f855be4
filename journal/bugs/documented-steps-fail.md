# Steps of the manual failed

**Found by** the model tester `restore`, and a model's review of the journal.

**How it showed.** The listed secrets did not start a recorder. The rollback to format 2 failed on the key `history`, and lacked the key rotation for cbde377. "Six zones" did not mention S3. A gap that a command found raised no alert.

**Cause.** The pages were incomplete. A command's ingester has no metrics.

**Fix.** The pages have those steps. The cursor keeps the number of gaps until a gateway has counted it.

**Cost.** None.

**Test.** `TestDatabaseThatWentBackInTimeIsRefilledOrReportsGap`. No test runs the pages' steps on several hosts.
