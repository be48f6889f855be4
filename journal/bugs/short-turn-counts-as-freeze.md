# short-turn-counts-as-freeze

**Fixed; a bug of the scorer, and not of the product.** Found by a model that [searched simulated overloads](overload-freezes.md#acceptance-series) for long freezes.

**How it showed.** In seeds 9810042 and 9810061, the main tile of several viewers counted as frozen for 5 and 8 s. Viewers with thumbnails received every picture of that source, and the others none.

**Cause.** The servers may ignore a turn under 1 s, so the scorer counted one only if some client's main tile switched to its speaker. In 9810061, a member spoke for 0.66 s and was announced, but its camera had just stopped. In 9810042, the turn of 0.62 s belonged to a member who was on the main tiles already. The scorer therefore kept an earlier speaker, and expected other tiles than the clients correctly requested. The next turn of an admitted member ends that, so it lasts long only when many are refused.

**Fix.** The load generator records each announced speaker, and a short turn also counts if it was announced within 2 s. Its tiles are then due like any other's. Both seeds have no violation of check 9 now.

**Cost.** One record per client and change of speaker. Earlier builds cannot read such a history of a load test.

**Test.** `TestShortTurnCountsOnlyIfItWasAnnouncedInTime`.
