# refused-join-ends-lesson

**Found by** the model tester `t-record`.

**How it showed.** In the 15 minutes before the next period, with only the teacher present, a banned student's refused join ended the lesson. By reading, a forbidden action did too.

**Cause.** A request started the next lesson before that lesson's rules were applied to it.

**Fix.** The next policy's bans and lock, and the validation of an action, come first. The lesson model has the same rule.

**Test.** `TestRefusedRequestStartsNoLesson`.
