# A bootstrap on a host with a fast clock deleted the history

**Found by** the model tester `operator-10`. It is a remainder of [host-clock-deletes-history](host-clock-deletes-history.md).

**How it showed.** One host lost the store's disks, and booted 100 days ahead. Within a minute of `bootstrap`, the surviving sessions and recordings were deleted.

**Cause.** The controllers continue from the store's last time, and a new store had none.

**Fix.** `bootstrap` reads the time of the history's last insertion, and the new store starts with it as `clock-peak`. The time since then counts like any downtime.

**Second fix.** The model tester `verify-history` let the fast clock run before the store's loss too, also in PostgreSQL. The last insertion then had that clock's time. With the clock still ahead, the bootstrap deleted the history. With a corrected one, the peak stayed 100 days ahead, and a new lesson outlived its retention. Each cursor now has the store's peak time, which limits the time that `bootstrap` reads.

**Limit.** A cursor that only an earlier build has written has no peak time. With `--min-generation` and a database that cannot be read, no earlier time is known. The command logs a warning.

**Cost.** One more read of the database. After a bootstrap, expiry is [late as after a downtime](downtime-delays-expiry.md).

**Tests.** `TestBootstrapContinuesFromTheLastTimeOfTheHistory` and `TestLastTimeOfHistoryIsLimitedByTheStorePeak`.
