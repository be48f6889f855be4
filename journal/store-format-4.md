# Store format 4

**Problem.** The fixes after b5090c41 add event kinds and rules that its nodes would misread. Its ingester would put the new events in the audit log, and then delete them.

| Option | Result |
|---|---|
| Run side by side | Every fix would need a second path for old writers |
| Migrate as from format 2, with a new envelope and cluster ID | No record needs a conversion, and shards have no such migration |
| Change only the prefix of the key `generation` | Chosen. Every read and guarded commit compares it, so b5090c41 fails on all of them |

Each group changes the prefix at its first start. A rolling upgrade would thereby stop all old gateways at its first controller, so a member waits while one of another format answers. Forwarders and recorders read no store; gRPC servers refuse them by their user agent. Commands pass that check, because the old `restore` must see running controllers.

The SQL migrations only add, so a rollback keeps the database.

**Cost.** The upgrade stops the cluster, and a rollback loses the store's writes since the backup. Old controllers on a new store stay unready, and do not exit.

**Test.** `TestUpgradeFromFormat3AndRollback` runs b5090c41 with each database.
