# reused-name-excludes-node

**Found by** a model review.

**How it showed.** In a unit test, a node got no meetings after a second machine had briefly registered under its name.

**Cause.** `isSuperseded` was never cleared.

**Fix.** When the newest incarnation of a name expires, the newest remaining one is no longer superseded.

**Test.** `TestNodeTakesMeetingsAgainAfterTheDuplicatesOfItsNameExpire`.
