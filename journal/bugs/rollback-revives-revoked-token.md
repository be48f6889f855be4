# rollback-revives-revoked-token

**Found by** the model tester `t4-oper`.

**How it showed.** After the documented rollback to the first version, a revoked API token, a read-only one and one of another prefix all issued teacher tokens. A schedule's `policy.banned_ids` did not apply to a lesson that had not begun. All held again after the next upgrade. The second version is not affected.

**Cause.** The first version has no revocations, scopes or policies, and the rollback steps did not say so.

**While rollback was promised.** That version's `VerifyAPIToken` depends only on the token, `token.keys` and the clock. Each way to use those was examined by reading both releases, and none was built:

- **A record in the store.** Its verification reads none.
- **Tokens that it refuses**, through another audience or a derived key. The second version's upgrade step has the operator issue new tokens first, and promises that earlier gateways accept them. Any such token can be revoked later, and a revocation cannot change its bytes. Refusing only read-only and prefix tokens breaks the same promise, and misses all that the second version has issued.
- **Removing the key at a revocation.** All tokens share it, so one revocation would end every API token and meeting link.
- **A line in `token.keys` that it cannot parse.** Its gateways would not start, which ends the documented rollback. The second version's would not either. `token revoke` also has no access to the gateways' copies.

A policy is a field that the first version never reads. rollback-hides-archived-attendance.md explains why no stored marker can stop that version.

**Steps.** The manual then had the operator rotate the key twice and enforce the policies in the portal. On real processes, after a rollback to the first version:

| | Without the rotations | With them |
|---|---|---|
| Revoked, read-only and prefix token | 200 | 401 |
| A banned student's earlier link | Joins | `invalid_token` |
| A session from before the rollback | Resumes | `invalid_token`, hence "outside lessons" |

In both runs, a token with `lobby` waited for a teacher, and a ban through the API refused an absent student of the running meeting.

**Fix.** A rollback is now a restore, which permits two of those options together.

- `token.keys` ends with the line `format 3`, which all three releases take for an invalid key. As the first line it would have broken portals, which sign with the first line. `init` and `rotate token-key` write it, and a starting gateway appends it. A gateway that cannot write the file stops and names the line. Serving joins without the HTTP API was rejected, because the operator would learn of it only from the portal's errors.
- New API tokens have the audience `galemeet-api-3`, so an earlier copy of the file does not give them all rights. Tokens with the earlier audience stay valid.

**Remaining.** Whoever deletes the line to run the first version must still rotate twice, for the API tokens from before the upgrade.

**Tests.** `TestUpgradeTokenKeysOnlyAppendsFormatLine`, `TestAcceptButNeverIssueFormat2APIAudience`.
