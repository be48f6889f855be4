# separate-links-limited-together

**Found by** a model developer, in the simulator. It has not been run on real processes.

**How it showed.** Every viewer of one provider starts a download at the same time, on a separate link of 15 to 20 Mbit/s with a 100 ms queue. 70% of the links then fall to 300 to 500 kbps. Tiles on the other links freeze. In 16 unused seeds:

| Variant | Seeds with such a freeze | Freezes | Longest |
|---|---|---|---|
| As described | 16 | 652 | 4.9 s |
| Without the collapse | 15 | 245 | 1.9 s |
| Without downloads on the other links | 0 | 0 | |
| Without provider groups | 0 | 0 | |

**Cause.** By these variants and by reading, not traced: equal queues give the downloads equal delays, so the group takes them for one bottleneck. Its share limits the base layers, and falls with the rate that the collapsed links deliver. `YieldsToDownload` exempts only viewers whose estimate is below their demand.

**Fix.** **Open.**

**Failed attempt.** Exempting the base layers of every viewer that has detected other traffic left 77 freezes in 11 of those seeds, of up to 3.7 s.

**Test.** `TestCollapseOfSeparateLinksFreezesNoOtherViewer/with-provider-groups` is expected to fail.

**State at 3360fe69.** If the viewers of one provider start downloads together on separate links with equal queues, tiles that fit can freeze for 2 s. If most of those links then collapse, tiles on the others freeze for up to 5 s. Simulated on 24 seeds from 8840001, `TestCollapseOfSeparateLinksFreezesNoOtherViewer` has 12 of 24 runs.

**Mostly fixed.** A trace showed the group losing 46% of its packets while a viewer on a healthy link lost none, and was cut to one tile. A shared queue drops every member's packets. A viewer beside other traffic is now exempt from the base layers' share after 2 s without a queue of 120 ms or 12% of loss.

Figures are simulated, on 100 paired unused seeds from 760001, against 4cab3940. Freezes on healthy links fell from 5,237 to 513, and violations of check 9 from 1,372 to 165. **Cost:** main tiles are frozen for 619 instead of 592 s per hour there. With 1 s instead of 2, a shared school line broke check 12 in 2 of 36 runs. Downloads with a queue above 120 ms get no such exemption. The test now bounds the freezes of 24 seeds at 300.
