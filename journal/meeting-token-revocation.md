# Revoking one meeting token

**Problem.** A copied teacher's link could only be stopped by two key rotations, which end every link, or by a ban, which also excludes the teacher. The options below were compared by reading, not measured.

**Naming a token.** A `jti` claim would exclude the tokens that portals already sign. The ID is therefore a hash of the signed part, as for API tokens. Issued tokens get a random `jti` too, because a replacement from the same second would equal the revoked token.

**Authority.** A hash names no meeting, so one school could revoke another's token, or an API token whose ID it has read in an audit. The scope `meetings` therefore stores `MEETING_ID/TOKEN_ID`, which affects only that meeting.

**Joins.** Each gateway follows the revocations, so a join costs one SHA-256 and two map lookups.

**Sessions.**

| Option | Result |
|---|---|
| The request removes the participant | It is lost if the caller fails after the write, and it removes the teacher who has rejoined with a new link |
| The client's gateway closes the WebSocket | Media continues for the member timeout |
| The owner checks its sessions at each tick of 500 ms | Chosen. It repeats a failed commit, and covers the lobby and disconnected members |

**Restore.** A backup lacks the later revocations.

| Option | Result |
|---|---|
| Revoke all earlier meeting tokens, as for API tokens | Written first. Every restore would end all running classes and all links that were sent ahead |
| Running gateways write their copies back | It revives tokens if all gateways have restarted |
| Gateways write back the revocations of the audit logs | Rejected first, on the wrong guess that a restore replaces an embedded database. Added after a token without `iat` was valid again once all gateways had restarted. Joins do not wait for it |
| The cutoff applies until a gateway has written its copy back | Chosen |

**Limits.** A token without `iat` cannot be compared with the cutoff, and refusing it would stop its portal for ever. It is valid again while neither a gateway, the history database nor the [replaced store](bugs/restore-without-history-revives-token.md) has its revocation. So is any token if a surviving gateway had missed that revocation too. No copy of the revocation exists then, so only a rule that also refuses valid links could help: `galemeet rotate token-key`, twice, is that rule. Deriving a time of issue from `exp` would need a bound on the lifetimes that portals choose.
