# A bootstrap on a host with a fast clock deleted the history

**Found by** the model tester `operator-10`. It is a remainder of [host-clock-deletes-history](host-clock-deletes-history.md).

**How it showed.** One host lost the store's disks, and booted 100 days ahead. Within a minute of `bootstrap`, the surviving sessions and recordings were deleted.

**Cause.** The controllers continue from the store's last time, and a new store had none.

**Fix.** `bootstrap` reads the time of the history's last insertion, and the new store starts with it as `clock-peak`. The time since then counts like any downtime.

**Limit.** With `--min-generation` and a database that cannot be read, no earlier time is known. The command logs a warning.

**Cost.** One more read of the database. After a bootstrap, expiry is [late as after a downtime](downtime-delays-expiry.md).

**Test.** `TestBootstrapContinuesFromTheLastTimeOfTheHistory`.
