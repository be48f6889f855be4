# full-disk-repeats-exits

**Found by** the model tester `t-ops`.

**How it showed.** After one full disk, two members exited a second time, and joins stopped for 24 and 37 s.

**Cause.** A start cuts the write-ahead log to one segment. The member took that space for a new reserve, and the log then grew back.

**Fix.** A new reserve leaves room for the log's full size, from etcd's `MaxWALFiles` and segment size. A start on a disk that is not full leaves the empty file `reserve-released`, and takes the same space again as before.

**Wrong guess.** The larger headroom after every start. A rolling restart on a tight disk would then drop the reserve.

**Cost.** A first reserve needs 256 MB more free space. The small disks of the tests grew by 160 MiB, and the file that fills them too.

**Test.** `TestStartOnReserveLeavesRoomForWholeLog`.
