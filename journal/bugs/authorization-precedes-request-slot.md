# authorization-precedes-request-slot

**Found by** a model's review of [prefix-omits-unregistered-names](prefix-omits-unregistered-names.md), as a lead. It was in no release.

**How it showed.** In a test, a caller that held all its request slots still made the gateway read the global group, for each request for a meeting of a nested school name. Nothing bounded the number of those reads.

**Cause.** A request took its slot after its authorization, which had needed no store before.

**Fix.** It takes the slot first.

**Cost.** A caller without a free slot gets that refusal also for a forbidden operation.

**Test.** `TestCallerWithoutSlotCausesNoReadOfNestedSchools`.
