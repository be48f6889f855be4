# reused-address-blocks-store-start

**Found by** the model tester `shards`.

**How it showed.** The machine of a replaced global controller became a shard member on the same ports. After the next restart of all global controllers, none started.

**Cause.** `peers.json` still had that address, and no request said which group it was for. The starting members took the shard's membership for their own, and did not find themselves in it. A store client with an outdated address could likewise have read or written another group.

**Fix.** Every request to a member's recovery service or etcd carries the group's name, and a member of another group refuses it. That member then counts as unreachable.

**Rejected.** To prune `peers.json` leaves outdated cluster files and shard records. etcd's cluster ID derives from the first addresses, so a group that reuses all of them has the same one. A random ID is unknown to a member with an empty disk.

**Cost.** One header per request.

**Test.** `TestMemberRefusesRequestsForAnotherGroup`.
