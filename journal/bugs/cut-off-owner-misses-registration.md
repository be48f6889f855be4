# cut-off-owner-misses-registration

**Found by** a model, by reading.

**How it showed.** A school's registration [revokes the tokens](earlier-token-enters-nested-school.md) that a shorter prefix has issued for it. On real processes, an owner that reached only its shard still had such a teacher 5 s after the registration.

**Cause.** [Revocations](cut-off-owner-keeps-revoked-session.md) were announced in the shards, and registrations were not.

**Fix.** Each write of a school is announced in the same way, with its version. The session now ended after 0.4 s. A notice counts only until the gateway's copy has reached that version, so it revokes nothing after a restore that has lost the school.

**Cost.** One write per shard for each change of a school, which waits up to 1 s for a failed shard. The shards have the key `school-notice`.

**Test.** `TestRegistrationReachesGatewayThatReachesOnlyItsShard`.
