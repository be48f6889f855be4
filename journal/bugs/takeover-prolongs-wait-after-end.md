# takeover-prolongs-wait-after-end

**Found by** a model developer, while fixing takeover-restarts-lesson-timeout.

**How it showed.** If somebody had waited in the lobby, a change of the owner gateway restarted the 10 minutes for which students wait after `end`.

**Cause.** The end of a wait was not stored, so a new owner counted from its own start.

**Fix.** The owner of a meeting without members commits the time at which its lobby became empty.

**Cost.** One commit each time that such a lobby empties or fills.

**Test.** `TestNewOwnerContinuesWaitAfterEndDespiteLobbyEntry`, `TestNewOwnerCountsWaitAfterEndFromLastLobbyEntry`.
