# reused-name-loses-witness-seat

**Found by** a model developer, while fixing reused-name-excludes-node.

**How it showed.** In a unit test, a forwarder was no witness after another machine had briefly used its name.

**Cause.** The leader ignored every poll of an incarnation older than the newest that it had seen under that name.

**Fix.** An active forwarder's poll replaces that of another machine whose registration has ended. A fence still counts only the confirmation of the seated address.

**Cost.** None known.

**Test.** `TestForwarderIsAWitnessAgainAfterTheDuplicateOfItsNameExpires`.
