# A failover to a standby without the upgrade's tables stopped the history

**Found by** the model tester `operator-9`.

**How it showed.** 18 s after an upgrade, PostgreSQL failed over to a standby that lacked the SQL migrations. History requests got 503 and the webhook stopped, until a restart.

**Cause.** A process applied the migrations once.

**Fix.** It applies the missing ones again after a statement has reached another server, or has failed for an undefined table or column. A connection pooler shows only the latter.

**Cost.** One check of the schema's version per connection pool after each restart of the server.

**Test.** `TestServerThatLacksMigrationsGetsThemFromRunningProcess`.
