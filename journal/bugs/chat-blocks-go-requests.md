# chat-blocks-go-requests

- **Found by** the model tester `t3-clients`.
- **Symptom:** after 30 chat messages in a burst, the Go client's `Change` and `Leave` timed out, and its microphone stayed on.
- **Cause:** chat and roster requests shared one queue, so the chat's rate limit delayed both.
- **Fix:** chat has its own queue, as in the browser. Both requests in flight can have an unknown outcome, and a chat's refusal that ends the session gives the roster request its outcome from `last_request`.
- **Cost:** a roster request can overtake a chat message whose acknowledgement the caller has not awaited. `Leave` ends the unsent ones with `ErrClosed`.
- **Tests:** `TestRateLimitedChatDelaysOnlyLaterChat`, `TestReportOutcomesOfOverlappingChatAndLeave`.
