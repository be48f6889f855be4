# earlier-token-enters-nested-school

**Found by** a model's review of [prefix-omits-unregistered-names](prefix-omits-unregistered-names.md), as a lead.

**How it showed.** On a real cluster, the API token of `district` issued a teacher's token for `district-b.math`. After `district-b` was registered, the API refused that meeting, but the teacher's token still joined it.

**Cause.** The registration was checked only when a token was issued.

**Fix.** Such a token has the claim `unregistered_school`. Each check of revocations refuses it once the gateway's copy of the schools has that name, which also ends its session.

**Follow-up.** The model tester `verify-control-3` resumed such a teacher's session with a student's token of the same participant, and it outlived the registration as a teacher's. The roster stored the first token without that claim, and now has it.

**Cost.** A new optional claim, and a field in the session's record. Tokens that b5090c41 has issued lack it, and work until they expire. Playback links are not affected, because each names one recording from before the registration.

**Tests.** `TestPrefixOmitsOnlyRegisteredSchoolOnRealCluster` and `TestSchoolRegistrationEndsSessionThatResumedWithAnotherToken`.
