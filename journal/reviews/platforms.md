# Review of the changed tests of learning platforms

The model tester `verify-platforms` read the changes that 3a975cd3 and f375ed9f made to existing tests. None removes or weakens an assertion, limit or workload.

| Test | Change | Verdict |
|---|---|---|
| `TestServeBigBlueButtonAPIOnRealCluster/ManageRecordings` | One list of meeting IDs also has an overlong one. More assertions | Stricter |
| `TestServeLTIOnRealCluster` | A further subtest, which registers other deployments | The later subtest's deployment stays registered |
| Others | Only added tests | As strict |
