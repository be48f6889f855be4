# A running lesson's diagnosis blamed the forwarder

**Found by** the model tester `history`.

**How it showed.** In minute 4 of a lesson, 3 impaired downlinks of 30 were diagnosed as `shared_path`. The diagnosis was right once the students had left.

**Cause.** It counts a silent session as unimpaired for one report interval, 2 minutes, but an unimpaired summary was written only every 15.

**Fix.** [Each report is written at the next flush](quality-summaries-lost.md), and the silence covers that delay too.

**Cost.** That of the further writes.

**Test.** `TestRecorderWritesEachReportAndRepeatsLastOne`.
