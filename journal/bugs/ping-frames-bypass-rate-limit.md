# ping-frames-bypass-rate-limit

**Found by** the model tester `lessons`.

**How it showed.** Four connections without a token used 1.8 cores.

**Cause.** The limit counted messages. The WebSocket library handles pings, pongs and empty fragments inside one read.

**Fix.** Frames that complete no message have a limit of their own, below the library. The library's ping and pong hooks would have missed the fragments.

**Wrong at first.** The limiter missed the bytes that net/http had buffered at the handshake, and lost the frame boundaries. Its test failed in 31 of 200 runs.

**Test.** `TestFramesThatCompleteNoMessageHaveRateLimit`.
