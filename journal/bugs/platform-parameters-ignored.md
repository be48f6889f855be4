# platform-parameters-ignored

**Found by** a model that compared the adapters with [their references](../platform-conformance.md). The model tester `clients-7` found the deletion by reading.

**How it showed**, on real processes:

| Request | Effect | Fix |
|---|---|---|
| A repeated `create` without `record` | It disabled recording, which stops a running one | Only a present parameter does |
| `deleteRecordings` beside an unfinished part | The `recordID` returned | It deletes every part, the last first, so a running one refuses the call before anything is lost |
| `join` with `guest=false` | With Moodle's approval of guests, every enrolled student waited among them | The token's claim `skips_lobby`. A removed student still waits |
| `getRecordings` with `offset`, `limit`, `state=processing` or the start of a `recordID` | Everything or nothing was listed | Applied |
| `lockSettingsLockOnJoin`, `disabledFeaturesExclude`, `errorRedirectUrl` | Ignored | Applied |
| Eight settings of `create` that no policy has | Ignored | Refused |
| A literal `;` in a query | Refused | Accepted |
| TURN's `EVEN-PORT` | Success with any port | 508 |

**Cause.** The adapters followed what Moodle and Canvas send by default, and accepted all else.

**Cost.** A platform that sends a refused setting must omit it. The start of a `recordID` reads all recordings of the school.

**Test.** The subtests in `internal/gateway/bigbluebutton_parameters_test.go`, and `TestRefuseEvenPort`.
