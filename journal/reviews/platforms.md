# Review of the changed tests of learning platforms

The model tester `verify-platforms` read the changes that 3a975cd3 and f375ed9f made to existing tests. None removes or weakens an assertion, limit or workload.

| Test | Change | Verdict |
|---|---|---|
| `TestServeBigBlueButtonAPIOnRealCluster/ManageRecordings` | One list of meeting IDs also has an overlong one. More assertions | Stricter |
| `TestServeLTIOnRealCluster` | A further subtest, which registers other deployments | The later subtest's deployment stays registered |
| Others | Only added tests | As strict |

The model tester `verify-pages-2` read the later changes to the pages' tests. None weakens an assertion, limit or workload.

| Test | Change | Verdict |
|---|---|---|
| `crashed_member.test.js` | An expected failure now requires the mark and its text, within the same 6 s | Stricter |
| `network/external_turn.test.js` | An expected failure now requires the warning and its text | Stricter |
| `class_controls.test.js` | An expected failure now requires the block and a reported failure | Stricter |
| That test, `network/outage.test.js`, `support/lesson.js`, `accessibility.test.js`, `languages.test.js` | They expect "The meeting has ended." | As strict. The former text blamed the teacher for every end |
