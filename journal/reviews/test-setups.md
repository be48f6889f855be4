# Changes to tests' setups

Read by a model that wrote none of them. [Intermittent tests](../intermittent-tests.md) has the causes.

| File | Change | Verdict |
|---|---|---|
| `internal/clusteradmin/voters_test.go` | The setup is a function that a new test shares | As strict: no assertion changed |
| `internal/gateway/httpapi/handler_test.go` | The harness waits until the history is current | As strict: no test there is about the first migration's time |
| `internal/recording/finisher/finisher_test.go` | The fixture migrates the schema first | The same |
| `web/test/teaching.test.js` | It waits for the microphone before each mute | Stricter: the first mute can no longer pass on a microphone that never started |
| `internal/media/congestion/closed_loop_test.go` | `advance` passes its sender and interval to a new function | As strict: the same values |
| `internal/recorder/audio_backlog_test.go` | Two new tests of a burst whose timestamps skip 1 s | Accepted: both count stored frames exactly |
