# Downshifts that no sender can complete in time

**Problem.** Check 10 counts every downshift over 2 s. Some are late whatever the forwarder does, and the target of 1 in 1,000 leaves those out. `impossible_downswitch_count` counts the ones that the record proves. Check 10 is unchanged, and still reports them.

## Terms

| Symbol | Meaning |
|---|---|
| *t₀* | The start of the reduction, as check 10 defines it |
| *T* | The viewer's base round trip. The emulated queue is at the forwarder's end of the path |
| *w(s)* | The wait of a packet that enters that queue at time *s*, at the scheduled rates |
| *d(s)* | The part of *w(s)* that the downloads' queued segments need, without the first, which may have partly left |

While *w* exceeds 400 ms, the load generator records *s*, *w* and *d* at most every 10 ms (`history.LongQueue`).

## Premises

1. No sender can act on the reduction before *t₀ + T*. Until then, any sender has sent what the recorded one did. This excludes a sender that never uses the old capacity.
2. The downloads have at least the recorded bytes in the queue. TCP keeps its window in flight, so less media does not remove them. This excludes a sender that overflows the queue on purpose, to make TCP back off.

Neither is a law of physics. The second is not exact either: a run with less media has other drops, and so another window. The count says that no sender could have been timely against the recorded traffic.

## Proof

1. Let *m(s) = w(s)* for *s ≤ t₀ + T*, and *d(s)* afterwards. By the premises, every sender's packet waits at least *m(s)*.
2. The queue is first in, first out, so *s + w(s)* never falls. A sample with *m(s)* > 400 ms therefore shows a wait of over 400 ms throughout [*s*, *s + m(s)* − 400 ms). Call the union of those intervals **blocked**.
3. A picture's deadline is its capture, plus both propagation delays, plus 400 ms. So a picture with a packet that enters at a blocked time is not rendered.
4. Suppose that one blocked interval contains *t₀ + T* and ends at *e*. Each rendered picture then entered either before *t₀ + T*, or at *e* or later.
5. The first kind is as recorded, and did not complete the downshift, because only late downshifts are examined.
6. The second kind waits until at least *e* + 400 ms, by step 2, and arrives at *e* + 400 ms + *T*/2 or later.
7. A downshift completes at a time *c* only if each reference tile renders a picture within 183 ms after *c*. One tile must be in the reference at the lowest capacity of the 2 s, and be subscribed for 2.5 s. Otherwise a suspension can complete the downshift, and nothing is claimed.
8. So the downshift is impossible if ***e* + 400 ms + *T*/2 > *t₀* + 2 s + 183 ms**.

**Examples,** both at *T* = 100 ms. A download holds 500 ms from *t₀* until *t₀* + 1.8 s: *e* is *t₀* + 1.9 s, and 2.35 s > 2.183 s. Without a download, *w(t₀ + T)* must exceed 2.033 s. From 2,050 kbps, 100 ms of sending gives that only below 97 kbps, where no tile fits. At *T* = 300 ms it is below 301 kbps, for *w* = 1.733 s.

`TestLateDownshiftIsImpossibleOnlyBehindQueueThatNoSenderControls` has a case on each side of each condition.

## What it does not prove

- A download that starts, or whose queue passes 400 ms only after *t₀ + T*. A picture could have passed before.
- A download's queue that falls below 400 ms for a moment, or stays just below, where one repair is too late.
- Shared links, loss, and a publisher's uplink.

So most late downshifts beside a download remain counted as avoidable. [The final figures](smoothness-targets.md) have both counts.

**Next idea.** Require only that every window of 500 ms before the deadline overlaps a blocked time by 183 ms. That needs a bound for how long a forwarder can hold a keyframe back.

**Review.** A second model, which wrote neither, checked the steps, the examples and `score/impossible.go`. The proof holds under its premises. The examples' limits are 96 and 302 kbps.
