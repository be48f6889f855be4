# stopped-zone-adopted-as-running

**Found by** the model tester `overflow`.

**How it showed.** After an election just after a stop, the next start was 60 s late.

**Cause.** The new leader took unexpired registrations for a running zone.

**Fix.** Registrations that a stopped zone has at the start of a term must last 30 s. Demand starts the zone meanwhile.

**Cost.** A zone that was started by hand during an election is adopted 30 s later.

**Test.** `TestNewLeaderDoesNotAdoptUnexpiredRegistrations`.
