# assembly-fills-one-forwarder

**Found by** the model tester `overflow`.

**How it showed.** 200 viewers who left the lobby together took 92% of one forwarder while three were idle.

**Cause.** Only the leader applied the limit of 60%, and it learns of members after their admission.

**Fix.** At that limit the owner asks for an optional extension. If the leader has no forwarder with a margin, or does not answer in 1 s, the owner admits as before.

**Cost.** Those joins wait for one more commit. Not measured.

**Test.** `TestViewersWhoEnterTogetherSpreadOverForwarders`, `TestOptionalExtensionNeedsForwarderWithMargin`.
