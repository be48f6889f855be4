# mute-unenforced-without-bound

**Found by** the promise check.

**How it showed.** A muted member's media continued for 16.8 s, until the partition ended.

**Cause.** An unanswered enforcement request was never reported, and complaints about several forwarders were discarded.

**Fix.** The owner reports it with a flag. After 5 s the leader fences that forwarder, whatever the rate limit, and even if nothing can replace it.

**Cost.** While no gateway reaches any forwarder, one mute stops the media of all classes on its forwarder. A takeover in that state does the same without any mute, and so fences a healthy forwarder: the store does not record which mutes were confirmed, so a meeting's new owner assumes a pending one. Without that assumption, a mute that the previous owner had committed but not delivered would have no bound. [The store now records that](takeover-fences-healthy-forwarder.md).

**Test.** `TestUnconfirmedEnforcementIsReported`, `TestLeaderActsOnTheNodeThatFailedPathsHaveInCommon`.
