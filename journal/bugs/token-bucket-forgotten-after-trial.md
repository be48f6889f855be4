# token-bucket-forgotten-after-trial

**Found by** a model, in a sweep of `random-links.yaml`: seed 9200003 on `7be9ebe` broke check 9.

**How it showed.** Behind a token bucket whose rate the layers use to about 88%, the viewer got a layer that did not fit. The bucket ran empty, and the main tile froze for 0.6 s.

**Cause.** Such a bucket stays empty for seconds after the trial of its ceiling. Bursts then measure its rate, which lifts the ceiling. Only a rebound within 1 s set it again, and this one came after 1.2 s.

**Fix.** While the layers nearly fill the rate at which an earlier overload ended in a rebound, each own queue renews that second. In 16 simulator seeds of such links, smooth sessions rose from 80% to 97%, and violations of check 9 fell from 3 to 0. It was not run on real processes.

**Cost.** In 20 seeds of random steps behind token buckets, upshifts within 2 s fell from 57.8% to 56.6%. Late downshifts were 3 before and 2 after.

**Not kept.** Doing so on every nearly full link gave 99% smooth sessions. Each recovery of such a link would then need a trial, whose cost was not measured.

**Test.** `TestNearlyFullTokenBucketKeepsItsLayersAfterATrial`.
