# A restore revived a revoked token

**Found by** a model's review of [the journal](../meeting-token-revocation.md).

**How it showed.** The history file was lost, so a backup was restored and every node restarted. A token without `iat` that was revoked after the backup worked again.

**Cause.** Only gateways and the audit logs wrote revocations back, although the replaced store had them.

**Fix.** `restore` copies the revocations of the data directory that it replaces, if that is readable and the disk has room for a copy.

**Still open.** If that disk, the history and every gateway's memory are lost together, nothing differs from a cluster in which the token was never revoked. Only a rule that refuses valid tokens could help, and without `iat` it would refuse that portal's later ones too. No fix is possible.

**Rejected.** On paper: refusing every token without `iat` after such a restore. That is the ordinary loss of a one-host deployment, and it would lock out every student of a portal that follows the manual, until its code or key changes. 11 of the testers' 12 signers omit `iat`. The released manual names this consequence beside the claim, and a portal that sends it is safe.

**Cost.** The restore builds one more temporary copy of the replaced database, before that of the backup.

**Test.** `TestRestoreKeepsRevocationsOfReplacedStore`, `TestRestoreKeepsRevocationThatNeitherGatewayNorDatabaseHas`. `TestRestoreKeepsRevocationWhoseEveryCopyIsLost` is expected to fail.
